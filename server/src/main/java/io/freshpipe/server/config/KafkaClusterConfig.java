package io.freshpipe.server.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigTransformer;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code kafka_clusters}.
 *
 * @param properties the settings of Kafka's consumer; empty if the entry only names a registry
 * @param registryProperties the {@code ssl.} settings and the credentials of the schema registry
 */
public record KafkaClusterConfig(
    Map<String, String> properties,
    @Nullable URI registryUrl,
    Map<String, String> registryProperties) {
  public static final String BASIC_CREDENTIALS = "basic.auth.user.info";
  public static final String BEARER_TOKEN = "bearer.auth.token";

  private static final Pattern SECRET_NAME =
      Pattern.compile(".*(password|secret|\\.key|jaas\\.config)");

  /** A secret option of a JAAS configuration, or the password in a URL. */
  private static final Pattern EMBEDDED_SECRET =
      Pattern.compile(
          "(?i)(?:(?:password|secret|token)\\s*=\\s*[\"']?|://[^/:@]*:(?=[^/@]*@))((?<=[\"'])[^\"']++|[^\\s;@]++)");

  private static final List<String> KEYS =
      List.of("properties", "schema_registry_url", "schema_registry_properties");
  private static final List<String> RESERVED_PROPERTIES =
      List.of(
          ConsumerConfig.GROUP_ID_CONFIG,
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG,
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
          ConsumerConfig.ISOLATION_LEVEL_CONFIG,
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG,
          ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG,
          ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG);

  static Map<String, KafkaClusterConfig> parseClusters(ConfigSection file) {
    Map<String, KafkaClusterConfig> clusters = new TreeMap<>();
    file.getNamedSections("kafka_clusters", KEYS)
        .forEach(
            (name, section) -> clusters.put(name, parseCluster("kafka_clusters." + name, section)));
    return clusters;
  }

  /** Omits the values, which include passwords. */
  @Override
  public String toString() {
    return "KafkaClusterConfig" + properties.keySet();
  }

  /**
   * Returns this cluster with the current values of the placeholders in {@code properties}.
   *
   * @throws KafkaException if a config provider fails
   */
  public KafkaClusterConfig resolveProperties() {
    return new KafkaClusterConfig(resolvePlaceholders(properties), registryUrl, registryProperties);
  }

  /** Returns {@code registryProperties}, with the current values of their placeholders. */
  public Map<String, String> resolveRegistryProperties() {
    Map<String, String> resolved;
    try {
      resolved = resolvePlaceholders(registryProperties);
    } catch (KafkaException e) {
      throw new ConfigException(
          "the schema_registry_properties of " + registryUrl + " are invalid: " + e.getMessage());
    }
    removeLineBreaks(resolved);
    return resolved;
  }

  /** The result names no config provider, so that no client resolves a value twice. */
  private static Map<String, String> resolvePlaceholders(Map<String, String> settings) {
    Map<String, String> resolved =
        new TreeMap<>(new AbstractConfig(new ConfigDef(), settings, false).originalsStrings());
    resolved.keySet().removeIf(name -> name.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG));
    return resolved;
  }

  private static boolean hasPlaceholder(String value) {
    return ConfigTransformer.DEFAULT_PATTERN.matcher(value).find();
  }

  /** A YAML block scalar ends in a line break, and so do most files. */
  private static void removeLineBreaks(Map<String, String> registryProperties) {
    registryProperties.computeIfPresent(
        BASIC_CREDENTIALS, (_, text) -> text.replaceFirst("\\R++$", ""));
    registryProperties.computeIfPresent(BEARER_TOKEN, (_, text) -> text.strip());
  }

  /**
   * Returns a mistake in {@code properties} that Kafka's client would report with a secret, or
   * null.
   */
  public @Nullable String findSettingProblem() {
    String problem = findLocationProblem(properties);
    return problem == null ? findJaasProblem() : problem;
  }

  /**
   * Returns why {@code sasl.jaas.config} is unusable, or null. Kafka's own message would quote a
   * part of the setting, such as the rest of a password that contains a quotation mark.
   */
  private @Nullable String findJaasProblem() {
    String config = properties.get(SaslConfigs.SASL_JAAS_CONFIG);
    if (config == null
        || !properties
            .getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "")
            .toUpperCase(Locale.ROOT)
            .contains("SASL")) {
      return null;
    }
    try {
      JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(config)));
      return null;
    } catch (RuntimeException _) {
      return "sasl.jaas.config in node.yaml is invalid; expected one allowed login module, as in"
          + " 'MODULE required username=\"USER\" password=\"PASSWORD\";', with a backslash before"
          + " each quotation mark in a value";
    }
  }

  /** Returns {@code text}, such as a broker's error, without the secrets of {@code properties}. */
  public String redactSecrets(String text) {
    String redacted = text;
    for (Map.Entry<String, String> property : properties.entrySet()) {
      List<String> secrets = new ArrayList<>();
      if (SECRET_NAME.matcher(property.getKey()).matches()) {
        secrets.add(property.getValue().strip());
      }
      EMBEDDED_SECRET
          .matcher(property.getValue())
          .results()
          .forEach(match -> secrets.add(match.group(1)));
      for (String secret : secrets) {
        redacted = secret.isEmpty() ? redacted : redacted.replace(secret, "[hidden]");
      }
    }
    return redacted;
  }

  private static KafkaClusterConfig parseCluster(String path, ConfigSection section) {
    Map<String, String> properties = section.getStringMap("properties");
    URI registryUrl =
        section.hasKey("schema_registry_url")
            ? parseUrl(path, section.getString("schema_registry_url"))
            : null;
    if (registryUrl == null || !properties.isEmpty()) {
      checkProperties(path + ".properties", properties);
    }
    Map<String, String> registryProperties = section.getStringMap("schema_registry_properties");
    for (String name : registryProperties.keySet()) {
      if (!name.startsWith("ssl.")
          && !name.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG)
          && !name.equals(BASIC_CREDENTIALS)
          && !name.equals(BEARER_TOKEN)) {
        throw new ConfigException(
            "%s.schema_registry_properties has the unknown key '%s'; expected %s, %s or one of Kafka's ssl. and config.providers settings"
                .formatted(
                    path, name.replaceFirst("(?s)[:=].*", ""), BASIC_CREDENTIALS, BEARER_TOKEN));
      }
    }
    String locationProblem = findLocationProblem(registryProperties);
    if (locationProblem != null) {
      throw new ConfigException(path + ".schema_registry_properties: " + locationProblem);
    }
    removeLineBreaks(registryProperties);
    String token = registryProperties.get(BEARER_TOKEN);
    if (token != null && !token.matches("[!-~]++")) {
      throw new ConfigException(
          "%s.schema_registry_properties.%s must be printable ASCII, with no space or line break inside"
              .formatted(path, BEARER_TOKEN));
    }
    return new KafkaClusterConfig(properties, registryUrl, registryProperties);
  }

  /** Kafka's client logs a path that it cannot open, and quotes it in its errors. */
  private static @Nullable String findLocationProblem(Map<String, String> properties) {
    for (Map.Entry<String, String> property : properties.entrySet()) {
      String value = property.getValue().strip();
      if (property.getKey().endsWith(".location")
          && (value.contains("-----BEGIN") || value.contains("\n"))) {
        return property.getKey()
            + " in node.yaml must be the path of a file; PEM text belongs in ssl.keystore.key, ssl.keystore.certificate.chain or ssl.truststore.certificates";
      }
    }
    return null;
  }

  private static void checkProperties(String path, Map<String, String> properties) {
    if (!properties.containsKey(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)) {
      throw new ConfigException(path + " requires bootstrap.servers");
    }
    for (ConfigValue value : ConsumerConfig.configDef().validate(properties)) {
      String text = properties.get(value.name());
      if (text == null) {
        continue;
      }
      if (RESERVED_PROPERTIES.contains(value.name())) {
        throw new ConfigException(
            "%s must not set %s: a node reads committed records as bytes, and stores their positions itself"
                .formatted(path, value.name()));
      }
      if (!value.errorMessages().isEmpty() && !hasPlaceholder(text)) {
        throw new ConfigException(path + ": " + value.errorMessages().getFirst());
      }
    }
  }

  private static URI parseUrl(String path, String text) {
    String expectation =
        "%s.schema_registry_url must be one http or https URL, with any credentials in schema_registry_properties.%s"
            .formatted(path, BASIC_CREDENTIALS);
    URI url;
    try {
      url = new URI(text.endsWith("/") ? text : text + "/");
    } catch (URISyntaxException exception) {
      throw new ConfigException(expectation + ": " + exception.getReason());
    }
    if (!text.matches("https?://.*") || url.getHost() == null || url.getUserInfo() != null) {
      throw new ConfigException(expectation);
    }
    return url;
  }
}

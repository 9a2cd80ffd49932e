package io.freshpipe.server.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigValue;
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
          && !name.equals(BASIC_CREDENTIALS)
          && !name.equals(BEARER_TOKEN)) {
        throw new ConfigException(
            "%s.schema_registry_properties has the unknown key '%s'; expected %s, %s or one of Kafka's ssl. settings"
                .formatted(path, name, BASIC_CREDENTIALS, BEARER_TOKEN));
      }
    }
    return new KafkaClusterConfig(properties, registryUrl, registryProperties);
  }

  private static void checkProperties(String path, Map<String, String> properties) {
    if (!properties.containsKey(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)) {
      throw new ConfigException(path + " requires bootstrap.servers");
    }
    for (ConfigValue value : ConsumerConfig.configDef().validate(properties)) {
      if (!properties.containsKey(value.name())) {
        continue;
      }
      if (RESERVED_PROPERTIES.contains(value.name())) {
        throw new ConfigException(
            "%s must not set %s: a node reads committed records as bytes, and stores their positions itself"
                .formatted(path, value.name()));
      }
      if (!value.errorMessages().isEmpty()) {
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

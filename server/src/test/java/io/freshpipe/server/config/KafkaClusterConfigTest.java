package io.freshpipe.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.dataformat.yaml.YAMLMapper;

class KafkaClusterConfigTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{} | requires bootstrap.servers",
        "{properties: {bootstrap.servers: k, isolation.level: read_uncommitted}} | must not set isolation.level",
        "{properties: {bootstrap.servers: k, security.protocol: TLS}} | security.protocol",
        "{properties: {bootstrap.servers: k, ssl.key.password: [secret]}} | must be a single value",
        "{schema_registry_url: http://registry, schema_registry_properties: {ssl.keystore.location: -----BEGIN secret}} | must be the path of a file",
        "{schema_registry_url: registry:8081} | one http or https URL",
        "{schema_registry_url: http://user:secret@registry} | basic.auth.user.info",
        "{schema_registry_url: http://registry, schema_registry_properties: {password: secret}} | unknown key",
        "{schema_registry_url: http://registry, schema_registry_properties: {basic.auth.user.info:user:secret: x}} | schema_registry_properties",
        "{schema_registry_url: http://registry, schema_registry_properties: {bearer.auth.token: a secret}} | printable ASCII"
      })
  void namesAnInvalidSettingWithoutQuotingSecrets(String cluster, String expectedError) {
    assertThatThrownBy(() -> parseCluster(cluster))
        .hasMessageContainingAll("kafka_clusters.main", expectedError)
        .hasMessageNotContaining("secret");
  }

  @Test
  void removesTheLineBreakOfABlockScalar() {
    assertThat(
            parseCluster(
                    "{schema_registry_url: http://registry, schema_registry_properties: {bearer.auth.token: \"t\\n\", basic.auth.user.info: \"u:p \\n\"}}")
                .registryProperties())
        .isEqualTo(Map.of("bearer.auth.token", "t", "basic.auth.user.info", "u:p "));
  }

  @Test
  void quotesNoPartOfAnInvalidJaasConfig() {
    assertThat(parseJaasConfig("Module required password=\"a\"secret\";").findSettingProblem())
        .contains("sasl.jaas.config")
        .doesNotContain("secret");
    assertThat(parseJaasConfig("Module required password=\"a\";").findSettingProblem()).isNull();
  }

  @Test
  void resolvesPlaceholdersBeforeTheChecks(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("kafka.properties"),
            "protocol=SASL_SSL\njaas=Module required password=\"secret\";\ntoken=t\n");
    KafkaClusterConfig cluster =
        parseCluster(
            """
            {properties: {PROVIDER, bootstrap.servers: k, security.protocol: '${file:PATH:protocol}',
               sasl.jaas.config: '${file:PATH:jaas}'},
             schema_registry_url: http://registry,
             schema_registry_properties: {PROVIDER, bearer.auth.token: '${file:PATH:token}'}}
            """
                .replace(
                    "PROVIDER",
                    "config.providers: file, config.providers.file.class: "
                        + FileConfigProvider.class.getName())
                .replace("PATH", file.toString()));

    KafkaClusterConfig resolved = cluster.resolveProperties();
    assertThat(resolved.properties()).containsEntry("security.protocol", "SASL_SSL");
    assertThat(resolved.findSettingProblem()).isNull();
    assertThat(resolved.redactSecrets("wrong secret")).isEqualTo("wrong [hidden]");
    assertThat(cluster.resolveRegistryProperties()).isEqualTo(Map.of("bearer.auth.token", "t"));
  }

  @Test
  void quotesNoPemTextInPlaceOfAPath() {
    assertThat(
            parseCluster(
                    "{properties: {bootstrap.servers: k, ssl.keystore.location: -----BEGIN secret}}")
                .findSettingProblem())
        .contains("ssl.keystore.location")
        .doesNotContain("secret");
  }

  @Test
  void hasTheLibraryOfKafkasOauthLogin() {
    assertThat(getClass().getResource("/org/jose4j/keys/resolvers/VerificationKeyResolver.class"))
        .isNotNull();
  }

  @Test
  void redactsSecretsFromAMessage() {
    assertThat(
            parseJaasConfig("Module required username=\"app\" password=\"my secret\";")
                .redactSecrets("app failed with my secret at k:9092"))
        .isEqualTo("app failed with [hidden] at k:9092");
  }

  private static KafkaClusterConfig parseJaasConfig(String config) {
    return parseCluster(
        "{properties: {bootstrap.servers: 'k:9092', security.protocol: SASL_SSL, sasl.jaas.config: '"
            + config
            + "'}}");
  }

  private static KafkaClusterConfig parseCluster(String cluster) {
    return KafkaClusterConfig.parseClusters(
            new ConfigSection(
                YAMLMapper.shared().readTree("kafka_clusters: {main: " + cluster + "}"),
                "",
                List.of("kafka_clusters")))
        .get("main");
  }
}

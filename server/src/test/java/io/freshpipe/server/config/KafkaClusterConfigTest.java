package io.freshpipe.server.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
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
        "{schema_registry_url: registry:8081} | one http or https URL",
        "{schema_registry_url: http://user:secret@registry} | basic.auth.user.info",
        "{schema_registry_url: http://registry, schema_registry_properties: {password: secret}} | unknown key"
      })
  void namesAnInvalidSettingWithoutQuotingSecrets(String cluster, String expectedError) {
    ConfigSection file =
        new ConfigSection(
            YAMLMapper.shared().readTree("kafka_clusters: {main: " + cluster + "}"),
            "",
            List.of("kafka_clusters"));
    assertThatThrownBy(() -> KafkaClusterConfig.parseClusters(file))
        .hasMessageContainingAll("kafka_clusters.main", expectedError)
        .hasMessageNotContaining("secret");
  }
}

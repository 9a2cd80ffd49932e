package io.freshpipe.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigFileTest {
  private static final String REQUIRED_KEYS = "node_id: 4\ncluster_id: kestrel\ndata_dir: data\n";
  private static final String SEEDS = "seeds: [{id: 1, host: 127.0.0.1, base_port: 8001}]\n";

  @TempDir Path directory;

  @Test
  void defaultsAreLoopbackOnlyAndSafe() throws IOException {
    assertThat(readConfig(REQUIRED_KEYS + SEEDS))
        .isEqualTo(
            new NodeConfig(
                new NodeEndpoint(4, "127.0.0.1", 7001, "127.0.0.1", "default"),
                "kestrel",
                directory.resolve("data"),
                "127.0.0.1",
                List.of(new NodeEndpoint(1, "127.0.0.1", 8001, "127.0.0.1", "default")),
                List.of(),
                NodeConfigFile.getMachineMemoryBytes() / 2,
                512L << 20,
                NodeConfigFile.computeDefaultShardCount(
                    Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory()),
                false,
                AdmissionPolicy.SLACK,
                Duration.ofMinutes(10),
                null,
                null,
                Map.of(),
                null));
  }

  @Test
  void refusesANameThatYamlWouldChange() throws IOException {
    assertThatThrownBy(() -> readConfig(REQUIRED_KEYS.replace("kestrel", "2027.10") + SEEDS))
        .hasMessageContaining("cluster_id: YAML reads 2027.10 as the number 2027.1;");
    assertThatThrownBy(() -> readConfig(REQUIRED_KEYS + SEEDS + "machine: 12e34567"))
        .hasMessageContaining("machine: YAML reads 12e34567 as the number Infinity;");
    assertThat(readConfig(REQUIRED_KEYS.replace("kestrel", "2027.1") + SEEDS).clusterId())
        .isEqualTo("2027.1");
  }

  @Test
  void endpointHasTheDefaultsOfTheWholeFile() throws IOException {
    Path file = Files.writeString(directory.resolve("node.yaml"), REQUIRED_KEYS + SEEDS);

    assertThat(NodeConfigFile.readEndpoint(file))
        .isEqualTo(NodeConfigFile.readConfig(file).endpoint());
  }

  @Test
  void defaultShardCountFollowsTheCpusAndTheHeap() {
    assertThat(
            IntStream.of(1, 3, 4, 7, 8, 64)
                .map(cpuCount -> NodeConfigFile.computeDefaultShardCount(cpuCount, 24L << 30)))
        .containsExactly(1, 1, 2, 4, 4, 16);
    assertThat(NodeConfigFile.computeDefaultShardCount(64, 400 << 20)).isOne();
  }

  @Test
  void readsEveryKey() throws IOException {
    NodeConfig config =
        readConfig(
            REQUIRED_KEYS
                + """
        listen_host: "::"
        advertised_host: "::1"
        base_port: 9000
        machine: m1
        zone: east
        memory_limit: 3GiB
        disk_reserve: 0B
        shards: 3
        fault_injection: true
        admission_policy: static-rate
        replacement_delay_seconds: 5
        partitions: 12
        security: {ca_file: ca.pem, certificate_file: n.pem, key_file: /n.key, tokens_file: t.yaml}
        founding_nodes: [{id: 4, host: "::1", base_port: 9000, machine: m1, zone: east}]
        """);
    NodeEndpoint endpoint = new NodeEndpoint(4, "::1", 9000, "m1", "east");
    assertThat(config)
        .isEqualTo(
            new NodeConfig(
                endpoint,
                "kestrel",
                directory.resolve("data"),
                "::",
                List.of(endpoint),
                List.of(endpoint),
                3L << 30,
                0,
                3,
                true,
                AdmissionPolicy.STATIC_RATE,
                Duration.ofSeconds(5),
                12,
                new SecurityFiles(
                    directory.resolve("ca.pem"),
                    directory.resolve("n.pem"),
                    Path.of("/n.key"),
                    directory.resolve("t.yaml")),
                Map.of(),
                null));
    assertThat(endpoint.toAddress(true))
        .isEqualTo(
            new NodeAddress(4, "[::1]:9003", "[::1]:9002", "https://[::1]:9000", "[::1]:9001"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      memory_limt: 1GiB             | did you mean 'memory_limit'
      memory_limit: 1000            | memory_limit: '1000' is not a size
      memory_limit: 99999999999TiB  | is not a size
      memory_limit: 1MiB            | memory_limit must be at least 64MiB
      base_port: 65534              | base_port must be an integer from 1 to 65532
      base_port: 70.5               | base_port must be an integer
      fault_injection: 1            | fault_injection must be true or false
      admission_policy: fast        | admission_policy must be one of
      listen_host: 0.0.0.0          | advertised_host must be set
      listen_host: localhost:7001   | without a port
      listen_host: 192.0.2.1        | so the key 'security' is required
      listen_host: node.example     | so the key 'security' is required
      security: {ca_file: ca.pem}   | 'security.certificate_file' is required
      node_id: 5                    | invalid YAML
      zone: [                       | invalid YAML
      founding_nodes: [a]           | founding_nodes[0] must be a mapping
      founding_nodes: [{id: 1}]     | 'founding_nodes[0].host' is required
      founding_nodes: [{id: 1, host: a}, {id: 1, host: b}] | lists node 1 twice
      founding_nodes: [{id: 1, host: a}, {id: 2, host: a, base_port: 7004}] | overlap
      founding_nodes: [{id: 4, host: a}] | the top-level keys describe
      """)
  void refusesInvalidValuesByName(String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(REQUIRED_KEYS + SEEDS + line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.yaml")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAnEmptyFileAndANodeWithoutSeeds() {
    assertThatThrownBy(() -> readConfig("")).hasMessageContaining("must be a mapping");
    assertThatThrownBy(() -> readConfig(REQUIRED_KEYS))
        .hasMessageContaining("seeds or founding_nodes");
  }

  private NodeConfig readConfig(String text) throws IOException {
    return NodeConfigFile.readConfig(Files.writeString(directory.resolve("node.yaml"), text));
  }
}

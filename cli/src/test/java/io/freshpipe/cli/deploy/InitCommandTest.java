package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.cli.Main;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import io.freshpipe.server.security.NodeTls;
import io.freshpipe.server.security.TokenFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class InitCommandTest {
  @TempDir Path root;
  private final StringWriter output = new StringWriter();

  @Test
  void writesUsableConfigurationsAndKeepsSecretsPrivate() throws IOException {
    assertThat(
            runInit(
                "--hosts a,b,::1 --zones x,y --nodes-per-host 2 --memory-limit 1GiB --data-dir /data"))
        .isZero();
    assertThat(runInit("add-node b")).isZero();
    List<NodeConfig> configs = readConfigs();
    assertThat(
            configs.stream()
                .map(config -> config.getAddress().httpUrl() + " " + config.endpoint().zone()))
        .containsExactly(
            "https://a:7001 x",
            "https://a:7011 x",
            "https://b:7001 y",
            "https://b:7011 y",
            "https://[::1]:7001 x",
            "https://[::1]:7011 x",
            "https://b:7021 y");
    assertThat(configs.getFirst().partitionCount()).isEqualTo(120);
    NodeConfig added = configs.getLast();
    assertThat(added.dataDirectory()).isEqualTo(Path.of("/data/node-7"));
    assertThat(added.foundingNodes()).isEmpty();
    assertThat(added.seeds()).isEqualTo(configs.getFirst().foundingNodes());
    for (String name :
        List.of("ca.key", "admin.token", "tokens.yaml", "node-7/node.key", "node-7/tokens.yaml")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(name))))
          .as(name)
          .isEqualTo("rw-------");
    }
    assertThat(output.toString())
        .doesNotContain(Files.readString(root.resolve("admin.token")).strip());
    assertThatThrownBy(
            () ->
                new NodeTls(
                    Objects.requireNonNull(added.security()), added.clusterId(), 1, _ -> false))
        .hasMessageContaining("has the subject 'CN=node-7");

    X509Certificate certificate = NodeTls.readCertificate(root.resolve("node-7/node.pem"));
    assertThat(runInit("renew")).isZero();
    assertThat(NodeTls.readCertificate(root.resolve("node-7/node.pem")).getPublicKey())
        .isNotEqualTo(certificate.getPublicKey());
    assertThat(runInit("--hosts a,b,c")).isNotZero();
    assertThat(output.toString()).contains("is not empty");
  }

  @Test
  void neverReusesOrRenewsARevokedNodeId() throws IOException {
    assertThat(runInit("--hosts a,b,c,d")).isZero();
    assertThat(runInit("revoke-node 5")).isNotZero();
    assertThat(runInit("revoke-node 4")).isZero();
    assertThat(runInit("renew")).isZero();
    assertThat(root.resolve("node-4/node.key")).doesNotExist();
    assertThat(TokenFile.readFile(root.resolve("node-1/tokens.yaml")).revokedNodeIds())
        .containsExactly(4);
    assertThat(runInit("add-node d")).isZero();
    NodeConfig added = readConfigs().getLast();
    assertThat(added.getNodeId()).isEqualTo(5);
    assertThat(added.seeds()).extracting(NodeEndpoint::id).containsExactly(1, 2, 3);

    assertThat(runInit("revoke-node 1") + runInit("revoke-node 2")).isZero();
    assertThat(runInit("revoke-node 3")).isNotZero();
    assertThat(output.toString()).contains("no quorum");
  }

  @ParameterizedTest
  @ValueSource(strings = {"endpoints.yaml", "last-node-id"})
  void neverReusesTheIdOfAMovedDirectory(String missingFile, @TempDir Path host)
      throws IOException {
    assertThat(runInit("--hosts a,b,c") + runInit("add-node d")).isZero();
    Files.delete(root.resolve(missingFile));
    Files.move(root.resolve("node-4"), host.resolve("node-4"));

    assertThat(runInit("add-node e")).isZero();
    assertThat(readConfigs().getLast().getNodeId()).isEqualTo(5);
  }

  @Test
  void addedNodeGetsTheCredentialsFileThatItsSettingsName() throws IOException {
    assertThat(runInit("--hosts a,b,c")).isZero();
    String credentials = "{access_key_id: test, secret_access_key: test}";
    Files.setPosixFilePermissions(
        Files.writeString(root.resolve("node-1/s3.yaml"), credentials),
        PosixFilePermissions.fromString("rw-------"));
    Path configFile = root.resolve("node-1/node.yaml");
    Files.writeString(
        configFile,
        Files.readString(configFile)
            + "object_store: {url: 's3://bucket', region: eu-west-1, credentials_file: s3.yaml}\n");

    assertThat(runInit("add-node d")).isZero();
    assertThat(root.resolve("node-4/s3.yaml")).hasContent(credentials);
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(root.resolve("node-4/s3.yaml"))))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @CsvSource({"d, /mnt/ssd", "a, /mnt/node-4"})
  void addedNodeKeepsAnEditedDataDirectoryUnlessItSharesAHost(String host, Path expectedDirectory)
      throws IOException {
    assertThat(runInit("--hosts a,b,c --data-dir /data")).isZero();
    Path configFile = root.resolve("node-1/node.yaml");
    Files.writeString(configFile, Files.readString(configFile).replace("/data/node-1", "/mnt/ssd"));

    assertThat(runInit("add-node " + host)).isZero();

    assertThat(readConfigs().getLast().dataDirectory()).isEqualTo(expectedDirectory);
  }

  @Test
  void neverReusesThePortsOfMovedDirectories(@TempDir Path host) throws IOException {
    assertThat(runInit("--hosts a,b,c")).isZero();
    int lastPort = readConfigs().getLast().endpoint().basePort();
    for (String name : List.of("node-3", "node-4")) {
      Files.move(root.resolve(name), host.resolve(name));
      assertThat(runInit("add-node c")).isZero();
      int port = readConfigs().getLast().endpoint().basePort();
      assertThat(port).isGreaterThan(lastPort);
      lastPort = port;
    }
  }

  @Test
  void changesNoCertificateWhileADirectoryIsMoved(@TempDir Path host) throws IOException {
    assertThat(runInit("--hosts a,b,c,d")).isZero();
    Files.move(root.resolve("node-4"), host.resolve("node-4"));
    List<String> commands = List.of("remove-old-authorities", "add-authority", "renew");

    commands.forEach(command -> assertThat(runInit(command)).as(command).isNotZero());
    assertThat(output.toString()).contains("node-4 is missing");

    assertThat(runInit("revoke-node 4")).isZero();
    commands.forEach(command -> assertThat(runInit(command)).as(command).isZero());
  }

  @Test
  void countsMovedDirectoriesForTheQuorum(@TempDir Path host) throws IOException {
    assertThat(runInit("--hosts a,b,c,d")).isZero();
    Files.move(root.resolve("node-3"), host.resolve("node-3"));
    Files.move(root.resolve("node-4"), host.resolve("node-4"));

    assertThat(runInit("revoke-node 1")).isZero();
  }

  @Test
  void neverReusesAFoundingIdInADirectoryOfThePreviousRelease(@TempDir Path host)
      throws IOException {
    assertThat(runInit("--hosts a,b,c")).isZero();
    Files.delete(root.resolve("last-node-id"));
    Files.move(root.resolve("node-3"), host.resolve("node-3"));

    assertThat(runInit("add-node d")).isZero();
    assertThat(readConfigs().getLast().getNodeId()).isEqualTo(4);
  }

  @Test
  void removesAnAuthorityOnlyAfterAllCertificatesAreRenewed() throws IOException {
    assertThat(runInit("--hosts a,b,c")).isZero();
    String oldAuthority = Files.readString(root.resolve("ca.pem"));
    assertThat(runInit("add-authority")).isZero();
    assertThat(runInit("remove-old-authorities")).isNotZero();
    assertThat(output.toString()).contains("is from an old authority");
    assertThat(root.resolve("node-2/ca.pem"))
        .content()
        .endsWith(oldAuthority)
        .isNotEqualTo(oldAuthority);
    assertThat(runInit("renew") + runInit("remove-old-authorities")).isZero();
    assertThat(root.resolve("node-2/ca.pem")).content().doesNotContain(oldAuthority);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      --hosts a,b                       | give 2 nodes
      --hosts a,b,a                     | names a host twice
      --hosts a,b,c:7001                | without a port
      --hosts a,b,0.0.0.0               | of one machine
      --hosts a --nodes-per-host 3      | needs --memory-limit
      --hosts a,b,c --partitions 0      | --partitions must be
      --hosts a,b,c,d --index-hosts d   | at least 2 index nodes
      --kubernetes Kestrel              | lowercase letters
      --kubernetes k --namespace a.b    | --namespace must be
      --kubernetes k --nodes 2          | --nodes is 2
      --kubernetes k --zones a,b,c      | --zones cannot be combined with --kubernetes
      --hosts a,b,c --nodes 3           | --nodes needs --kubernetes
      """)
  void refusesInvalidOptionsBeforeItWrites(String arguments, String expectedMessage) {
    assertThat(runInit(arguments)).isNotZero();
    assertThat(output.toString()).contains(expectedMessage);
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void everyChangeReachesTheKubernetesSecret() throws IOException {
    assertThat(runInit("--kubernetes kestrel --namespace fraud --nodes 4")).isZero();
    assertThat(runInit("revoke-node 2")).isZero();
    assertThat(runInit("add-node")).isZero();
    assertThat(runInit("add-token scorer --roles read")).isZero();
    assertThat(runInit("add-authority")).isZero();
    assertThat(runInit("renew")).isZero();
    assertThat(runInit("remove-old-authorities")).isZero();
    assertThat(runInit("add-node pipe-d")).isNotZero();

    Path file = root.resolve("secret.yaml");
    JsonNode data =
        YAMLMapper.shared()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(file)
            .next()
            .path("data");
    assertThat(output.toString()).contains("node 5  pod kestrel-2");
    assertThat(data.propertyNames())
        .filteredOn(name -> name.endsWith(".key"))
        .containsExactlyInAnyOrder("node-1.key", "node-3.key", "node-4.key", "node-5.key");
    for (String name : List.of("ca.pem", "tokens.yaml")) {
      assertThat(root.resolve(name)).hasBinaryContent(data.path(name).binaryValue());
    }
    assertThat(root.resolve("node-5/node.pem"))
        .hasBinaryContent(data.path("node-5.pem").binaryValue());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  private int runInit(String arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            Stream.concat(
                    Stream.of(("init " + arguments).split(" ", -1)),
                    Stream.of("--output-dir", root.toString()))
                .toArray(String[]::new));
  }

  private List<NodeConfig> readConfigs() throws IOException {
    List<NodeConfig> configs = new ArrayList<>();
    for (NodeEndpoint node : new Deployment(new ClusterSecrets(root)).readEndpoints()) {
      configs.add(
          NodeConfigFile.readConfig(root.resolve("node-" + node.id()).resolve("node.yaml")));
      assertThat(configs.getLast().endpoint()).isEqualTo(node);
    }
    return configs;
  }
}

package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.Credentials;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.server.security.Role;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Three node processes with TLS and tokens, used through every protocol. */
@Timeout(180)
class TlsClusterTest {
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 35d, fields: {card_id: string, amount: long}, keys: {card: card_id}}
      views:
        cards:
          version: 1
          entity: card
          features: {count_1d: {stream: payments, function: count, window: 1d}}
      """;
  private static final String PRIVATE_PREFIX = "private-";

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static ClusterSecrets secrets;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.createCluster(
            root.resolve("cluster"),
            ClusterOptions.createDefault(3, 3, LocalCluster.findFreeBasePort(3)).withTls(true));
    secrets = cluster.getSecrets();
    cluster.startAllNodes();
    Files.writeString(root.resolve("pipeline.yaml"), PIPELINE);
    assertThat(runCommand("admin", "apply", root.resolve("pipeline.yaml").toString(), "--wait"))
        .startsWith("0 ");
  }

  @AfterAll
  static void stopClusterAndCheckLogs() throws Exception {
    try {
      assertThat(sendRequest("/metrics", null))
          .containsPattern("freshpipe_certificate_remaining_seconds 7\\.08\\d*E7")
          .contains("freshpipe_tokens_reload_failed 0.0")
          .doesNotContain(PRIVATE_PREFIX);
    } finally {
      cluster.killAllNodes();
    }
    for (LocalNode node : cluster.getNodes()) {
      assertThat(Path.of(node.logFile()))
          .content()
          .doesNotContain(PRIVATE_PREFIX, "fp_", "Halting");
    }
  }

  @Test
  void adminActionsNeedTheRoleAndAreLogged() throws IOException {
    assertThat(runCommand("write", "drop", "cards", "1"))
        .startsWith("1 ")
        .contains("lacks the role 'deploy'");
    assertThat(Path.of(cluster.getNode(1).logFile()))
        .content()
        .containsPattern("token=admin .* uri=/v1/pipeline\\S* outcome=200")
        .containsPattern(
            "token=write .* method=DELETE uri=/v1/views/cards/versions/1 outcome=forbidden");
  }

  private static Request.Write createAliasCopy(FreshpipeClient client, String key) {
    EncodedEvent event = client.encode("payments", createEvent(key));
    EncodedEvent.KeyRecord record = event.getRecords().getFirst();
    RoutingTable table = client.getRoutingTable();
    return new Request.Write(
        1,
        record.partition(),
        table.metadataVersion(),
        table.history().getCurrentId(),
        true,
        record.bytes(),
        false,
        false,
        List.of(event.getFingerprint()),
        1,
        RecordBatch.NO_BATCH_ID,
        false,
        0,
        List.of(
            new RecordOrigin(
                RecordKind.ALIAS, false, event.getEventTime(), RecordTimes.NO_ORDER_CAP)),
        List.of(),
        false,
        false);
  }

  @Test
  void theJavaClientHasOnlyItsTokensRoles() throws Exception {
    String key = PRIVATE_PREFIX + "java";
    try (FreshpipeClient writer = connectClient(secrets.readCredentials("write"));
        FreshpipeClient reader = connectClient(secrets.readCredentials("read"))) {
      StreamSchema stream = writer.getRoutingTable().catalog().findStream("payments");
      assertThat(
              writer
                  .write(writer.createRejectedRecordEncoder(stream, 0).encodeMarker(1, 1))
                  .join()
                  .error())
          .contains("lacks the role 'admin'");
      assertThat(writer.forwardWrite(createAliasCopy(writer, key)).join())
          .asString()
          .contains("lacks the role 'admin'");
      for (FreshpipeClient client : List.of(writer, reader)) {
        assertThat(client.listRejectedRecords(0, RejectedQuery.createCount(stream.id(), 1)).join())
            .asString()
            .contains("lacks the role 'export'");
      }
      assertThat(reader.write("payments", createEvent(key)).join().error())
          .contains("lacks the role 'write'");
      assertThat(
              writer.readBlocking(List.of(new KeyRead("cards", key))).results().getFirst().cause())
          .isEqualTo(ReadCause.FORBIDDEN);
      assertThat(writer.write("payments", createEvent(key)).join().status())
          .isEqualTo(WriteStatus.ACCEPTED);
    }
    assertThat(readCount(key)).contains("\"count_1d\":1");
    assertThat(readLogs())
        .containsPattern("token=read .* request=Write outcome=forbidden")
        .containsPattern("token=write .* request=Read outcome=forbidden");
  }

  @Test
  void onlyTheExportRoleSeesStoredValues() throws Exception {
    assertThat(runCommand("read", "rejected", "payments")).contains("lacks the role 'export'");
    assertThat(runCommand("export", "rejected", "payments")).startsWith("0 ");

    String key = PRIVATE_PREFIX + "busy";
    try (FreshpipeClient writer = connectClient(secrets.readCredentials("write"))) {
      await()
          .atMost(Duration.ofSeconds(90))
          .until(
              () -> {
                for (int index = 0; index < 200; index++) {
                  var _ = writer.write("payments", createEvent(UUID.randomUUID().toString(), key));
                }
                assertThat(runCommand("read", "status", "--json")).doesNotContain(key);
                return runCommand("admin", "status", "--json").contains(key);
              });
    }
    assertThat(runCommand("read", "status", "--json")).startsWith("0 ").doesNotContain(key);
  }

  @Test
  void auditLogHasRefusalsButNoKey() throws Exception {
    String key = PRIVATE_PREFIX + "query";
    assertThat(sendRequest("/v1/erasures?key=" + key, "{}")).contains("lacks the role 'admin'");
    assertThat(sendRequest("/v1/streams/payments/events", "{}")).contains("lacks the role 'write'");

    assertThat(readLogs())
        .containsPattern("token=read .* uri=/v1/erasures outcome=forbidden")
        .containsPattern("token=read .* uri=/v1/streams/.stream./events outcome=forbidden")
        .doesNotContain(key);
  }

  @Test
  void theClientPortRefusesAMissingOrWrongTokenAndPlaintext() throws IOException {
    Credentials valid = secrets.readCredentials("read");
    assertThatThrownBy(() -> connectClient(valid.withToken(null)))
        .hasMessageContaining("requires a token");
    assertThatThrownBy(() -> connectClient(valid.withToken("fp_wrong")))
        .hasMessageContaining("not valid");
    assertThatThrownBy(
            () ->
                FreshpipeClient.builder()
                    .bootstrap(cluster.getNode(1).clientAddress())
                    .connectTimeout(Duration.ofMillis(500))
                    .connect())
        .isInstanceOf(FreshpipeException.class);
    ClusterSecrets other = new ClusterSecrets(Files.createDirectory(root.resolve("other")));
    other.generateSecrets("other");
    assertThatThrownBy(() -> connectClient(valid.withCaFile(other.getCaFile())))
        .hasMessageContaining("TLS");
    assertThatThrownBy(() -> valid.createAuthorization(URI.create("http://node.invalid")))
        .hasMessageContaining("without TLS");
  }

  @Test
  void aRemovedTokenStopsWorkingOnOpenConnections() throws IOException {
    secrets.addToken("temporary", List.of(Role.READ));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> runCommand("temporary", "status").startsWith("0 "));
    List<KeyRead> reads = List.of(new KeyRead("cards", "c"));
    try (FreshpipeClient client = connectClient(secrets.readCredentials("temporary"))) {
      await()
          .atMost(Duration.ofSeconds(30))
          .until(
              () -> client.readBlocking(reads).results().getFirst().status() == ReadStatus.FRESH);
      secrets.removeToken("temporary");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(
              () -> client.readBlocking(reads).results().getFirst().status() == ReadStatus.REFUSED);
    }
  }

  @Test
  void kafkaNeedsTheWriteRole() throws Exception {
    String key = PRIVATE_PREFIX + "kafka";
    String event = JsonMapper.shared().writeValueAsString(createEvent(key));
    assertThatThrownBy(() -> produceEvent("read", event))
        .hasMessageContaining("lacks the role 'write'");
    produceEvent("write", "{\"event_id\":\"e\",\"card_id\":\"c\",\"event_time\":\"" + key + "\"}");
    produceEvent("write", event);
    assertThat(readCount(key)).contains("\"count_1d\":1");
  }

  @Test
  void kafkaLogsAFailedLoginAndAPlaintextConnectionInOneLineEach() throws Exception {
    assertThatThrownBy(() -> produceEvent("read", "{}")).hasMessageContaining("role");
    URI address = URI.create("//" + cluster.getNode(2).kafkaAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.getOutputStream().write(new byte[] {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0});
      await()
          .untilAsserted(
              () ->
                  assertThat(Files.readString(Path.of(cluster.getNode(2).logFile())))
                      .contains("Refused the Kafka login", "security.protocol")
                      .doesNotContain("\tat "));
    }
  }

  private static Map<String, Object> createEvent(String key) {
    return createEvent("e", key);
  }

  private static Map<String, Object> createEvent(String eventId, String key) {
    return Map.of("event_id", eventId, "event_time", System.currentTimeMillis(), "card_id", key);
  }

  private static String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (LocalNode node : cluster.getNodes()) {
      logs.append(Files.readString(Path.of(node.logFile())));
    }
    return logs.toString();
  }

  private static FreshpipeClient connectClient(Credentials credentials) throws IOException {
    return FreshpipeClient.builder()
        .bootstrap(cluster.getNode(1).clientAddress())
        .credentials(credentials)
        .connect();
  }

  private static void produceEvent(String tokenName, String event) throws Exception {
    new TokenHolder(cluster, tokenName).produceEvents("payments", event);
  }

  private static String readCount(String key) throws Exception {
    return sendRequest(
        "/v1/context",
        "{\"reads\":[{\"view\":\"cards\",\"key\":\"" + key + "\"}],\"timeout_ms\":20000}");
  }

  private static String sendRequest(String path, String body) throws Exception {
    return sendRequest(cluster.getNode(3), path, body);
  }

  private static String sendRequest(LocalNode node, String path, String body) throws Exception {
    return new TokenHolder(cluster, "read")
        .sendRequest(node, body == null ? "GET" : "POST", path, body == null ? "" : body)
        .body();
  }

  private static String runCommand(String tokenName, String... arguments) throws IOException {
    return new TokenHolder(cluster, tokenName).runCommand(arguments);
  }

  @Test
  void nodesLoadARotatedAuthorityWithoutARestart() throws Exception {
    for (String command : List.of("add-authority", "renew", "remove-old-authorities")) {
      assertThat(
              Main.createCommandLine()
                  .execute("init", command, "--output-dir", cluster.getDirectory().toString()))
          .isZero();
    }

    for (LocalNode node : cluster.getNodes()) {
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .until(() -> sendRequest(node, "/v1/status", null).contains("nodes"));
    }
    assertThat(readCount("rotated")).contains("\"count_1d\":0");
  }

  @Test
  void handshakeErrorNamesItsCause(@TempDir Path otherDirectory) throws IOException {
    ClusterSecrets otherSecrets = new ClusterSecrets(otherDirectory);
    otherSecrets.generateSecrets("other");

    assertThatThrownBy(
            () ->
                connectClient(secrets.readCredentials("read").withCaFile(otherSecrets.getCaFile())))
        .hasMessageContaining("certification path");
  }
}

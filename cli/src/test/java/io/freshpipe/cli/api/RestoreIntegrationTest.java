package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.MetadataVersions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows docs/backups.md, with a Java client and an HTTP session that stay open throughout. */
class RestoreIntegrationTest {
  private static final List<KeyRead> READS = List.of(new KeyRead("cards", "c"));
  private static final ReadOptions READ_OPTIONS =
      ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(20));

  @TempDir private Path directory;

  @Test
  void sessionsAreToldOnceAndContinueOnTheRestoredData() throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      LocalCluster cluster = fixture.getCluster();
      fixture.writePayments(ClusterFixture.createPayment("kept", System.currentTimeMillis(), "c"));
      // The restored offsets reach this cursor's, so only its history id shows the restore.
      String cursor =
          fixture
              .runSuccessfully(
                  "export",
                  "payments",
                  "--output",
                  directory.resolve("all.jsonl").toString(),
                  "--json")
              .parseJson()
              .path("cursor")
              .asString();
      cluster.stopAllNodes();
      for (LocalNode node : cluster.getNodes()) {
        assertThat(
                new ProcessBuilder("cp", "-a", node.dataDir(), getBackup(node).toString())
                    .start()
                    .waitFor())
            .isZero();
      }
      cluster.startAllNodes();
      Object lostEvent = ClusterFixture.createPayment("lost", System.currentTimeMillis(), "c");
      fixture.writePayments(lostEvent);
      String token =
          fixture.readCard(1, "c", ",\"timeout_ms\":20000").json().path("session_token").asString();

      try (FreshpipeClient client =
          FreshpipeClient.builder().bootstrap(cluster.getNode(1).httpUrl()).connect()) {
        assertThat(readCount(client, READ_OPTIONS.withConsistency(Consistency.LATEST)))
            .isEqualTo(2L);

        Instant time = Instant.now().truncatedTo(ChronoUnit.MINUTES);
        restoreCluster(cluster, time);

        assertThat(
                fixture.callRoute(1, "GET", "/v1/status", "").json().path("restored_at").asString())
            .isEqualTo(time.toString());
        await()
            .atMost(Duration.ofSeconds(30))
            .until(
                () ->
                    MetadataVersions.findRestoreTime(client.getRoutingTable().metadataVersion())
                        .isPresent());
        assertThat(client.readBlocking(READS).results().getFirst().cause())
            .isEqualTo(ReadCause.CLUSTER_RESTORED);
        assertThat(readCount(client, READ_OPTIONS)).isEqualTo(1L);
      }

      JsonNode refusal = readWithToken(fixture, token);
      assertThat(refusal.at("/results/0/cause").asString()).isEqualTo("CLUSTER_RESTORED");
      assertThat(
              readWithToken(fixture, refusal.path("session_token").asString())
                  .at("/results/0/features/count_1d")
                  .asInt())
          .isOne();

      JsonNode written =
          fixture.callRoute(1, "POST", "/v1/streams/payments/events", lostEvent.toString()).json();
      assertThat(
              readWithToken(fixture, written.path("session_token").asString())
                  .at("/results/0/features/count_1d")
                  .asInt())
          .isEqualTo(2);

      Path output = directory.resolve("new.jsonl");
      var export =
          fixture.runCommand(
              "export", "payments", "--since", cursor, "--output", output.toString());
      assertThat(export.exitCode()).isOne();
      assertThat(export.errors()).contains("from before a restore");
      assertThat(output).doesNotExist();
    }
  }

  @Test
  void importFailsIfItsEarlierRowsMayBeGone() throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      LocalCluster cluster = fixture.getCluster();

      long eventTime = System.currentTimeMillis() - 60_000;
      Path pipe = directory.resolve("pipe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      var backfill =
          new FutureTask<>(() -> fixture.runCommand("backfill", "payments", pipe.toString()));
      Thread.ofPlatform().daemon().start(backfill);

      try (Writer writer = Files.newBufferedWriter(pipe)) {

        cluster.stopAllNodes();
        Instant time = Instant.now();
        cluster.getNodes().forEach(node -> assertThat(runRestore(node, time)).startsWith("Marked"));
        cluster.startAllNodes();

        writer.write(ClusterFixture.createPayment("last", eventTime, "c") + "\n");
      }

      assertThat(backfill.get().exitCode()).isOne();
      assertThat(backfill.get().errors()).contains("restored from a backup during the import");
    }
  }

  private void restoreCluster(LocalCluster cluster, Instant time) throws IOException {
    assertThat(runRestore(cluster.getNode(1), time)).contains("is in use");
    cluster.stopAllNodes();
    for (LocalNode node : cluster.getNodes()) {
      Files.move(Path.of(node.dataDir()), directory.resolve("discarded-" + node.id()));
      assertThat(runRestore(node, time)).contains("is empty");
      Files.move(getBackup(node), Path.of(node.dataDir()));
      assertThat(runRestore(node, time.minus(Duration.ofDays(2))))
          .contains("within the day before");
      assertThat(runRestore(node, time)).startsWith("Marked");
      assertThat(runRestore(node, time)).contains("already marked");
    }
    cluster.startAllNodes();
  }

  private Path getBackup(LocalNode node) {
    return directory.resolve("backup-" + node.id());
  }

  /** Returns the command's output and errors. */
  private static String runRestore(LocalNode node, Instant time) {
    StringWriter output = new StringWriter();
    PrintWriter printer = new PrintWriter(output, true);
    Main.createCommandLine()
        .setOut(printer)
        .setErr(printer)
        .execute("restore", "--config", node.configFile(), "--time", time.toString());
    return output.toString();
  }

  private static Object readCount(FreshpipeClient client, ReadOptions options) {
    ReadResult result = client.readBlocking(READS, options).results().getFirst();
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return result.features().getValue("count_1d");
  }

  private static JsonNode readWithToken(ClusterFixture fixture, String token) throws Exception {
    return fixture
        .readCard(2, "c", ",\"timeout_ms\":20000,\"session_token\":\"" + token + "\"")
        .json();
  }
}

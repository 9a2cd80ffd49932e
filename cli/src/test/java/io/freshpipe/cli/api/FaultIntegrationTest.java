package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.bench.cluster.Directories;
import io.freshpipe.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Kills node processes and damages their disks. Each test has its own cards. */
@Timeout(180)
final class FaultIntegrationTest {
  private static final int CARD_COUNT = 24;

  private static ClusterFixture fixture;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.startCluster();
    cluster = fixture.getCluster();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @BeforeEach
  void startStoppedNodes() throws IOException {
    cluster.startAllNodes();
  }

  @Test
  void oldDiskAndLaggingReplicaWaitForTheOnlyCopy(@TempDir Path backup) throws Exception {
    cluster.pauseNode(2);
    Directories.copyTree(getDataDirectory(2), backup.resolve("data"));
    cluster.resumeNode(2);
    cluster.killNode(3);
    writeCards("old-disk");
    cluster.killNode(1);
    cluster.killNode(2);
    Directories.deleteTree(getDataDirectory(2));
    Directories.copyTree(backup.resolve("data"), getDataDirectory(2));

    cluster.startNode(2);
    cluster.startNode(3);
    waitUntil(() -> fixture.getText(2, "/readyz").contains("waits for reports from nodes [1]"));
    ClusterFixture.Answer answer =
        fixture.readCard(2, "old-disk-0", ",\"on_stale\":\"mark\",\"timeout_ms\":2000");
    assertThat(answer.json().path("status").asString()).as("%s", answer).isEqualTo("REFUSED");

    cluster.startAllNodes();
    assertCardsCountOnce("old-disk");
  }

  @Test
  void failedWalWriteStopsTheNodeAndItsDamagedWalIsRepaired() throws Exception {
    ProcessHandle process = cluster.findProcess(2).orElseThrow();
    // Every write to a file past its first byte now fails with EFBIG.
    assertThat(
            new ProcessBuilder("prlimit", "--fsize=1", "--pid=" + process.pid()).start().waitFor())
        .isZero();
    writeCards("failed-write");
    waitUntil(() -> cluster.findProcess(2).isEmpty());

    damageWal(2);
    cluster.startAllNodes();
    cluster.killNode(1);
    assertCardsCountOnce("failed-write");
  }

  @Test
  void trustDiskUnblocksARestartedReplicaWhosePeerIsGone() throws Exception {
    writeCards("trust-disk");
    cluster.pauseNode(1);
    cluster.killNode(3);
    cluster.killNode(1);
    cluster.startNode(3);
    waitUntil(() -> fixture.getText(3, "/readyz").contains("waits for reports from nodes [1]"));
    assertThat(fixture.readCard(2, "trust-disk-0", "").status()).isEqualTo(503);

    fixture.runSuccessfully("recover", "blocked", "--trust-disk");

    cluster.waitUntilReady(3);
    assertCardsCountOnce("trust-disk");
  }

  @Test
  void trustDiskIsRefusedUntilADamagedWalIsRepaired() throws Exception {
    writeCards("damaged-wal");
    cluster.pauseNode(1);
    cluster.killNode(3);
    cluster.killNode(1);
    damageWal(3);
    cluster.startNode(3);

    ClusterFixture.Answer answer =
        fixture.callRoute(3, "POST", "/v1/partitions/blocked/recover", "");

    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.json().toString()).contains("discarded a damaged part of its WAL");
    cluster.startAllNodes();
    waitUntil(() -> Files.notExists(getDataDirectory(3).resolve("wal/damaged")));
    assertCardsCountOnce("damaged-wal");
  }

  @Test
  void cleanRestartJustAfterAPeerFailsNeedsNoOperator() throws Exception {
    cluster.pauseNode(1);
    try {
      ProcessHandle process = cluster.findProcess(2).orElseThrow();
      process.destroy();
      waitUntil(() -> cluster.findProcess(2).isEmpty());
      cluster.startNode(2);

      cluster.waitUntilReady(2);
    } finally {
      cluster.resumeNode(1);
    }
  }

  private static void damageWal(int nodeId) throws IOException {
    try (Stream<Path> files = Files.list(getDataDirectory(nodeId).resolve("wal"))) {
      Path oldestFile =
          files.filter(file -> file.toString().endsWith(".wal")).sorted().findFirst().orElseThrow();
      try (RandomAccessFile file = new RandomAccessFile(oldestFile.toFile(), "rw")) {
        file.seek(1000);
        file.write(new byte[8192]);
      }
    }
  }

  /** Sends one payment for each card until all are acknowledged. */
  private static void writeCards(String prefix) throws Exception {
    long eventTime = System.currentTimeMillis();
    Object[] payments =
        listCards(prefix).stream().map(card -> createPayment(card, eventTime, card)).toArray();
    waitUntil(() -> List.of("ACCEPTED", "DUPLICATE").containsAll(fixture.writePayments(payments)));
  }

  private static void assertCardsCountOnce(String prefix) throws Exception {
    for (String card : listCards(prefix)) {
      JsonNode features = fixture.readFeatures(card);
      assertThat(features.path("count_1d").asInt()).as(card).isEqualTo(1);
    }
  }

  private static List<String> listCards(String prefix) {
    return IntStream.range(0, CARD_COUNT).mapToObj(index -> prefix + "-" + index).toList();
  }

  private static Path getDataDirectory(int nodeId) throws IOException {
    return Path.of(cluster.getNode(nodeId).dataDir());
  }

  /** Polls until {@code condition} holds. The test's timeout ends the wait. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }
}

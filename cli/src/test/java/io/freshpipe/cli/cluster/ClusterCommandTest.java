package io.freshpipe.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives real node processes through the {@code cluster} commands. */
class ClusterCommandTest {
  @TempDir Path root;
  private final String basePort = Integer.toString(LocalCluster.findFreeBasePort(4));

  private record Outcome(int exitCode, String errorOutput) {}

  @AfterEach
  void killNodes() throws IOException {
    if (LocalCluster.containsCluster(root)) {
      LocalCluster.openCluster(root).killAllNodes();
    }
  }

  @Test
  void clusterSurvivesAKillAnEmptiedDiskAndAFullRestart() throws IOException {
    assertSuccess("up", "--nodes", "3", "--partitions", "6", "--base-port", basePort);
    LocalCluster cluster = LocalCluster.openCluster(root);
    assertAllReady(cluster);
    assertThat(root.resolve("cluster.json"))
        .content()
        .contains(
            "\"http_url\" : \"http://127.0.0.1:" + basePort + "\"",
            "\"kafka_address\"",
            "\"data_dir\"",
            "\"pid\"");

    LocalNode killed = cluster.getNode(2);
    cluster.killNode(2);
    assertThat(cluster.findProcess(2)).isEmpty();
    Files.move(Path.of(killed.dataDir()), root.resolve("old-disk"));
    assertSuccess("start-node", "--node", "2", "--wait");
    assertThat(cluster.getNode(2).pid()).isNotEqualTo(killed.pid());

    cluster.pauseNode(3);
    assertSuccess("down");
    for (LocalNode node : cluster.getNodes()) {
      assertThat(cluster.findProcess(node.id())).isEmpty();
      assertThat(Path.of(node.logFile())).content().contains("Exiting").doesNotContain("ERROR");
    }

    assertSuccess("up");
    assertSuccess("add-node", "--wait");
    assertThat(cluster.getNodes()).hasSize(4);
    assertAllReady(cluster);
  }

  @Test
  void aDrainedNodeIsRefusedAndDoesNotBlockARestart() throws IOException {
    assertSuccess("up", "--nodes", "4", "--partitions", "2", "--tls", "--base-port", basePort);
    LocalCluster cluster = LocalCluster.openCluster(root);
    List<String> drainCommand = new ArrayList<>(List.of("drain", "4", "--wait"));
    drainCommand.addAll(List.of("--url", cluster.getNode(1).httpUrl()));
    drainCommand.addAll(List.of("--ca-file", root.resolve("ca.pem").toString()));
    drainCommand.addAll(List.of("--token-file", root.resolve("admin.token").toString()));
    assertThat(runCommand(drainCommand).exitCode()).isZero();
    assertThatThrownBy(() -> cluster.waitUntilReady(4, Duration.ZERO))
        .hasMessageContaining("takes no new clients");
    assertSuccess("down");
    assertSuccess("up");
    Path logFile = Path.of(cluster.getNode(4).logFile());
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> assertThat(logFile).content().contains("node 4 was removed from the cluster"));
  }

  @Test
  void refusesInvalidOptionsBeforeItCreatesAnything() throws IOException {
    assertFailure("--nodes must be from 3", "up", "--nodes", "2");
    assertFailure(
        "--partitions must be from 1", "up", "--partitions", "0", "--base-port", basePort);
    assertFailure(
        "admission_policy must be one of", "up", "--admission", "fast", "--base-port", basePort);
    assertFailure("not a CPU list", "up", "--cpus", "3-1", "--base-port", basePort);
    assertFailure("has no cluster.json", "down");
    try (ServerSocket occupied =
        new ServerSocket(Integer.parseInt(basePort) + 12, 1, InetAddress.getLoopbackAddress())) {
      assertFailure(
          "port " + occupied.getLocalPort() + " of node 2 is in use",
          "up",
          "--base-port",
          basePort);
    }
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void refusesChangesToAnExistingCluster() throws IOException {
    LocalCluster cluster = createStoppedCluster();
    assertFailure("--partitions 7 conflicts", "up", "--partitions", "7");
    assertFailure("--nodes 4 conflicts", "up", "--nodes", "4");
    assertFailure("has no node 9", "start-node", "--node", "9");
    Outcome outcome =
        runCommand(
            List.of("format", "--config", cluster.getNode(1).configFile(), "--partitions", "6"));
    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.errorOutput()).contains("is not empty");
  }

  @Test
  void downSparesAProcessThatReusedTheNodesPid() throws IOException {
    createStoppedCluster();
    Process unrelated = new ProcessBuilder("sleep", "60").start();
    try {
      ClusterDirectory directory = new ClusterDirectory(root);
      directory.updateManifest(manifest -> directory.replacePid(manifest, 1, unrelated.pid()));
      assertSuccess("down");
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  private LocalCluster createStoppedCluster() throws IOException {
    return LocalCluster.createCluster(
        root, ClusterOptions.createDefault(3, 6, Integer.parseInt(basePort)));
  }

  private static void assertAllReady(LocalCluster cluster) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      cluster.waitUntilReady(node.id());
    }
  }

  private void assertSuccess(String... arguments) {
    assertThat(runClusterCommand(arguments)).isEqualTo(new Outcome(0, ""));
  }

  private void assertFailure(String expectedMessage, String... arguments) {
    Outcome outcome = runClusterCommand(arguments);
    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.errorOutput()).contains(expectedMessage).hasLineCount(1);
  }

  private Outcome runClusterCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--data-dir", root.toString()));
    return runCommand(command);
  }

  private static Outcome runCommand(List<String> command) {
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errorOutput, true))
            .execute(command.toArray(String[]::new));
    return new Outcome(exitCode, errorOutput.toString());
  }
}

package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.core.base.runtime.FeatureLevels;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts a cluster, on new ports, on the data of each release. {@code scripts/write-data-archive}
 * writes the archives.
 */
class DataCompatibilityTest {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/data-archives");

  @TempDir private Path directory;

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> archives = Files.list(ARCHIVE_DIRECTORY)) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void servesReplaysAndDeduplicatesTheDataOfARelease(Path archivePath) throws Exception {
    try (FileSystem archive = FileSystems.newFileSystem(archivePath);
        ClusterFixture fixture = new ClusterFixture(directory, extractObjectStore(archive))) {
      JsonNode expected = JSON.readTree(Files.readString(archive.getPath("expected.json")));
      restoreNodes(archive, expected.path("cluster_id").stringValue(), fixture.getCluster());
      // The pre-release has an older row format, which is folded again.
      List<Path> checkpoints =
          archivePath.endsWith("0.1.0-pre.zip") ? List.of() : listCheckpoints();
      startNodesAndAssertConversion(fixture, checkpoints);
      if (expected.has("served_results")) {
        assertInvalidRecordIsListedAndCleared(fixture);
      }
      for (LocalNode node : fixture.getCluster().getNodes()) {
        assertThat(
                fixture
                    .callRoute(node.id(), "GET", "/v1/status", "")
                    .json()
                    .findValuesAsString("http_url"))
            .contains(node.httpUrl());
      }
      // A lower stored level is raised without finalize-upgrade, and no higher one is.
      assertThat(
              fixture.callRoute(1, "GET", "/v1/status", "").json().path("feature_level").intValue())
          .isEqualTo(
              Math.max(FeatureLevels.SUPPORTED.min(), expected.path("feature_level").asInt(0)));
      assertResults(fixture, 1, expected.path("results"));
      if (expected.has("session_token")) {
        assertSessionContinues(fixture, expected);
      }

      List<String> events = Files.readAllLines(archive.getPath("events.jsonl"));
      assertThat(fixture.writePayments(events.toArray()))
          .hasSameSizeAs(events)
          .containsOnly("DUPLICATE");
      assertResults(fixture, 1, expected.path("results"));
      assertEventOrder(fixture, 1, archive, expected);

      String nextVersions = Files.readString(archive.getPath("next-versions.yaml"));
      fixture.runSuccessfully(
          "apply", fixture.writeFile("next.yaml", nextVersions), "--rebuild", "--wait");
      assertResults(fixture, 2, expected.path("results"));
      assertEventOrder(fixture, 2, archive, expected);

      fixture.runSuccessfully("finalize-upgrade");
      String finalizedVersions = nextVersions.replace("version: 2", "version: 3");
      fixture.runSuccessfully(
          "apply", fixture.writeFile("finalized.yaml", finalizedVersions), "--rebuild", "--wait");
      assertResults(fixture, 3, expected.path("results"));
      assertEventOrder(fixture, 3, archive, expected);

      ObjectNode newEvent = ((ObjectNode) JSON.readTree(events.getFirst())).put("event_id", "new");
      assertThat(fixture.writePayments(newEvent)).containsExactly("ACCEPTED");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.3.0.zip",
        "0.4.0-pre.zip",
        "0.4.0-pre2.zip",
        "0.4.0-pre3.zip",
        "0.4.0-store.zip"
      })
  void restoresTheBackupOfARelease(String archiveName) throws Exception {
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE_DIRECTORY.resolve(archiveName))) {
      JsonNode expected = JSON.readTree(Files.readString(archive.getPath("expected.json")));
      String backupId = expected.path("backup_id").stringValue();
      String nodeConfig = extractObjectStore(archive);
      ClusterOptions options =
          ClusterOptions.createDefault(
                  3, ClusterFixture.PARTITION_COUNT, LocalCluster.findFreeBasePort(3))
              .withNodeConfig(nodeConfig);
      LocalCluster cluster =
          LocalCluster.createCluster(directory.resolve("cluster"), options, (_, _) -> {});
      for (LocalNode node : cluster.getNodes()) {
        assertThat(
                Main.createCommandLine()
                    .execute("restore", "--config", node.configFile(), "--backup", backupId))
            .isZero();
      }
      assertThat(
              Main.createCommandLine()
                  .execute(
                      "backup", "verify", backupId, "--config", cluster.getNode(1).configFile()))
          .isZero();
      try (ClusterFixture fixture = new ClusterFixture(directory, cluster)) {
        fixture.startNodes();

        assertResults(fixture, 1, expected.path("results"));
        assertEventOrder(fixture, 1, archive, expected);
        assertInvalidRecordIsListedAndCleared(fixture);
      }
    }
  }

  /** Kills all nodes whenever one has migrated a further base. */
  @Test
  void migrationSurvivesKills() throws Exception {
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE_DIRECTORY.resolve("0.2.0.zip"));
        ClusterFixture fixture = new ClusterFixture(directory)) {
      JsonNode expected = JSON.readTree(Files.readString(archive.getPath("expected.json")));
      LocalCluster cluster = fixture.getCluster();
      restoreNodes(archive, expected.path("cluster_id").stringValue(), cluster);
      for (int round = 0; round < 3 && countMigratedBases(cluster) < 20; round++) {
        long previousCount = countMigratedBases(cluster);
        for (LocalNode node : cluster.getNodes()) {
          cluster.startNode(node.id());
        }
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (countMigratedBases(cluster) == previousCount) {
          assertThat(System.nanoTime())
              .as("the time of the next migrated base")
              .isLessThan(deadlineNanos);
          Thread.sleep(1);
        }
        cluster.killAllNodes();
      }

      fixture.startNodes();

      assertResults(fixture, 1, expected.path("results"));
      assertEventOrder(fixture, 1, archive, expected);
    }
  }

  private static long countMigratedBases(LocalCluster cluster) throws IOException {
    long baseCount = 0;
    for (LocalNode node : cluster.getNodes()) {
      Path logFile = Path.of(node.logFile());
      baseCount +=
          Files.exists(logFile)
              ? Files.readAllLines(logFile).stream()
                  .filter(line -> line.contains("migrated the rows"))
                  .count()
              : 0;
    }
    return baseCount;
  }

  /**
   * Checks the corrected and the future-dated events, if the archive has any, after resending them.
   */
  private static void assertEventOrder(
      ClusterFixture fixture, int version, FileSystem archive, JsonNode expected) throws Exception {
    if (!expected.has("served_results")) {
      return;
    }
    List<JsonNode> writes =
        Files.readAllLines(archive.getPath("order-events.jsonl")).stream()
            .map(JSON::readTree)
            .toList();
    List<JsonNode> logins =
        writes.stream()
            .filter(write -> write.path("stream").stringValue().equals("logins"))
            .map(write -> write.path("event"))
            .toList();
    JsonNode answer =
        fixture
            .callRoute(1, "POST", "/v1/streams/logins/events", JSON.writeValueAsString(logins))
            .json();
    assertThat(answer.path("results").findValuesAsString("status"))
        .hasSameSizeAs(logins)
        .containsOnly("DUPLICATE");
    assertResults(
        fixture,
        version,
        expected.has("feature_level")
            ? expected.path("served_results")
            : ArchivedOrderModel.computeResults(expected.path("served_results"), writes));
  }

  private static void assertInvalidRecordIsListedAndCleared(ClusterFixture fixture)
      throws Exception {
    JsonNode listing =
        fixture.runSuccessfully("rejected", "logins", "--json", "--clear").parseJson();
    assertThat(listing.findValuesAsString("value")).containsExactly("not JSON");
    assertThat(fixture.runSuccessfully("rejected", "logins", "--json").parseJson().path("records"))
        .isEmpty();
  }

  private List<Path> listCheckpoints() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(".checkpoint")).toList();
    }
  }

  /**
   * A fold from history would not end at exactly a checkpoint's offset. The migration of the event
   * order replaces some converted bases within a second, so they are polled during the start.
   */
  private static void startNodesAndAssertConversion(ClusterFixture fixture, List<Path> checkpoints)
      throws Exception {
    Set<Path> missingBases = ConcurrentHashMap.newKeySet();
    for (Path checkpoint : checkpoints) {
      String baseName = checkpoint.getFileName().toString().replace(".checkpoint", ".base");
      missingBases.add(checkpoint.getParent().resolveSibling("bases").resolve(baseName));
    }
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          executor.scheduleWithFixedDelay(
              () -> missingBases.removeIf(Files::exists), 0, 10, TimeUnit.MILLISECONDS);
      fixture.startNodes();
    }
    missingBases.removeIf(Files::exists);
    assertThat(missingBases).isEmpty();
  }

  /** Replaces the new cluster's id and data directories with the archive's. */
  private void restoreNodes(FileSystem archive, String clusterId, LocalCluster cluster)
      throws IOException {
    Path manifestFile = cluster.getDirectory().resolve("cluster.json");
    ObjectNode manifest = (ObjectNode) JSON.readTree(manifestFile);
    JSON.writeValue(manifestFile, manifest.put("cluster_id", clusterId));
    for (LocalNode node : cluster.getNodes()) {
      Path dataDirectory = Path.of(node.dataDir());
      Files.move(dataDirectory, directory.resolve("unused-" + node.id()));
      copyTree(archive.getPath("node-" + node.id(), "data"), dataDirectory);
    }
  }

  /** Returns the configuration of a copy of the archive's object store, or "" if it has none. */
  private String extractObjectStore(FileSystem archive) throws IOException {
    if (!Files.exists(archive.getPath("store"))) {
      return "";
    }
    Path store = directory.resolve("store");
    copyTree(archive.getPath("store"), store);
    return "object_store: {url: 'file://" + store + "'}\n";
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }

  private static void assertResults(ClusterFixture fixture, int version, JsonNode expectedResults)
      throws Exception {
    assertThat(expectedResults).isNotEmpty();
    ObjectNode request = JSON.createObjectNode().put("timeout_ms", 20_000);
    for (JsonNode expected : expectedResults) {
      ObjectNode read = ((ObjectNode) expected.deepCopy()).retain("view", "key");
      request.withArrayProperty("reads").add(read.put("version", version));
    }
    for (LocalNode node : fixture.getCluster().getNodes()) {
      JsonNode answer =
          fixture.callRoute(node.id(), "POST", "/v1/context", request.toString()).json();
      assertThat(answer.path("status").asString()).as("%s", answer).isEqualTo("FRESH");
      for (int index = 0; index < expectedResults.size(); index++) {
        assertFeatures(answer.path("results").path(index), expectedResults.path(index));
      }
    }
  }

  private static void assertSessionContinues(ClusterFixture fixture, JsonNode expected)
      throws Exception {
    ObjectNode request = JSON.createObjectNode().put("timeout_ms", 20_000);
    request
        .withArrayProperty("reads")
        .add(((ObjectNode) expected.at("/results/0").deepCopy()).retain("view", "key"));
    request.set("session_token", expected.path("session_token"));
    // A token from before feature level 3 has no history id.
    if (!expected.has("feature_level")) {
      JsonNode refusal = fixture.callRoute(1, "POST", "/v1/context", request.toString()).json();
      assertThat(refusal.at("/results/0/cause").asString()).isEqualTo("CLUSTER_RESTORED");

      request.set("session_token", refusal.path("session_token"));
    }
    JsonNode answer = fixture.callRoute(2, "POST", "/v1/context", request.toString()).json();
    assertThat(answer.path("status").asString()).as("%s", answer).isEqualTo("FRESH");
  }

  private static void assertFeatures(JsonNode result, JsonNode expectedResult) {
    for (Map.Entry<String, JsonNode> expected : expectedResult.path("features").properties()) {
      JsonNode actual = result.path("features").path(expected.getKey());
      if (expected.getValue().isFloatingPointNumber()) {
        // Python's stdev rounds in another order.
        assertThat(actual.doubleValue())
            .as("%s of %s", expected.getKey(), result)
            .isCloseTo(expected.getValue().doubleValue(), withinPercentage(1e-10));
      } else {
        assertThat(actual).as("%s of %s", expected.getKey(), result).isEqualTo(expected.getValue());
      }
    }
  }
}

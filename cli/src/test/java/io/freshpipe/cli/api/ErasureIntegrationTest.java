package io.freshpipe.cli.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.server.disk.DirectoryStore;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code erase} command on node processes. */
class ErasureIntegrationTest {
  private static final String CARD = "4111-forgotten-card";

  @TempDir Path directory;

  @Test
  void keyLeavesEveryFile() throws Exception {
    try (ClusterFixture cluster =
        new ClusterFixture(
            directory.resolve("cluster"),
            "object_store: {url: 'file://" + directory.resolve("store") + "'}\n")) {
      cluster.startCluster();
      ObjectNode payment = ClusterFixture.createPayment("e1", System.currentTimeMillis(), CARD);
      cluster.writePayments(
          payment, ClusterFixture.createPayment("e2", System.currentTimeMillis(), "c2"));
      assertThat(findFilesWithKey()).isNotEmpty();
      Path output = directory.resolve("export.jsonl");
      // The export then fails after its scans, and keeps their rows.
      Path obstacle =
          Files.createDirectories(directory.resolve("export.jsonl.freshpipe-job/output"));
      assertThat(cluster.runCommand("export", "payments", "--output", output.toString()).errors())
          .contains("run the command again");
      Files.deleteIfExists(obstacle);
      assertThat(cluster.runCommand("erase", CARD, "card").errors()).contains("unknown entity");

      assertThat(cluster.runCommand("accept-loss", "--object", "tails/0/x").errors())
          .contains("must be one that status names");
      assertThat(
              cluster
                  .runCommand("accept-loss", "--object", "segments/99/5-3f9a1c0d5e7b2a46-1-2-900")
                  .errors())
          .contains("history has no object");

      JsonNode erasure =
          cluster.runSuccessfully("erase", "card", CARD, "--wait", "--json").parseJson();
      assertThat(erasure.path("state").asString()).isEqualTo("COMPLETE");
      long mistypedId = erasure.path("erasure_id").asLong() - 1;
      assertThat(cluster.callRoute(1, "GET", "/v1/erasures/" + mistypedId, "").status())
          .isEqualTo(404);
      assertThat(cluster.writePayments(payment)).containsExactly("DUPLICATE");
      assertThat(cluster.readFeatures(CARD).path("count_1d").asInt()).isZero();
      assertThat(cluster.readFeatures("c2").path("count_1d").asInt()).isOne();
      cluster.runSuccessfully("export", "payments", "--output", output.toString());
      assertThat(output).content().contains("c2");
      assertThat(findFilesWithKey()).isEmpty();
      assertThat(directory.resolve("store/erasures")).isNotEmptyDirectory();

      // This runs a second batch, so it follows the checks of the first.
      String objectKey = findSegmentKey();
      assertThat(cluster.runCommand("accept-loss", "--object", objectKey + "0").errors())
          .contains("history has no object");
      cluster.runSuccessfully("accept-loss", "--object", objectKey);
      // The batch has replaced the object, but the command can be repeated.
      cluster.runSuccessfully("accept-loss", "--object", objectKey);
      assertThat(cluster.readFeatures("c2").path("count_1d").asInt()).isOne();

      // After the erasure, each of the event's keys yields it.
      cluster.writePayments(
          ClusterFixture.createPayment("later", System.currentTimeMillis(), CARD)
              .put("device_id", "d1"));
      Path laterOutput = directory.resolve("later.jsonl");
      cluster.runSuccessfully("export", "payments", "--output", laterOutput.toString());
      assertThat(laterOutput).content().containsOnlyOnce(CARD);
    }
  }

  @Test
  void erasesTheKeysOfAFileAndOfConcurrentRequests() throws Exception {
    Path store = directory.resolve("store");
    try (ClusterFixture cluster =
            new ClusterFixture(
                directory.resolve("cluster"), "object_store: {url: 'file://" + store + "'}\n");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.startCluster();
      List<String> cards = List.of("c0", "c1000", "r1", "r39", "kept");
      for (String card : cards) {
        cluster.writePayments(ClusterFixture.createPayment(card, System.currentTimeMillis(), card));
      }
      String invalidFile = cluster.writeFile("invalid.txt", "kept\n\n" + "x".repeat(5000));
      assertThat(cluster.runCommand("erase", "card", "--keys-file", invalidFile).errors())
          .contains("line 3: the key has 5000 bytes");
      String file =
          cluster.writeFile(
              "keys.txt",
              IntStream.rangeClosed(0, 1000).mapToObj(i -> "c" + i).collect(joining("\r\n")));
      assertThat(cluster.runSuccessfully("erase", "card", "--keys-file", file).output())
          .contains("1001 keys are erased");

      List<Future<Integer>> statuses = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        String keys = index % 20 == 10 ? "\"kept\", \"\"" : "\"r" + index + "\"";
        String body = "{\"entity\": \"card\", \"keys\": [" + keys + "]}";
        statuses.add(
            executor.submit(() -> cluster.callRoute(1, "POST", "/v1/erasures", body).status()));
      }
      for (int index = 0; index < statuses.size(); index++) {
        assertThat(statuses.get(index).get()).isEqualTo(index % 20 == 10 ? 400 : 200);
      }

      for (String card : cards) {
        assertThat(cluster.readFeatures(card).path("count_1d").asInt())
            .as(card)
            .isEqualTo(card.equals("kept") ? 1 : 0);
      }
      assertThat(StoredErasures.listUnknownKeys(new DirectoryStore(store), Erasures.NONE))
          .hasSize(1001 + 38);
    }
  }

  @Test
  void keyLeavesEveryEntityThatSharesItsField() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      cluster.startNodes();
      String pipeline =
          """
          streams:
            payments: {retention: 2d, fields: {id: string, shop: string}, keys: {card: id, payer: id, shop: shop}}
            logins: {retention: 2d, fields: {id: string}, keys: {user: id, payer: id}}
            points: {retention: 2d, fields: {id: long}, keys: {card: id, member: id}}
          """;
      cluster.runSuccessfully("apply", cluster.writeFile("pipeline.yaml", pipeline), "--wait");
      String event =
          "{\"event_id\": \"e\", \"event_time\": %d, \"id\": \"%s\", \"shop\": \"s\"}"
              .formatted(System.currentTimeMillis(), CARD);
      for (String stream : List.of("payments", "logins")) {
        assertThat(cluster.callRoute(1, "POST", "/v1/streams/" + stream + "/events", event).json())
            .asString()
            .containsAnyOf("ACCEPTED", "DUPLICATE");
      }

      String report = cluster.runSuccessfully("erase", "card", CARD, "--wait").output();

      assertThat(findFilesWithKey()).isEmpty();
      assertThat(report).contains("under [\"card\",\"payer\",\"user\"]", "COMPLETE");
      Path output = directory.resolve("export.jsonl");
      cluster.runSuccessfully("export", "payments", "--output", output.toString());
      assertThat(output).content().containsOnlyOnce("erased-");
    }
  }

  @Test
  void restoreBeforeTheBatchSuppressesTheResendOfALostEvent() throws Exception {
    String nodeConfig = "object_store: {url: 'file://" + directory.resolve("store") + "'}\n";
    ClusterFixture restored;
    ObjectNode futureEvent;
    try (ClusterFixture original = new ClusterFixture(directory.resolve("original"), nodeConfig)) {
      original.startCluster();
      // This batch makes the next one wait for a day.
      original.runSuccessfully("erase", "card", "unknown", "--wait");
      JsonNode backup = original.runSuccessfully("backup", "create", "--json").parseJson();
      futureEvent =
          ClusterFixture.createPayment("future", System.currentTimeMillis() + 280_000, CARD);
      original.writePayments(futureEvent);
      original.runSuccessfully("erase", "card", CARD);
      restored =
          ClusterFixture.restoreBackup(
              directory.resolve("restored"), nodeConfig, backup.path("backup_id").asString());
    }
    try (restored) {
      restored.startNodes();
      assertThat(restored.readFeatures(CARD).path("count_1d").asInt()).isZero();
      assertThat(restored.writePayments(futureEvent)).containsExactly("DUPLICATE");
      assertThat(restored.readFeatures(CARD).path("count_1d").asInt()).isZero();
    }
  }

  @Test
  void erasureDuringARekeyStoresTheIdOfAFutureDatedEvent() throws Exception {
    Path store = directory.resolve("store");
    try (ClusterFixture cluster =
        new ClusterFixture(
            directory.resolve("cluster"), "object_store: {url: 'file://" + store + "'}\n")) {
      cluster.startNodes();
      String stream =
          "streams: {payments: {retention: 35d, fields: {card_id: string, device_id: string}, keys: {card: card_id%s}}}\n";
      cluster.runSuccessfully("apply", cluster.writeFile("first.yaml", stream.formatted("")));
      long nowMillis = System.currentTimeMillis();
      cluster.writePayments(
          IntStream.range(0, 2000)
              .mapToObj(
                  index ->
                      ClusterFixture.createPayment("e" + index, nowMillis, "c" + index)
                          .put("device_id", "d0"))
              .toArray());
      String view =
          "views: {devices: {version: 1, entity: device, features: {total: {stream: payments, function: count, window: 1d}}}}";
      cluster.runSuccessfully(
          "apply",
          cluster.writeFile("second.yaml", stream.formatted(", device: device_id") + view),
          "--max-rate",
          "1");
      cluster.writePayments(
          ClusterFixture.createPayment("future", nowMillis + 280_000, CARD).put("device_id", "d1"),
          ClusterFixture.createPayment("other", nowMillis + 280_000, CARD).put("device_id", "d2"));

      // A scan of all partitions for each key would exceed the command's timeout.
      String keyLines =
          IntStream.range(0, 999).mapToObj(index -> "unused-" + index + "\n").collect(joining());
      cluster.runSuccessfully(
          "erase", "device", "--keys-file", cluster.writeFile("keys.txt", keyLines + "d1"));

      assertThat(cluster.runSuccessfully("status", "--json").parseJson().path("rekeys")).hasSize(1);
      ObjectStore objects = new DirectoryStore(store);
      List<String> keys =
          StoredErasures.listEventsKeys(objects).values().stream().flatMap(List::stream).toList();
      assertThat(keys).hasSize(1);
      assertThat(StoredErasures.readEvents(objects, keys.getFirst()).idHashes()).hasSize(1);
    }
  }

  private String findSegmentKey() throws IOException {
    ObjectStore store = new DirectoryStore(directory.resolve("store"));
    ObjectKey manifestKey =
        ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS).stream()
            .filter(key -> key.lastOffset() > 0)
            .max(ObjectKey.LOG_ORDER)
            .orElseThrow();
    return ObjectManifest.readObject(store, manifestKey)
        .objects()
        .getFirst()
        .formatKey(manifestKey.partition());
  }

  private List<Path> findFilesWithKey() throws IOException {
    List<Path> found = new ArrayList<>();
    Deque<File> remaining = new ArrayDeque<>(List.of(directory.toFile()));
    while (!remaining.isEmpty()) {
      File file = remaining.remove();
      File[] children = file.listFiles();
      try {
        if (children != null) {
          remaining.addAll(List.of(children));
        } else if (Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains(CARD)) {
          found.add(file.toPath());
        }
      } catch (NoSuchFileException _) {
        // A running node has deleted it.
      }
    }
    return found;
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static io.freshpipe.core.simulation.ErasureFixture.OTHER_CARD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An erased key leaves all answers at once and all files later, and other entities keep their sums.
 */
class ErasureTest {
  private final ObjectStorage storage = StoreFixture.createStorage(false);

  @ParameterizedTest
  @CsvSource({"0, 1000", "0, 172800000", "2, 1000"})
  void keyLeavesAnswersAndFiles(int indexNodeCount, long localHistoryMillis) throws IOException {
    try (ErasureFixture cluster =
        new ErasureFixture(
            0,
            indexNodeCount,
            new ObjectStorage(storage.store(), localHistoryMillis, false),
            null)) {
      List<Map<String, Object>> events = cluster.writePayments(40);
      // This batch writes bases, and makes the next one wait for a day.
      cluster.eraseKey("card", "unknown", false);
      cluster.waitUntilComplete();

      events.addAll(cluster.writePayments(2));
      assertThat(cluster.findCopies(CARD).toString())
          .contains("WAL", ".segment", ".base", "segments/");

      cluster.eraseKey("card", CARD, false);
      cluster.assertPaymentCounts(0, 42);
      cluster.writePayments(20);
      cluster.assertPaymentCounts(20, 62);
      events.addAll(cluster.writePayments(1));
      cluster.assertPaymentCounts(21, 63);

      cluster.eraseKey("card", CARD, true);
      cluster.assertPaymentCounts(0, 63);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(cluster.test.writeEvents(cluster.client, "payments", events))
          .extracting(WriteResult::status)
          .containsOnly(WriteStatus.DUPLICATE);
      assertThat(cluster.findCopies(CARD)).isEmpty();
      cluster.assertPaymentCounts(0, 63);
      assertThat(cluster.readFeature("merchants", "7", "last_card"))
          .asString()
          .startsWith("erased-");
      assertThat(cluster.readFeature("merchants", "7", "cards"))
          .as("one surrogate for each erasure")
          .isEqualTo(3L);
      cluster.writePayments(1);
      cluster.assertPaymentCounts(1, 64);
    }
  }

  @Test
  void splitPrecedesTheNextUrgentBatch() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, null, null)) {
      cluster.writePayments(5);
      cluster.eraseKey("card", "first", true);
      cluster.test.waitUntil(() -> cluster.getErasures().progress().isBatchRunning());
      long firstId = cluster.getErasures().lastId();
      cluster.test.runCommand(1, new AdminCommand.SplitPartitions(0));
      cluster.eraseKey("card", CARD, true);

      cluster.test.timeline.runUntil(
          () -> cluster.getErasures().progress().batchId() > firstId, 120 * Timeline.SECOND);

      assertThat(cluster.test.cluster.getNewestMetadata().getPartitionCount())
          .isEqualTo(2 * ErasureFixture.PARTITION_COUNT);
      cluster.waitUntilComplete();
      cluster.assertPaymentCounts(0, 5);
    }
  }

  @Test
  void segmentWhosePublicationFailedAfterItsRenameLosesTheKey() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, null, null)) {
      MemoryFileStore files = cluster.test.cluster.getMachines().getLast().getDisk().getFiles();
      files.setFailsAfterPublishing(true);
      cluster.writePayments(10);
      files.setFailsAfterPublishing(false);

      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();

      assertThat(cluster.findCopies(CARD)).isEmpty();
      cluster.assertPaymentCounts(0, 10);
    }
  }

  @Test
  void earlierEventThatArrivesLaterCountsOnlyForOtherEntities() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(1, 0, storage, null)) {
      Map<String, Object> lateEvent = new HashMap<>(cluster.writePayments(1).getLast());
      lateEvent.put("event_id", "late");
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      cluster.test.writeEvents(cluster.client, "payments", List.of(lateEvent));
      assertThat(cluster.readFeature("cards", CARD, "total")).isEqualTo(0L);
      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(30L);
      assertThat(cluster.readFeature("merchants", "7", "cards")).isEqualTo(2L);
      assertThat(cluster.findCopies(CARD)).isEmpty();

      cluster.eraseKey("merchant", "007", true);
      cluster.waitUntilComplete();
      assertThat(cluster.readFeature("merchants", "7", "total")).isEqualTo(0L);
      assertThat(cluster.readFeature("cards", OTHER_CARD, "total")).isEqualTo(10L);
    }
  }

  @Test
  void otherEntitiesShowOneSurrogateBeforeTheBatch() {
    try (ErasureFixture cluster = new ErasureFixture(1, 0, storage, null)) {
      cluster.postponeBatches();
      Map<String, Object> lateEvent = new HashMap<>(cluster.writePayments(1).getLast());
      lateEvent.put("event_id", "late");
      cluster.eraseKey("card", CARD, false);
      Object surrogate = cluster.readFeature("merchants", "7", "last_card");
      assertThat(surrogate).asString().startsWith("erased-");
      cluster.test.writeEvents(cluster.client, "payments", List.of(lateEvent));
      assertThat(cluster.readFeature("merchants", "7", "cards")).isEqualTo(2L);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.readFeature("merchants", "7", "last_card")).isEqualTo(surrogate);
      assertThat(cluster.readFeature("merchants", "7", "cards")).isEqualTo(2L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyAcrossTwoChunksOfAnUndecodableValueIsMasked(boolean isOneSegment) throws IOException {
    long sealBytes = isOneSegment ? 1 << 30 : 1000;
    ObjectStorage localHistory = new ObjectStorage(storage.store(), 172_800_000, false);
    try (ErasureFixture cluster =
        new ErasureFixture(1, 3, 0, 3_600_000, sealBytes, localHistory, null, _ -> {})) {
      String padding = " ".repeat(RejectedFormat.CHUNK_BYTES - "4111-forgotten".length());
      cluster.writeInvalidRecords(padding + CARD + " tail", padding + "4111-unrelated-text");
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(" ".repeat(1000) + "*")).isNotEmpty();
      assertThat(cluster.findCopies("4111-forgotten")).isEmpty();
      assertThat(cluster.findCopies("-card tail")).isEmpty();
      if (isOneSegment) {
        assertThat(cluster.findCopies("***** tail")).isNotEmpty();
        assertThat(cluster.findCopies("4111-unrelated")).isNotEmpty();
      }
    }
  }

  @Test
  void selectedLongKeyIsMaskedBeforeTheBatch() {
    try (ErasureFixture cluster = new ErasureFixture(1, 0, storage, null)) {
      cluster.test.applyPipeline(
          1,
          """
          views:
            shops:
              version: 1
              entity: card
              features:
                selected: {stream: payments, function: last, value: "coalesce(merchant, 0)"}
                computed: {stream: payments, function: last, value: "if(merchant > 0, amount - 3, 0)"}
          """);
      cluster.test.waitUntilReady("shops", 1);
      cluster.postponeBatches();
      cluster.writePayments(1);
      cluster.eraseKey("merchant", "7", false);
      assertThat(cluster.readFeature("shops", CARD, "selected"))
          .isEqualTo(cluster.getErasures().entries().getLast().surrogate());
      assertThat(cluster.readFeature("shops", CARD, "computed")).isEqualTo(7L);
    }
  }

  @Test
  void otherSpellingOfALongKeyIsRefusedUntilThatKeyIsErased() {
    try (ErasureFixture cluster = new ErasureFixture(1, 0, storage, null)) {
      cluster.test.applyPipeline(
          1,
          """
          streams:
            visits: {retention: 35d, fields: {shop: string}, keys: {merchant: shop}}
          """);
      AdminResult result =
          cluster.test.runCommand(1, new AdminCommand.Erase("merchant", "007", false, 1, 1));
      assertThat(result.status()).isEqualTo(AdminResult.Status.BAD_REQUEST);
      assertThat(result.message()).contains("ambiguous").doesNotContain("007");
      cluster.eraseKey("merchant", "7", false);
      cluster.eraseKey("merchant", "007", false);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningNodeThatIsDrainedKeepsNoKey(boolean isIndexNode) throws IOException {
    try (ErasureFixture cluster =
        new ErasureFixture(0, isIndexNode ? 3 : 4, isIndexNode ? 3 : 0, 3_600_000, storage, null)) {
      cluster.writePayments(20);
      cluster.postponeBatches();
      cluster.writePayments(5);
      int nodeId =
          cluster.findCopies(CARD).stream()
              .filter(name -> name.startsWith(isIndexNode ? "index/" : "WAL"))
              .mapToInt(name -> Integer.parseInt(name.replaceAll(".* ", "")))
              .max()
              .orElseThrow();
      cluster.eraseKey("card", CARD, false);
      cluster.test.runCommand(1, new AdminCommand.Drain(nodeId));
      assertThat(
              cluster.test.timeline.runUntil(
                  () ->
                      cluster.test.cluster.getNewestMetadata().findNode(nodeId).state()
                          == NodeState.REMOVED,
                  200 * Timeline.SECOND,
                  10 * Timeline.MILLISECOND))
          .isTrue();
      assertThat(cluster.findCopies(CARD)).noneMatch(name -> name.endsWith("node " + nodeId));
      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void completionWaitsForReturnedNodeWhoseReplicasHaveMoved() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 5, 0, 10_000, storage, null)) {
      cluster.writePayments(5);
      int nodeId = cluster.test.cluster.getNewestMetadata().getPlacement(0).hosts().getLast();
      assertThat(cluster.findCopies(CARD)).contains("WAL of node " + nodeId);
      SimulatedMachine machine = cluster.test.cluster.getMachines().get(nodeId - 1);
      machine.killProcess();
      assertThat(
              cluster.test.timeline.runUntil(
                  () ->
                      cluster.test.cluster.getNewestMetadata().partitions().stream()
                          .noneMatch(placement -> placement.hosts().contains(nodeId)),
                  200 * Timeline.SECOND,
                  Timeline.SECOND))
          .isTrue();
      cluster.eraseKey("card", CARD, true);
      cluster.runSeconds(60);
      machine.startProcess();
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"partitions/0/bases.damaged-1/1-1.base", "wal.damaged-1/1.wal"})
  void batchDeletesADamagedDirectory(String fileName) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      FileStore files = cluster.test.cluster.getMachines().getLast().getDisk().getFiles();
      try (FileStore.Writer writer = files.createFile(fileName)) {
        writer.write(CARD.getBytes(UTF_8), 0, CARD.length());
        writer.publish();
      }
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void batchSearchesAnUndecodableRecordThatWasStillInTheLog() throws IOException {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, new ObjectStorage(storage.store(), 172_800_000, false), null)) {
      cluster.writeInvalidRecords(CARD);
      assertThat(cluster.findCopies(CARD))
          .contains("WAL of node 1")
          .noneMatch(name -> name.endsWith(".segment of node 1"));
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void sealMasksTheKeyFieldOfALaterInvalidRecordAndSearchesNothing() throws IOException {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, new ObjectStorage(storage.store(), 172_800_000, false), null)) {
      cluster.eraseKey("card", CARD, false);
      cluster.eraseKey("card", ErasureFixture.OTHER_CARD, true);
      cluster.waitUntilComplete();
      cluster.writeInvalidRecords("{\"card\":\"" + CARD + "\"}", ErasureFixture.OTHER_CARD);
      cluster.runSeconds(60);
      assertThat(cluster.findCopies(CARD)).noneMatch(name -> name.contains(".segment"));
      assertThat(cluster.findCopies(ErasureFixture.OTHER_CARD))
          .anyMatch(name -> name.contains(".segment"));
    }
  }

  @Test
  void completionWaitsForNodeThatIsDown() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(3, 0, storage, null)) {
      cluster.writePayments(30);
      SimulatedMachine machine = cluster.test.cluster.getMachines().getLast();
      machine.killProcess();
      cluster.runSeconds(5);
      cluster.eraseKey("card", CARD, true);
      cluster.runSeconds(100);
      cluster.assertPaymentCounts(0, 30);
      assertThat(cluster.isComplete()).isFalse();
      machine.startProcess();
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void restoreOfEarlierBackupAppliesTheErasure() throws IOException {
    SlowStore store = new SlowStore(storage.store(), () -> {});
    String id;
    try (ErasureFixture original = new ErasureFixture(1, 0, storage, null)) {
      original.writePayments(30);
      id = store.tryBackup(original.test.cluster, List.of(), 8);
      original.eraseKey("card", CARD, true);
      StoredErasures.writeErasure(store, original.getErasures().entries().getFirst());
      original.waitUntilComplete();
    }
    try (ErasureFixture copy =
        new ErasureFixture(
            2,
            3,
            0,
            3_600_000,
            1000,
            storage,
            store.openRepository().readRestorePoint(id),
            // The batch waits for its rewrites, so the first reads precede the rebuild.
            process -> process.setWorkersStalled(WorkClass.MAINTENANCE, true))) {
      copy.assertPaymentCounts(0, 30);
      assertThat(copy.readFeature("merchants", "7", "last_card")).asString().startsWith("erased-");
      assertThat(copy.getErasures().progress().rebuiltId()).as("the rows have the key").isZero();
      assertThat(copy.getErasures().entries())
          .as("a segment that the original has rewritten since may have any earlier id")
          .allMatch(erasure -> erasure.id() > erasure.timeMillis());
      copy.test
          .cluster
          .getMachines()
          .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.MAINTENANCE, false));
      copy.waitUntilComplete();
      copy.assertPaymentCounts(0, 30);
      assertThat(copy.findCopies(CARD))
          .as("only the backup has the key")
          .noneMatch(name -> name.contains("node"));
    }
  }

  @Test
  void resendWithLaterEventTimeStaysErased() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      Map<String, Object> event = new HashMap<>(cluster.writePayments(1).getLast());
      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      event.put("event_time", cluster.test.timeline.getWallMillis());
      cluster.test.writeEvents(cluster.client, "payments", List.of(event));
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void invalidKafkaRecordIsStoredAfterErasureAndMaskedByTheNext() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.writePayments(1);
      // The invalid record has this value at the index of the field `merchant`.
      cluster.eraseKey("merchant", "0", false);
      RoutingCore core = cluster.client.getCore();
      List<EncodedEvent> events =
          new RejectedRecordEncoder(
                  core.getEncoder(), core.getRoutingTable().catalog().findStream("payments"), 0)
              .encodeRecords(
                  List.of(new RejectedRecord(1, "client", "reason", CARD.getBytes(UTF_8))),
                  cluster.test.timeline.getWallMillis());
      List<WriteResult> results = new ArrayList<>();
      cluster.client.runOnLoop(() -> core.write(events, WriteOptions.DEFAULT, results::addAll));
      cluster.runSeconds(2);
      assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.ACCEPTED);

      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @Test
  void scansOfOneCommandReadEachEventOnceDespiteAnErasure() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      // This batch makes the next one wait for a day.
      cluster.eraseKey("card", "unknown", false);
      cluster.waitUntilComplete();
      cluster.writePayments(3);
      long erasureId =
          scanRows(cluster, ScanQuery.Kind.LAST_ERASURE, 0, ScanQuery.LATEST_ERASURE)
              .getFirst()
              .time();
      assertThat(scanRows(cluster, ScanQuery.Kind.FIRST_KEY_EVENTS, 1, erasureId)).hasSize(6);
      cluster.eraseKey("card", CARD, false);
      assertThat(scanRows(cluster, ScanQuery.Kind.FIRST_KEY_EVENTS, 2, erasureId)).isEmpty();
      assertThat(scanRows(cluster, ScanQuery.Kind.FIRST_KEY_EVENTS, 2, ScanQuery.LATEST_ERASURE))
          .hasSize(3);

      cluster.eraseKey("card", "unknown", true);
      cluster.waitUntilComplete();
      assertThatThrownBy(() -> scanRows(cluster, ScanQuery.Kind.FIRST_KEY_EVENTS, 2, erasureId))
          .hasMessageContaining("a batch of erasures started during the command");
    }
  }

  @Test
  void openScanReturnsNoPageOnceABatchHasStarted() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      cluster.writePayments(1);
      byte[] query =
          new ScanQuery(
                  ScanQuery.Kind.FIRST_KEY_EVENTS,
                  1,
                  List.of(),
                  new EventSelection(1, 0, Long.MAX_VALUE),
                  List.of())
              .encode();
      Request.Scan scan =
          new Request.Scan(
              1,
              0,
              ErasureFixture.PARTITION_COUNT,
              1,
              0,
              cluster.test.getHistoryId(),
              query,
              new byte[0]);
      // The first poll requests a proof, and the second pins the snapshot.
      for (int poll = 0; poll < 2; poll++) {
        assertThat(cluster.test.sendRequest(1, scan)).isInstanceOf(Response.Failure.class);
        cluster.test.timeline.runFor(200 * Timeline.MILLISECOND);
      }
      cluster.eraseKey("card", CARD, true);
      cluster.test.waitUntil(() -> cluster.getErasures().progress().rewrittenId() > 0);
      assertThat(cluster.test.sendRequest(1, scan))
          .asString()
          .contains("a batch of erasures has started");
    }
  }

  @Test
  void eventThatOnlyItsFirstKeyErasesIsReadFromTheNext() {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, storage, null)) {
      Map<String, Object> event = new HashMap<>(cluster.writePayments(1).getLast());
      // This batch makes the next one wait for a day.
      cluster.eraseKey("card", CARD, false);
      cluster.waitUntilComplete();
      event.put("event_id", "future");
      event.put("event_time", cluster.test.timeline.getWallMillis() + 60_000);
      Map<String, Object> cardRecord = new HashMap<>(event);
      cardRecord.remove("merchant");
      cluster.test.writeEvents(cluster.client, "payments", List.of(cardRecord));
      cluster.eraseKey("card", CARD, false);
      cluster.test.writeEvents(cluster.client, "payments", List.of(event));

      assertThat(scanRows(cluster, ScanQuery.Kind.FIRST_KEY_EVENTS, 1, ScanQuery.LATEST_ERASURE))
          .as("the other card's event")
          .hasSize(1);
      assertThat(scanRows(cluster, ScanQuery.Kind.FIRST_KEY_EVENTS, 2, ScanQuery.LATEST_ERASURE))
          .hasSize(2);
    }
  }

  private static List<ScanRow> scanRows(
      ErasureFixture cluster, ScanQuery.Kind kind, int entityId, long erasureId) {
    byte[] query =
        new ScanQuery(
                kind, entityId, List.of(), new EventSelection(1, 0, Long.MAX_VALUE), List.of())
            .withErasureId(erasureId)
            .encode();
    List<ScanRow> rows = new ArrayList<>();
    for (int partition = 0; partition < ErasureFixture.PARTITION_COUNT; partition++) {
      PartitionKeys keys = new PartitionKeys(partition, ErasureFixture.PARTITION_COUNT);
      CompletableFuture<Response> page = new CompletableFuture<>();
      cluster.client.runOnLoop(
          () -> cluster.client.getCore().openScan(keys, query, new byte[0]).fetchPage(page));
      cluster.test.waitUntil(page::isDone);
      assertThat(page.join()).isInstanceOf(Response.ScanPage.class);
      rows.addAll(ScanRow.decodeRows(((Response.ScanPage) page.join()).rows()));
    }
    return rows;
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("erasureSeeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void batchSurvivesRestartsAndStoreFaults(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    ObjectStorage seededStorage =
        new ObjectStorage(storage.store(), seed % 2 == 0 ? 1000 : 172_800_000, false);
    try (ErasureFixture cluster =
        new ErasureFixture(seed, seed % 4 == 3 ? 2 : 0, seededStorage, null)) {
      cluster.writePayments(40);
      cluster.runSeconds(random.nextInt(20));
      cluster.eraseKey("card", CARD, true);
      int laterCount = random.nextInt(3) == 0 ? 15 : 0;
      cluster.writePayments(laterCount);
      cluster.test.cluster.getStore().setErrorProbability(0.05);
      for (int fault = 0; fault < 8 && !cluster.isComplete(); fault++) {
        SimulatedMachine machine = cluster.test.cluster.pickMachine();
        machine.killProcess();
        cluster.runSeconds(random.nextInt(5));
        machine.startProcess();
        cluster.runSeconds(random.nextInt(8));
      }
      cluster.test.cluster.getStore().setErrorProbability(0);
      cluster.waitUntilComplete();
      assertThat(cluster.findCopies(CARD)).matches(copies -> copies.isEmpty() == (laterCount == 0));
      cluster.runSeconds(5);
      cluster.assertPaymentCounts(laterCount, 40 + laterCount);
    }
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.operations.backup.StoredLog;
import io.freshpipe.core.storage.history.SegmentInspector;
import io.freshpipe.core.storage.history.StubInspector;
import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Old history moves to the object store, whose faults cost only background work. */
class ObjectStoreTest {
  private StoreFixture fixture;

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void outageDelaysOnlyReplaysAndOldDuplicates() {
    startCluster(true);
    Map<String, Object> oldEvent = fixture.writeEvents(60).getFirst();
    fixture.runSeconds(400);
    assertThat(countEvictedOffsets(1)).isEqualTo(60);
    fixture.store.setErrorProbability(1);
    fixture.applyVersion(2);
    fixture.runSeconds(600);

    fixture.getMachine(3).killProcess();
    fixture.getMachine(3).replaceDisk(new SimulatedDisk());
    fixture.getMachine(3).startProcess();
    fixture.waitUntilHealthy();
    assertThat(countEvictedOffsets(3)).isEqualTo(60);
    fixture.writeEvents(10);
    fixture.assertTotals(1, 70);

    // The filters on the disk show that this late event is new.
    Map<String, Object> lateEvent = new HashMap<>(oldEvent);
    lateEvent.putAll(Map.of("event_id", "late", "card", "other"));
    assertThat(fixture.test.writeEvents(fixture.client, "payments", List.of(lateEvent)))
        .allMatch(WriteResult::isAcknowledged);
    List<WriteResult> results =
        fixture.test.startWrite(
            fixture.client,
            "payments",
            List.of(oldEvent, fixture.createEvent(findOtherCard())),
            WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(3)));
    fixture.runSeconds(4);
    assertThat(results).extracting(WriteResult::isAcknowledged).containsExactly(false, true);

    fixture.store.setErrorProbability(0);
    assertThat(fixture.test.writeEvents(fixture.client, "payments", List.of(oldEvent)))
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.DUPLICATE);
    fixture.test.waitUntilReady("totals", 2);
    fixture.assertTotals(2, 70);
  }

  @Test
  void lookupWaitsForTheStoreOnWorkersOfItsOwn() {
    startCluster(false);
    Map<String, Object> oldEvent = fixture.writeEvents(30).getFirst();
    fixture.runSeconds(200);
    fixture
        .test
        .cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.STORE_REQUEST, true));

    List<WriteResult> results =
        fixture.test.startWrite(fixture.test.connectClient(), "payments", List.of(oldEvent));
    fixture.writeEvents(10);

    assertThat(results).isEmpty();
  }

  @Test
  void restartNeedsNoStore() {
    startCluster(true);
    fixture.writeEvents(30);
    // The recent ids have expired, but no base has the events yet.
    fixture.runSeconds(140);
    assertRestartsWithoutStore(30);
  }

  @Test
  void recentIdsLoadWithoutTheStore() {
    startCluster(true);
    // So many updates are merged into bases at once.
    fixture.writeEvents(600);
    assertRestartsWithoutStore(600);
  }

  private void assertRestartsWithoutStore(long expectedCount) {
    fixture.store.setErrorProbability(1);
    fixture.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    fixture.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    fixture.waitUntilHealthy();
    fixture.assertTotals(1, expectedCount);
    assertThat(
            fixture
                .findLeader()
                .getNode()
                .collectMetrics()
                .partitions()
                .getFirst()
                .objects()
                .storedBytes())
        .isEqualTo(
            fixture.test.cluster.getObserver().getManifest(0).objects().stream()
                .mapToLong(StoredObject::sizeBytes)
                .sum());
  }

  @Test
  void corruptUploadIsNeverCommitted() {
    startCluster(false);
    fixture.store.setCorruptionProbability(1);
    fixture.writeEvents(60);
    assertThat(fixture.test.cluster.getObserver().getManifest(0).objects()).isEmpty();

    fixture.store.setCorruptionProbability(0);
    assertEvictedAndReplayable(60, 60);
  }

  @Test
  void objectThatIsCorruptedBeforeEvictionIsReplaced() {
    startCluster(true);
    fixture.writeEvents(60);
    fixture.runSeconds(60);
    fixture.store.listSegmentKeys().forEach(key -> fixture.store.objects.files.corruptByte(key, 3));

    assertEvictedAndReplayable(400, 60);
  }

  @Test
  void corruptObjectIsNotEvictedWhileItsRepairFails() {
    startCluster(true);
    fixture.writeEvents(60);
    fixture.runSeconds(60);
    fixture.store.setCorruptionProbability(1);
    fixture.store.listSegmentKeys().forEach(key -> fixture.store.objects.files.corruptByte(key, 3));
    fixture.runSeconds(400);
    assertThat(Stream.of(1, 2, 3).map(this::countEvictedOffsets)).containsOnly(0L);

    fixture.store.setCorruptionProbability(0);
    assertEvictedAndReplayable(100, 60);
  }

  @Test
  void emptiedStoreIsRefilledOnlyOnceItHasItsIdentity() throws IOException {
    startCluster(true);
    fixture.writeEvents(60);
    fixture.runSeconds(3);
    List<String> keys = fixture.store.listSegmentKeys();
    String identityKey = fixture.store.listObjects("identity").getFirst().name();
    fixture.store.objects.files.deletePath("");
    fixture.runSeconds(10);
    fixture.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    fixture.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    fixture.runSeconds(20);

    assertThat(fixture.store.objects.files.listAllFiles()).isEmpty();
    assertThat(fixture.findLeader().getNode().collectMetrics().report().health().storeProblem())
        .contains(identityKey);
    ObjectStore nodeStore = fixture.findLeader().getNode().findObjectStore();
    assertThatThrownBy(() -> nodeStore.listObjects("erasures")).hasMessageContaining(identityKey);
    assertThatThrownBy(() -> nodeStore.readObject(keys.getFirst()))
        .hasMessageContaining(identityKey);

    fixture.store.writeObject(identityKey, new byte[0]);
    fixture.runSeconds(10);

    RestorePoint point =
        new SlowStore(fixture.store, () -> {}).openRepository().readRestorePoint("latest");
    assertThat(point.logs()).extracting(StoredLog::getLastOffset).containsOnly(60L);
    assertThat(fixture.store.listSegmentKeys()).as("the keys that backups name").containsAll(keys);
    assertThat(fixture.store.hasOnlyCommittedSegments()).isTrue();
  }

  @Test
  void droppedStreamLeavesTheStore() {
    startCluster(false);
    fixture.writeEvents(200);
    fixture.runSeconds(60);
    assertThat(countEvictedOffsets(1)).isEqualTo(200);
    List<String> keys = fixture.store.listSegmentKeys();

    fixture.test.runCommand(1, new AdminCommand.DropView("totals"));
    assertThat(fixture.test.runCommand(1, new AdminCommand.DropStream("payments")).status())
        .isEqualTo(AdminResult.Status.OK);
    fixture.runSeconds(200);

    assertThat(fixture.store.listSegmentKeys()).doesNotContainAnyElementsOf(keys);
    assertThat(fixture.store.hasOnlyCommittedSegments()).isTrue();
    for (SimulatedMachine machine : fixture.test.cluster.getMachines()) {
      assertThat(machine.getProcess().getNode().collectMetrics().partitions())
          .allMatch(partition -> partition.historyRecordCount() == 0);
    }
  }

  @Test
  void droppedStreamLeavesTheObjectsOfAnEarlierLeader() {
    fixture =
        new StoreFixture(1, 3, new ObjectStorage(new MemoryObjectStore(), 900_000, true), null);
    fixture.writeEvents(200);
    fixture.runSeconds(40);
    fixture.test.runCommand(1, new AdminCommand.DropView("totals"));
    fixture.test.runCommand(1, new AdminCommand.DropStream("payments"));
    // The followers rewrite their segments while the leader cannot.
    SimulatedProcess leader = fixture.findLeader();
    leader.setWorkersStalled(WorkClass.MAINTENANCE, true);
    fixture.runSeconds(220);
    fixture.getMachine(leader.getNodeId()).killProcess();
    fixture.runSeconds(60);

    for (StoredObject object : fixture.test.cluster.getObserver().getManifest(0).objects()) {
      assertThat(readStrings(object.formatKey(0))).doesNotContain(StoreFixture.CARDS.getFirst());
    }
  }

  private Collection<String> readStrings(String key) {
    try {
      return SegmentInspector.collectStrings(fixture.store.objects.readObject(key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void lostObjectIsReplacedOnceNothingNeedsItsEvents() {
    startCluster(false);
    fixture.writeEvents(200);
    fixture.runSeconds(60);
    fixture.store.objects.deleteObject(fixture.store.listSegmentKeys().getFirst());
    fixture.runSeconds(5);
    SlowStore store = new SlowStore(fixture.store, () -> {});
    assertThat(store.tryBackup(fixture.test.cluster, List.of(), 2)).isNull();
    assertThat(fixture.findLeader().getNode().collectMetrics().report().health().storeProblem())
        .contains("segments/0/", "erasures");

    fixture.test.runCommand(1, new AdminCommand.DropView("totals"));
    fixture.test.runCommand(1, new AdminCommand.DropStream("payments"));
    fixture.runSeconds(200);
    assertThat(store.tryBackup(fixture.test.cluster, List.of(), 2)).isNotNull();
  }

  @Test
  void acceptedLossUnblocksBackupsErasuresAndSplits() throws IOException {
    startCluster(false);
    List<Map<String, Object>> events = fixture.writeEvents(200);
    SlowStore store = new SlowStore(fixture.store, () -> {});
    fixture.runSeconds(400);
    String earlierId = store.tryBackup(fixture.test.cluster, List.of(), 8);
    String key = fixture.store.listSegmentKeys().getFirst();
    fixture.store.objects.deleteObject(key);
    fixture.test.runCommand(1, new AdminCommand.Erase("card", "unknown", true, 1, 2));
    fixture.test.runCommand(1, new AdminCommand.SplitPartitions(4));
    fixture.runSeconds(60);
    assertThat(store.tryBackup(fixture.test.cluster, List.of(), 2)).isNull();

    ClusterHistory history = fixture.test.cluster.getNewestMetadata().history();
    assertThat(AcceptedLosses.isUnknownSegment(store, history, 2, key)).isFalse();
    assertThat(AcceptedLosses.isUnknownSegment(store, history, 2, key + "0")).isTrue();
    assertThat(AcceptedLosses.isUnknownSegment(store, history, 2, key.replace("/0/", "/9/")))
        .isTrue();
    fixture.test.runCommand(1, new AdminCommand.Erase(AcceptedLosses.ENTITY, key, true, 1, 3));
    fixture.runSeconds(300);
    ClusterMetadata metadata = fixture.test.cluster.getNewestMetadata();
    Erasures erasures = metadata.catalog().getErasures();
    assertThat(erasures.progress().purgedId()).isEqualTo(erasures.lastId());
    assertThat(metadata.getPartitionCount()).isEqualTo(4);
    assertThat(store.tryBackup(fixture.test.cluster, List.of(), 8)).isNotNull();
    assertThat(store.openRepository().listBackups())
        .filteredOn(backup -> backup.state() == BackupRepository.State.DAMAGED)
        .extracting(BackupRepository.Summary::id)
        .containsExactly(earlierId);

    // The rows agree with history, so a resend counts each lost event once.
    assertThat(fixture.readTotal(1, StoreFixture.CARDS.getFirst())).isLessThan(200);
    assertThat(fixture.test.writeEvents(fixture.client, "payments", events))
        .allMatch(WriteResult::isAcknowledged);
    fixture.assertTotals(1, 200);
    fixture.assertReplayedTotals(2, 200);
  }

  @Test
  void acceptedLossKeepsTheEventsThatAFollowerStillHas() {
    startCluster(false);
    SimulatedProcess follower =
        fixture.getMachine(fixture.findLeader().getNodeId() % 3 + 1).getProcess();
    // The follower evicts nothing before the loss, and cannot verify the object afterwards.
    follower.setWorkersStalled(WorkClass.STORE_TRANSFER, true);
    fixture.writeEvents(200);
    fixture.runSeconds(400);
    List<String> keys =
        fixture.store.listSegmentKeys().stream()
            .filter(key -> key.startsWith("segments/0/"))
            .toList();
    keys.forEach(fixture.store.objects::deleteObject);
    follower.setWorkersStalled(WorkClass.STORE_TRANSFER, false);
    fixture.runSeconds(60);

    for (String key : keys) {
      fixture.test.runCommand(1, new AdminCommand.Erase(AcceptedLosses.ENTITY, key, true, 1, 3));
    }
    fixture.runSeconds(300);

    Erasures erasures = fixture.test.cluster.getNewestMetadata().catalog().getErasures();
    assertThat(erasures.progress().purgedId()).isEqualTo(erasures.lastId());
    assertThat(fixture.test.cluster.getMachines())
        .flatMap(machine -> machine.getProcess().getNode().collectMetrics().partitions())
        .allSatisfy(partition -> assertThat(partition.historyRecordCount()).isEqualTo(200));
    fixture.assertTotals(1, 200);
    fixture.assertReplayedTotals(2, 200);
  }

  @Test
  void diskFromBeforeAnAcceptedLossAgreesWithTheOtherReplicas() {
    // The replica folds its own history instead of copying a peer's rows.
    fixture = new StoreFixture(1, 3, StoreFixture.createStorage(false), null, 1_000_000);
    SimulatedMachine follower = fixture.getMachine(fixture.findLeader().getNodeId() % 3 + 1);
    // The copy is from before the follower's evictions.
    follower.getProcess().setWorkersStalled(WorkClass.STORE_TRANSFER, true);
    fixture.writeEvents(200);
    fixture.runSeconds(40);
    SimulatedDisk oldDisk = follower.getDisk().copy();
    follower.getProcess().setWorkersStalled(WorkClass.STORE_TRANSFER, false);
    fixture.runSeconds(400);
    List<String> keys = fixture.store.listSegmentKeys();
    keys.forEach(fixture.store.objects::deleteObject);
    for (String key : keys) {
      fixture.test.runCommand(1, new AdminCommand.Erase(AcceptedLosses.ENTITY, key, true, 1, 3));
    }
    fixture.runSeconds(400);
    Erasures erasures = fixture.test.cluster.getNewestMetadata().catalog().getErasures();
    assertThat(erasures.progress().purgedId()).isEqualTo(erasures.lastId());
    fixture.assertTotals(1, 0);

    follower.killProcess();
    follower.replaceDisk(oldDisk);
    follower.startProcess();
    SimulatedProcess process = follower.getProcess();
    process.setWorkersStalled(WorkClass.STORE_TRANSFER, true);
    fixture.runSeconds(20);
    fixture.applyVersion(2);
    fixture.runSeconds(20);
    process.setWorkersStalled(WorkClass.STORE_TRANSFER, false);
    fixture.runSeconds(30);

    byte[] key = StoreFixture.CARDS.getFirst().getBytes(StandardCharsets.UTF_8);
    List<Response> responses = new ArrayList<>();
    for (int version : List.of(1, 2)) {
      Request read = new Request.Read(1, 0, "totals", version, key, 0, false, 0);
      process.runOnLoop(() -> process.getNode().onClientRequest(read, responses::add));
    }
    fixture.runSeconds(1);
    assertThat(responses).map(ObjectStoreTest::readTotal).containsExactly(0L, 0L);
    assertThat(process.getNode().collectMetrics().partitions())
        .allMatch(partition -> partition.historyRecordCount() == 0);
  }

  private static long readTotal(Response response) {
    Value value = new Value();
    value.readTagged(new ByteReader(((Response.Context) response).features()));
    return value.getLong();
  }

  @Test
  void leaderWithoutTheStoreReportsThatAndCompletesNoErasure() {
    fixture =
        new StoreFixture(1, 3, new ObjectStorage(new MemoryObjectStore(), 900_000, true), null);
    fixture.writeEvents(60);
    for (SimulatedMachine machine : fixture.test.cluster.getMachines()) {
      machine.killProcess();
      machine.removeObjectStore();
      machine.startProcess();
    }
    fixture.waitUntilHealthy();
    fixture.test.runCommand(
        1, new AdminCommand.Erase("card", StoreFixture.CARDS.getFirst(), true, 1, 2));
    fixture.test.waitUntil(
        () ->
            fixture.test.cluster.getNewestMetadata().catalog().getErasureProgress().rebuiltId()
                > 0);
    fixture.runSeconds(30);

    ErasureProgress progress =
        fixture.test.cluster.getNewestMetadata().catalog().getErasureProgress();
    assertThat(progress.purgedId()).isLessThan(progress.rebuiltId());
    assertThat(fixture.findLeader().getNode().collectMetrics().report().health().storeProblem())
        .contains("no object_store");
  }

  @Test
  void erasureCompletesOnceACorruptObjectIsPutBack() throws IOException {
    startCluster(false);
    fixture.writeEvents(60);
    fixture.runSeconds(250);
    String key = fixture.store.listSegmentKeys().getFirst();
    byte[] contents = fixture.store.readObject(key);
    fixture.store.objects.files.corruptByte(key, 3);
    fixture.applyVersion(2);
    fixture.runSeconds(10);
    fixture.store.objects.writeObject(key, contents);

    fixture.test.runCommand(1, new AdminCommand.Erase("card", "other", true, 1, 2));
    fixture.runSeconds(120);
    Erasures erasures = fixture.test.cluster.getNewestMetadata().catalog().getErasures();
    assertThat(erasures.progress().purgedId()).isEqualTo(erasures.lastId()).isPositive();
  }

  @Test
  void nodeThatMissedEvictedEventsRestartsWithoutTheStore() {
    // The missed events are too few to be worth a base otherwise.
    fixture = new StoreFixture(1, 3, StoreFixture.createStorage(true), null, 250_000);
    fixture.writeEvents(600);
    fixture.getMachine(3).killProcess();
    fixture.writeEvents(600);
    fixture.runSeconds(140);
    assertThat(countEvictedOffsets(1)).isGreaterThan(700);

    fixture.store.setErrorProbability(1);
    fixture.getMachine(3).startProcess();
    fixture.waitUntilHealthy();
    fixture.assertTotals(1, 1200);
  }

  @Test
  void uploadThatOutlastsItsTermIsNotCommitted() {
    startCluster(false);
    SimulatedProcess first = fixture.findLeader();
    fixture.writeEvents(1);
    assertThat(
            fixture.test.timeline.runUntil(
                () -> !fixture.store.objects.listObjects("segments/0").isEmpty(),
                60 * SECOND,
                50_000))
        .isTrue();
    String key = fixture.store.objects.listObjects("segments/0").getFirst().name();
    fixture.test.timeline.runUntil(() -> fixture.store.hasBeenRead(key), SECOND, 10_000);
    first.setWorkersStalled(WorkClass.STORE_TRANSFER, true);
    fixture.test.cutLinks(List.of(first.getNodeId()), List.of(1, 2, 3));
    fixture.test.waitUntil(() -> !fixture.store.listSegmentKeys().contains(key));
    fixture.test.restoreLinks();
    fixture.runSeconds(1);
    assertThat(
            fixture.test.timeline.runUntil(() -> first.equals(fixture.findLeader()), 120 * SECOND))
        .isTrue();

    first.setWorkersStalled(WorkClass.STORE_TRANSFER, false);
    fixture.test.timeline.runFor(50 * MILLISECOND);

    assertThat(fixture.test.cluster.getObserver().getManifest(0).objects())
        .noneMatch(object -> object.formatKey(0).equals(key));
  }

  private void startCluster(boolean keepsRestartInput) {
    fixture = new StoreFixture(1, 3, StoreFixture.createStorage(keepsRestartInput), null);
  }

  private void assertEvictedAndReplayable(long secondCount, long expectedCount) {
    fixture.runSeconds(secondCount);
    assertThat(Stream.of(1, 2, 3).map(this::countEvictedOffsets)).containsOnly(expectedCount);
    assertThat(fixture.store.hasOnlyCommittedSegments()).isTrue();
    fixture.assertReplayedTotals(2, expectedCount);
  }

  private long countEvictedOffsets(int nodeId) {
    return StubInspector.countEvictedOffsets(fixture.getMachine(nodeId).getDisk().getFiles(), 0);
  }

  private static String findOtherCard() {
    return IntStream.range(0, 100)
        .mapToObj(index -> "other-" + index)
        .filter(key -> Partitioner.computePartition(1, key.getBytes(UTF_8), 2) == 0)
        .findFirst()
        .orElseThrow();
  }
}

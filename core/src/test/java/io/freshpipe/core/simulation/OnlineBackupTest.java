package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.StoredInvalidRecords;
import io.freshpipe.core.operations.backup.StoredLog;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a running cluster, restored onto other nodes that share the original's store. */
class OnlineBackupTest {
  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  private final BackupRepository repository = store.openRepository();
  private final StoreFixture original = new StoreFixture(1, 3, storage, null);
  private final List<StoreFixture> clusters = new ArrayList<>(List.of(original));

  @AfterEach
  void closeClusters() {
    clusters.forEach(StoreFixture::close);
  }

  @Test
  void backupOutlivesTheObjectsThatTheOriginalReplaces() throws IOException {
    List<Map<String, Object>> events = original.writeEvents(150);
    TopicState topic = createTopic(7);
    String id = store.tryBackup(original.test.cluster, List.of(topic), 8);
    replaceObjects(original);

    StoreFixture copy = restoreCluster(id, 5);

    copy.assertTotals(1, 150);
    assertThat(copy.test.writeEvents(copy.client, "payments", events))
        .extracting(WriteResult::status)
        .containsOnly(WriteStatus.DUPLICATE);
    assertThat(
            copy.test.cluster.getNewestMetadata().history().isValid(original.test.getHistoryId()))
        .isFalse();
    assertThat(loadTopic(copy, topic.key())).isEqualTo(topic);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreHasTheInvalidRecordsOfEarlierReleases(boolean isLatest) throws IOException {
    original.writeEvents(1);
    long timeMillis = original.test.timeline.getWallMillis();
    RejectedEntry entry =
        new RejectedEntry(
            3, timeMillis, new RejectedRecord(1, "client", "invalid JSON", new byte[] {1}));
    RejectedStore records = new RejectedStore();
    records.addEntry(1, entry);
    String id = store.tryBackup(original.test.cluster, List.of(), records, 8);
    if (isLatest) {
      StoredInvalidRecords.replaceRecords(
          store, original.test.cluster.getNewestMetadata().history(), records, timeMillis);
    }

    StoreFixture copy = restoreCluster(isLatest ? "latest" : id, 3);
    List<RejectedResult> results = new ArrayList<>();
    SimulatedProcess process = copy.getMachine(1).getProcess();
    process.runOnLoop(
        () ->
            process
                .getNode()
                .handleRejectedCommand(new RejectedCommand.ListEntries(1, 0), results::add));
    copy.runSeconds(1);
    assertThat(((RejectedResult.Page) results.getFirst()).entries())
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(entry);

    deleteBackup(id);
    assertThat(store.listObjects("invalid_records")).hasSize(isLatest ? 1 : 0);
  }

  @Test
  void restoredClusterRepairsAnEmptiedNode() throws IOException {
    original.writeEvents(5);
    StoreFixture copy = restoreCluster(store.tryBackup(original.test.cluster, List.of(), 8), 3);
    copy.writeEvents(5);

    copy.getMachine(3).killProcess();
    copy.getMachine(3).replaceDisk(new SimulatedDisk());
    copy.getMachine(3).startProcess();
    PeerIdentity identity =
        copy.getMachine(3).getProcess().getNode().getPeerAdmission().getIdentity();
    assertThat(
            copy.getMachine(1).getProcess().getNode().getPeerAdmission().findRefusal(3, identity))
        .isNull();
    copy.waitUntilHealthy();
    copy.getMachine(1).killProcess();

    copy.writeEvents(5);
    copy.runSeconds(1);
    copy.assertTotals(1, 15);
  }

  @Test
  void restoreRecordsALossForATopicWhoseStartItLacks() throws IOException {
    original.writeEvents(1);
    addTopic();
    original.runSeconds(3);

    TopicState state = loadTopic(restoreCluster("latest", 3), new TopicKey(1, 1));

    assertThat(state.hasUnknownStart()).isTrue();
    assertThat(state.loss()).contains("start: latest");
  }

  @Test
  void restoreStartsAnUnclaimedTopicAtOffsetZero() throws IOException {
    original.test.applyPipeline(1, "streams: {payments: {topic: {cluster: main, name: p}}}");
    String id = store.tryBackup(original.test.cluster, List.of(), 8);

    assertThat(loadTopic(restoreCluster(id, 3), new TopicKey(1, 1)))
        .isEqualTo(TopicState.createUnread(new TopicKey(1, 1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupFailsIfAStreamChangesItsTopicMeanwhile(boolean isRemoval) {
    if (isRemoval) {
      addTopic();
    }
    original.writeEvents(1);
    original.runSeconds(3);
    AtomicBoolean isChanged = new AtomicBoolean();
    SlowStore slowStore =
        new SlowStore(
            storage.store(),
            () -> {
              if (!isChanged.getAndSet(true)) {
                if (isRemoval) {
                  original.test.applyPipeline(1, "streams: {payments: {topic: none}}");
                } else {
                  addTopic();
                }
                original.runSeconds(3);
              }
            });

    assertThat(slowStore.tryBackup(original.test.cluster, List.of(), 8)).isNull();
    assertThat(slowStore.tryBackup(original.test.cluster, List.of(), 8)).isNotNull();
  }

  private void addTopic() {
    original.test.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card},"
            + " topic: {cluster: main, name: p, start: latest}}}");
  }

  private static TopicState loadTopic(StoreFixture cluster, TopicKey key) {
    return runTopicCommand(cluster, new TopicCommand.Load(key));
  }

  private static TopicState runTopicCommand(StoreFixture cluster, TopicCommand command) {
    List<TopicStoreService.Result> results = new ArrayList<>();
    SimulatedProcess process = cluster.getMachine(1).getProcess();
    process.runOnLoop(() -> process.getNode().getTopicStore().submitCommand(command, results::add));
    cluster.runSeconds(1);
    return results.getFirst().state();
  }

  @Test
  void copyAndOriginalKeepEachOthersObjects() throws IOException {
    original.writeEvents(150);
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    StoreFixture firstCopy = restoreCluster(id, 3);
    StoreFixture secondCopy = restoreCluster(id, 3);
    deleteBackup(id);

    replaceObjects(firstCopy);
    original.assertReplayedTotals(2, 150);
    replaceObjects(original);
    secondCopy.assertReplayedTotals(2, 150);

    assertThatThrownBy(() -> deleteBackup(formatLatestId(original)))
        .hasMessageContaining("own history");
    deleteBackup(formatLatestId(firstCopy));
    deleteBackup(formatLatestId(secondCopy));
    original.test.waitUntil(original.store::hasOnlyCommittedSegments);
  }

  @Test
  void backupPinsTheNewManifestIfTheFirstIsReplacedMeanwhile() throws IOException {
    original.writeEvents(150);
    original.runSeconds(3);
    boolean[] isReplaced = {false};
    SlowStore slowStore =
        new SlowStore(
            storage.store(),
            () -> {
              if (!isReplaced[0] && !original.store.objects.listObjects("tail_pins").isEmpty()) {
                isReplaced[0] = true;
                replaceObjects(original);
              }
            });

    restoreCluster(slowStore.tryBackup(original.test.cluster, List.of(), 1), 3)
        .assertTotals(1, 180);
  }

  @Test
  void latestLosesAtMostTwoSecondsAndFollowsRestores() throws IOException {
    original.writeEvents(50);
    original.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    original.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    original.waitUntilHealthy();
    original.assertReplayedTotals(2, 50);
    original.writeEvents(50);
    assertThat(
            original.test.timeline.getWallMillis()
                - repository.readRestorePoint("latest").completeTime())
        .isBetween(0L, 2000L);

    StoreFixture copy = restoreCluster("latest", 4);
    long restoredCount = copy.readTotal(2, StoreFixture.CARDS.getFirst());
    assertThat(restoredCount).isBetween(80L, 100L);
    copy.writeEvents(5);
    copy.runSeconds(2);

    assertThat(repository.readRestorePoint("latest").logs().getFirst().getLastOffset())
        .isEqualTo(restoredCount + 5);

    // The copy was only a rehearsal.
    original.writeEvents(30);
    assertThatThrownBy(() -> repository.readRestorePoint("latest"))
        .hasMessageContainingAll(formatLatestId(original), formatLatestId(copy));
  }

  @Test
  void backupsFromBeforeDuringAndAfterASplitRestoreEveryEvent() throws IOException {
    SimulatedCluster cluster = original.test.cluster;
    List<Map<String, Object>> events = writeToManyCards();
    List<String> ids = new ArrayList<>(List.of(store.tryBackup(cluster, List.of(), 8)));
    original.test.runCommand(1, new AdminCommand.SplitPartitions(4));
    long switchTime = 0;
    for (PartitionSplit.Phase phase :
        List.of(
            PartitionSplit.Phase.COPYING,
            PartitionSplit.Phase.SWITCHING,
            PartitionSplit.Phase.IDLE)) {
      original.test.waitUntil(() -> cluster.getNewestMetadata().getSplit().phase() == phase);
      if (phase == PartitionSplit.Phase.SWITCHING) {
        switchTime = original.test.timeline.getWallMillis();
      }
      ids.add(store.tryBackup(cluster, List.of(), 8));
    }
    // A split can end between two uploads, so "latest" may precede switchTime for up to 2 s.
    while (repository.readRestorePoint("latest").completeTime() <= switchTime) {
      assertThat(original.test.timeline.getWallMillis()).isLessThan(switchTime + 2000);
      original.test.timeline.runFor(Timeline.MILLISECOND);
    }
    assertThat(repository.readRestorePoint("latest").logs()).hasSize(4);
    // The parents replace their objects by ones without the children's keys.
    original.runSeconds(220);
    ids.add("latest");

    List<Integer> partitionCounts = new ArrayList<>();
    for (String id : ids.reversed()) {
      StoreFixture copy = restoreCluster(id, 3);
      partitionCounts.add(copy.test.cluster.getNewestMetadata().getPartitionCount());
      assertThat(events).allMatch(event -> copy.readTotal(1, (String) event.get("card")) == 1);
      assertThat(copy.test.writeEvents(copy.client, "payments", events))
          .extracting(WriteResult::status)
          .containsOnly(WriteStatus.DUPLICATE);
    }
    assertThat(partitionCounts).containsExactly(4, 4, 4, 2, 2);
  }

  @Test
  void cancelledSplitLeavesNoObject() {
    SimulatedCluster cluster = original.test.cluster;
    writeToManyCards();
    cluster.findProcess(3).setWorkersStalled(WorkClass.RECOVERY, true);
    original.test.runCommand(1, new AdminCommand.SplitPartitions(4));
    original.test.waitUntil(() -> !original.store.objects.listObjects("segments/2").isEmpty());
    original.writeEvents(20);

    original.test.runCommand(1, new AdminCommand.CancelSplit());
    original.runSeconds(90);

    assertThat(cluster.getNewestMetadata().getPartitionCount()).isEqualTo(2);
    assertThat(original.store.hasOnlyCommittedSegments()).isTrue();
    assertThat(original.store.objects.listObjects("manifests/2")).isEmpty();
    assertThat(original.store.objects.listObjects("tails")).allMatch(tail -> tail.sizeBytes() < 64);
  }

  /** Returns once the events are only in the store. */
  private List<Map<String, Object>> writeToManyCards() {
    List<Map<String, Object>> events =
        IntStream.range(0, 40).mapToObj(index -> original.createEvent("card-" + index)).toList();
    original.test.writeEvents(original.client, "payments", events);
    original.runSeconds(10);
    return events;
  }

  @Test
  void latestHasNoTopicPositionBeyondItsLogs() throws IOException {
    storePositions(original, 10, original.test.timeline.getWallMillis());
    assertThat(repository.readRestorePoint("latest").topics().getFirst().getPosition(0).offset())
        .isEqualTo(3);
    original.runSeconds(10);
    original.findLeader().setWorkersStalled(WorkClass.STORE_REQUEST, true);
    original.writeEvents(1);
    storePositions(original, 20, original.test.timeline.getWallMillis());

    assertThat(repository.readRestorePoint("latest").topics()).containsExactly(createTopic(10));
  }

  @Test
  void latestSkipsCorruptPositions() throws IOException {
    long timeMillis = original.test.timeline.getWallMillis();
    storePositions(original, 10, timeMillis);
    storePositions(original, 20, timeMillis + 1);
    original.runSeconds(10);
    original.store.objects.files.corruptByte(
        ClusterKey.listKeys(store, ClusterKey.Kind.POSITIONS).getLast().format(), 20);
    assertThat(repository.readRestorePoint("latest").topics()).containsExactly(createTopic(10));
  }

  @Test
  void restoreAdoptsARetentionThatWasExtendedAfterTheBackup() throws IOException {
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    original.test.applyPipeline(
        1, "streams: {payments: {retention: 90d, fields: {card: string}, keys: {card: card}}}");
    original.runSeconds(3);
    long now = original.test.timeline.getWallMillis();

    var restored = repository.readRestorePoint(id).metadata().catalog().findStream(1);

    assertThat(restored.computeExpiryTime(now)).isEqualTo(now - Duration.ofDays(90).toMillis());
    assertThat(restored.retentionHorizon()).isLessThan(restored.computeExpiryTime(now));
  }

  @Test
  void latestIsCompleteAfterRecordedLoss() throws IOException {
    original.writeEvents(1);
    original.runSeconds(3);
    HistoryId formerId = original.test.getHistoryId();
    NodeInspector.reportLoss(original.findLeader().getNode(), 0);
    // A node that still has the former id would acknowledge the next write under it.
    original.test.waitUntil(
        () ->
            original.test.cluster.getMachines().stream()
                .noneMatch(
                    machine ->
                        machine.getProcess().getNode().getMetadata().history().isValid(formerId)));
    original.writeEvents(1);
    original.runSeconds(3);

    assertThat(repository.readRestorePoint("latest").logs())
        .extracting(StoredLog::getLastOffset)
        .containsOnly(2L);
  }

  @Test
  void latestHasAnEventThatWasSentBeforeAllNodesKnewOfALoss() throws IOException {
    original.writeEvents(1);
    original.runSeconds(3);
    HistoryId formerId = original.test.getHistoryId();
    NodeInspector.reportLoss(original.findLeader().getNode(), 0);
    original.test.waitUntil(() -> !original.test.getHistoryId().equals(formerId));
    List<Map<String, Object>> events =
        StoreFixture.CARDS.stream().map(original::createEvent).toList();

    List<WriteResult> results = original.test.writeEvents(original.client, "payments", events);
    for (int index = 0; index < events.size(); index++) {
      if (!results.get(index).isAcknowledged()) {
        assertThat(results.get(index).status()).isEqualTo(WriteStatus.UNKNOWN);
        assertThat(results.get(index).error()).contains("restored");
        assertThat(
                original.test.writeEvents(original.client, "payments", List.of(events.get(index))))
            .allMatch(WriteResult::isAcknowledged);
      }
    }
    original.runSeconds(3);

    assertThat(repository.readRestorePoint("latest").logs())
        .extracting(StoredLog::getLastOffset)
        .containsOnly(2L);
  }

  @Test
  void latestIsAmbiguousAfterRestoreOfOlderBackup() throws IOException {
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    original.writeEvents(30);
    restoreCluster(id, 3);

    assertThatThrownBy(() -> repository.readRestorePoint("latest"))
        .hasMessageContaining(formatLatestId(original));
  }

  @Test
  void missingObjectFailsBackupsAndRestores() {
    original.writeEvents(60);
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    String key = original.store.listSegmentKeys().getFirst();
    original.store.objects.deleteObject(key);

    assertThat(store.tryBackup(original.test.cluster, List.of(), 1)).isNull();
    assertThatThrownBy(() -> restoreCluster(id, 3)).hasMessageContaining(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"segments", "pins", "tails"})
  void backupThatLacksObjectsIsListedAsDamaged(String directory) throws IOException {
    original.writeEvents(60);
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    assertThat(getState(id)).isEqualTo(BackupRepository.State.COMPLETE);
    original
        .store
        .objects
        .listObjects(directory)
        .forEach(object -> original.store.objects.deleteObject(object.name()));
    assertThat(getState(id)).isEqualTo(BackupRepository.State.DAMAGED);
  }

  @Test
  void backupIsDamagedWhileAnEvictedObjectIsCorrupt() throws IOException {
    original.writeEvents(60);
    original.runSeconds(200);
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    String key = original.store.listSegmentKeys().getFirst();
    byte[] contents = store.readObject(key);
    original.store.objects.files.corruptByte(key, 3);
    original.applyVersion(2);
    original.runSeconds(10);
    assertThat(getState(id)).isEqualTo(BackupRepository.State.DAMAGED);
    store.writeObject(key, contents);
    assertThat(getState(id)).isEqualTo(BackupRepository.State.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"segments", "tails"})
  void verificationFindsACorruptObjectThatNoReplicaHasRead(String directory) throws IOException {
    original.writeEvents(60);
    original.runSeconds(10);
    original.writeEvents(1);
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    assertThat(repository.verifyContents(id)).isPositive();

    for (FileStore.FileInfo object : store.listObjects(directory)) {
      original.store.objects.files.corruptByte(object.name(), (int) object.sizeBytes() - 1);
    }

    assertThatThrownBy(() -> repository.verifyContents(id)).hasMessageContaining(directory + "/");
    assertThat(getState(id)).isEqualTo(BackupRepository.State.DAMAGED);
  }

  @Test
  void verificationFindsACorruptErasure() throws IOException {
    original.writeEvents(1);
    String id = store.tryBackup(original.test.cluster, List.of(), 8);
    Erasure erasure = new Erasure(0, "card", 1, 2, 3, 4, 5);
    StoredErasures.writeErasure(store, erasure);
    assertThat(repository.verifyContents(id)).isPositive();

    original.store.objects.files.corruptByte(StoredErasures.formatKey(erasure), 20);

    assertThatThrownBy(() -> repository.verifyContents(id)).hasMessageContaining("erasures/");
  }

  private BackupRepository.State getState(String id) throws IOException {
    return repository.listBackups().stream()
        .filter(backup -> backup.id().equals(id))
        .findFirst()
        .orElseThrow()
        .state();
  }

  /** Makes the cluster merge its segments, and collect the objects that it has replaced. */
  private static void replaceObjects(StoreFixture cluster) {
    cluster.runSeconds(200);
    cluster.writeEvents(30);
    cluster.runSeconds(60);
  }

  private StoreFixture restoreCluster(String id, int nodeCount) throws IOException {
    clusters.add(
        new StoreFixture(clusters.size() + 1, nodeCount, storage, repository.readRestorePoint(id)));
    clusters.getLast().runSeconds(5);
    return clusters.getLast();
  }

  private void deleteBackup(String id) throws IOException {
    repository.deleteBackup(id, original.test.cluster.getNewestMetadata().history(), false);
  }

  private void storePositions(StoreFixture cluster, long offset, long timeMillis)
      throws IOException {
    UploadHistory.writePositions(
        store,
        cluster.test.cluster.getNewestMetadata().history(),
        List.of(createTopic(offset)),
        timeMillis);
  }

  private static TopicState createTopic(long offset) {
    return new TopicState(
        new TopicKey(1, 1),
        "topic",
        Map.of(0, new TopicState.LoadRange(3, 3)),
        Map.of(0, new TopicPosition(offset, 1, 0, 0)),
        null);
  }

  private static String formatLatestId(StoreFixture cluster) {
    return "latest-" + ObjectKey.formatId(cluster.test.getHistoryId());
  }
}

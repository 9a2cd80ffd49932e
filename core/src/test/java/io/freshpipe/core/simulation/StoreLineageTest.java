package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.metadata.topic.TopicStore;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.RestoreAttempt;
import io.freshpipe.core.operations.backup.StoredLog;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.Envelope;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.smile.SmileMapper;

/**
 * Clusters that share a store change only what their own lineage owns. Its restores record no role,
 * like those of earlier builds; {@link RestoreRoleTest} has the others.
 */
class StoreLineageTest {
  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  private final BackupRepository repository = store.openRepository();
  private final StoreFixture original = new StoreFixture(1, 3, storage, null);
  private final List<StoreFixture> clusters = new ArrayList<>(List.of(original));
  private final String backupId = createBackup();

  @AfterEach
  void closeClusters() {
    clusters.forEach(StoreFixture::close);
  }

  @Test
  void rehearsalDeletesTheOriginalsUploadOnlyIfForced() throws IOException {
    ClusterHistory rehearsal = getHistory(restoreCluster());
    String originalId = "latest-" + ObjectKey.formatId(original.test.getHistoryId());
    List<FileStore.FileInfo> manifests = store.listObjects("manifests");

    assertThatThrownBy(() -> repository.deleteBackup(originalId, rehearsal, false))
        .hasMessageContaining("--force");
    assertThat(store.listObjects("manifests")).isEqualTo(manifests);

    repository.deleteBackup(originalId, rehearsal, true);
    assertThat(repository.listBackups()).noneMatch(backup -> backup.id().equals(originalId));
  }

  @Test
  void rehearsalWithTheSameFirstIdDeletesAnUploadOnlyIfForced() throws IOException {
    ClusterHistory production = getHistory(restoreCluster());
    String id = "latest-" + ObjectKey.formatId(production.getCurrentId());
    assertThatThrownBy(() -> repository.deleteBackup(id, createSibling(production), false))
        .hasMessageContaining("--force");
  }

  @Test
  void restoreSkipsTheErasureOfARehearsal() throws IOException {
    long erasureMillis = eraseFirstCard(restoreCluster());
    UploadHistory.writePositions(store, getHistory(original), List.of(), erasureMillis + 1);
    StoreFixture restored = restoreCluster();
    restored.assertTotals(1, 5);

    // The record of that restore keeps the time at which the original ended.
    repository.deleteBackup(
        "latest-" + ObjectKey.formatId(original.test.getHistoryId()), getHistory(restored), true);
    restoreCluster().assertTotals(1, 5);
  }

  @Test
  void latestIsAmbiguousOnceAnIdleOriginalHasRunBesideItsRehearsal() throws IOException {
    UploadHistory.writePositions(
        store, getHistory(original), List.of(), original.test.timeline.getWallMillis());
    StoreFixture rehearsal = restoreCluster();
    long startMillis = rehearsal.test.timeline.getWallMillis();
    UploadHistory.writePositions(store, getHistory(rehearsal), List.of(), startMillis);
    assertThat(repository.readRestorePoint("latest").metadata().history())
        .isEqualTo(getHistory(rehearsal));

    UploadHistory.writePositions(store, getHistory(original), List.of(), startMillis + 1);
    assertThatThrownBy(() -> repository.readRestorePoint("latest"))
        .hasMessageContaining("needs exactly one cluster");
  }

  @Test
  void restartSkipsTheErasureOfARehearsalWithTheSameFirstId() throws IOException {
    StoreFixture production = restoreCluster();
    ClusterHistory history = getHistory(production);
    ClusterHistory rehearsal = createSibling(history);
    Erasure erasure = new Erasure(0, "card", 1, 2, 3, production.test.timeline.getWallMillis(), 4);
    ErasureOwners.writeOwner(store, erasure, rehearsal);
    StoredErasures.writeErasure(store, erasure);

    production.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    production.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    production.runSeconds(10);

    assertThat(production.test.cluster.getNewestMetadata().catalog().getErasures().entries())
        .isEmpty();
    assertThat(getHistory(production).isValid(history.getCurrentId())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void latestFollowsARestoreByTheThirdReleaseOnlyIfItHadAllEvents(boolean hasAllEvents)
      throws IOException {
    ClusterHistory source = getHistory(original);
    HistoryId successorId = restoreCluster().test.getHistoryId();
    // That release has neither the component storeId, nor three components of a topic's state.
    byte[] metadata = editStoredMetadata(source.getCurrentId(), tree -> tree.remove("storeId"));
    List<TopicState> topics =
        List.of(new TopicState(new TopicKey(1, 1), "id", Map.of(), Map.of(), "loss"));
    UploadHistory.writePositions(store, source, topics, 1);
    UploadHistory.writePositions(store, getHistory(clusters.getLast()), List.of(), 2);
    ByteWriter state = new ByteWriter();
    state.writeBytes(
        editRecord(
            TopicStore.encodeSnapshot(topics, metadata),
            tree ->
                tree.withObject("/states/0")
                    .remove(List.of("acceptedSchemaIds", "loadEndTime", "loadStartTime"))));
    state.writeVarLong(5);
    state.writeVarLong(hasAllEvents ? 5 : 4);
    long nonce = UUID.nameUUIDFromBytes(state.toByteArray()).getMostSignificantBits();
    editStoredMetadata(successorId, tree -> tree.withObject("/history/ids/0").put("nonce", nonce));

    if (hasAllEvents) {
      assertThat(repository.readRestorePoint("latest").metadata().history().getCurrentId())
          .isEqualTo(successorId);
    } else {
      assertThatThrownBy(() -> repository.readRestorePoint("latest"))
          .hasMessageContaining("needs exactly one cluster");
    }
  }

  @Test
  void corruptMetadataOfARehearsalLeavesTheOriginalUsable() throws IOException {
    HistoryId rehearsalId = restoreCluster().test.getHistoryId();
    for (ClusterKey key : ClusterKey.listKeys(store, ClusterKey.Kind.METADATA)) {
      if (!getHistory(original).isValid(key.owner())) {
        original.store.objects.files.corruptByte(key.format(), 20);
      }
    }
    String id = "latest-" + ObjectKey.formatId(rehearsalId);
    assertThat(repository.listBackups())
        .filteredOn(backup -> backup.state() == BackupRepository.State.DAMAGED)
        .extracting(BackupRepository.Summary::id)
        .containsExactly(id);
    assertThat(
            repository
                .readRestorePoint("latest-" + ObjectKey.formatId(original.test.getHistoryId()))
                .logs())
        .extracting(StoredLog::getLastOffset)
        .containsOnly(5L);
    assertThatThrownBy(() -> repository.readRestorePoint("latest"))
        .hasMessageContaining("corrupt metadata");

    repository.deleteBackup(id, getHistory(original), true);
    assertThat(repository.readRestorePoint("latest").metadata().history())
        .isEqualTo(getHistory(original));
  }

  @Test
  void recoverySkipsTheErasureOfARehearsal() throws IOException {
    eraseFirstCard(restoreCluster());
    original.runSeconds(700);
    recordLoss(original);
    Erasures erasures = original.test.cluster.getNewestMetadata().catalog().getErasures();
    assertThat(erasures.progress().isImportPending()).isFalse();
    assertThat(erasures.entries()).isEmpty();
  }

  @Test
  void recoverySkipsALaterClustersErasureOnceTheFirstUploadIsDeleted() throws IOException {
    StoreFixture production = restoreCluster();
    HistoryId formerId = production.test.getHistoryId();
    long erasureMillis = eraseFirstCard(restoreCluster());
    UploadHistory.writePositions(store, getHistory(production), List.of(), erasureMillis - 1);
    recordLoss(production);
    UploadHistory.writePositions(store, getHistory(production), List.of(), erasureMillis + 1);
    repository.deleteBackup(
        "latest-" + ObjectKey.formatId(formerId), getHistory(production), false);

    recordLoss(production);
    assertThat(production.test.cluster.getNewestMetadata().catalog().getErasures().entries())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAppliesTheErasureOfTheClusterThatItReplaces(boolean isEarlierRestore)
      throws IOException {
    long erasureMillis = eraseFirstCard(isEarlierRestore ? restoreCluster() : original);
    UploadHistory.writePositions(
        store, getHistory(original), List.of(), erasureMillis + (isEarlierRestore ? -1 : 1));
    StoreFixture restored = restoreCluster();
    assertThat(StoreFixture.CARDS).map(card -> restored.readTotal(1, card)).containsExactly(0L, 5L);
  }

  @Test
  void nodeThatMissesASecondRestoreOfOneBackupIsRefused() throws IOException {
    StoreFixture first = restoreCluster();
    first.writeEvents(1);
    ClusterMetadata second = selectAttempt(1).metadata();
    PeerIdentity identity =
        new PeerIdentity(1, 0, 2, second.version(), second.history().getCurrentId());
    assertThat(
            first.getMachine(3).getProcess().getNode().getPeerAdmission().findRefusal(1, identity))
        .contains("missed a restore");
  }

  @Test
  void nodesOfASecondRestoreAgreeIfOneHasJoinedTheFirstEmpty() throws IOException {
    StoreFixture first = restoreCluster();
    HistoryId firstId = getHistory(first).ids().getFirst();
    first.getMachine(1).killProcess();
    store.deleteObject(new ClusterKey(ClusterKey.Kind.RESTORES, firstId, 1).format());
    first.getMachine(1).replaceDisk(new SimulatedDisk());
    first.getMachine(1).startProcess();
    first.waitUntilHealthy();

    RestoreAttempt second = selectAttempt(1);
    second.recordNode(1);
    assertThat(selectAttempt(2).metadata()).isEqualTo(second.metadata());
    assertThat(second.metadata().history().getCurrentId()).isNotEqualTo(firstId);
  }

  @Test
  void nodesOfOneRestoreAgreeDespiteRepeatedAndLateCommands() throws IOException {
    RestoreAttempt first = selectAttempt(1);
    first.recordNode(1);
    assertThat(selectAttempt(1).metadata()).isEqualTo(first.metadata());

    RestoreRecord.markStarted(store, first.metadata().history());
    assertThat(selectAttempt(2).metadata()).isEqualTo(first.metadata());

    RestoreAttempt second = selectAttempt(1);
    assertThat(second.metadata()).isNotEqualTo(first.metadata());
    second.recordNode(1);
    assertThat(selectAttempt(2).metadata()).isEqualTo(second.metadata());
  }

  @ParameterizedTest
  @CsvSource({"REPLACEMENT, 0, false, 90", "REHEARSAL, 2, false, 90", "REPLACEMENT, 2, true, 35"})
  void restoreTakesOutdatedChangesOnlyFromAStartedAttempt(
      RestoreRole role, int elapsedHours, boolean hasStarted, int expectedDays) throws IOException {
    RestoreAttempt first = selectAttempt(1);
    first.recordNode(1);
    if (hasStarted) {
      RestoreRecord.markStarted(store, first.metadata().history());
    }
    extendRetention(original);
    long endMillis =
        original.test.timeline.getWallMillis() + Duration.ofHours(elapsedHours).toMillis();
    UploadHistory.writePositions(store, getHistory(original), List.of(), endMillis);

    assertThat(selectAttempt(2, role).metadata().catalog().findStream(1).retentionMillis())
        .isEqualTo(Duration.ofDays(expectedDays).toMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatMissedARestoreJoinsEmptyUnlessThatClusterRuns(boolean isRunning) throws IOException {
    StoreFixture first = restoreCluster();
    ClusterHistory history = getHistory(first);
    store.deleteObject(
        new ClusterKey(ClusterKey.Kind.RESTORES, history.ids().getFirst(), 3).format());
    long nowMillis = first.test.timeline.getWallMillis();
    UploadHistory.writePositions(store, history, List.of(), nowMillis);

    boolean mustJoinEmpty =
        selectAttempt(3)
            .mustJoinEmpty(
                3,
                nowMillis,
                millis -> {
                  if (isRunning) {
                    assertThatCode(
                            () ->
                                UploadHistory.writePositions(
                                    store, history, List.of(), nowMillis + millis))
                        .doesNotThrowAnyException();
                  }
                });

    assertThat(mustJoinEmpty).isEqualTo(!isRunning);
    assertThat(selectAttempt(1).mustJoinEmpty(1, nowMillis, _ -> {})).isFalse();
  }

  @Test
  void lateNodeIsFormattedIfAPeerIsMissingToo() throws IOException {
    RestoreAttempt first = selectAttempt(1);
    first.recordNode(1);
    RestoreRecord.markStarted(store, first.metadata().history());

    assertThat(selectAttempt(3).mustJoinEmpty(3, 0, _ -> {})).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Node 3's command equals a late one of the first restore, which then needs its disk",
      withExceptions = InvariantViolation.class)
  void nodesOfASecondRestoreAgreeIfOneOfTwoThatMissedTheFirstBegins() throws IOException {
    RestoreAttempt first = selectAttempt(1);
    first.recordNode(1);
    RestoreRecord.markStarted(store, first.metadata().history());

    RestoreAttempt early = selectAttempt(3);
    if (early.mustJoinEmpty(3, 0, _ -> {})) {
      return;
    }
    early.recordNode(3);
    RestoreAttempt second = selectAttempt(1);
    second.recordNode(1);

    assertThat(selectAttempt(3).metadata()).as("a repeated command").isEqualTo(second.metadata());
    if (!early.metadata().equals(second.metadata())) {
      throw new InvariantViolation("the nodes of one restore agree", "node 3 has the first id");
    }
  }

  @Test
  void nodesOfOneRestoreAgreeDespiteAnApplyBetweenTheirCommands() throws IOException {
    RestoreAttempt first = selectAttempt(1);
    first.recordNode(1);
    extendRetention(original);

    assertThat(MetadataCodec.encodeMetadata(selectAttempt(2).metadata()))
        .isEqualTo(MetadataCodec.encodeMetadata(first.metadata()));

    // A repeated command starts an attempt with the change, which the other nodes then join.
    RestoreAttempt second = selectAttempt(1);
    assertThat(second.metadata().catalog().findStream(1).retentionMillis())
        .isEqualTo(Duration.ofDays(90).toMillis());
    second.recordNode(1);
    assertThat(selectAttempt(2).metadata()).isEqualTo(second.metadata());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreAdoptsTheChangesOfAReplacementButNotOfARehearsal(boolean isRehearsal)
      throws IOException {
    StoreFixture copy = restoreCluster();
    extendRetention(copy);
    long startMillis = copy.test.timeline.getWallMillis();
    UploadHistory.writePositions(store, getHistory(copy), List.of(), startMillis);
    UploadHistory.writePositions(
        store, getHistory(original), List.of(), startMillis + (isRehearsal ? 1 : -1));

    assertThat(
            repository
                .readRestorePoint(backupId)
                .metadata()
                .catalog()
                .findStream(1)
                .retentionMillis())
        .isEqualTo(Duration.ofDays(isRehearsal ? 35 : 90).toMillis());
  }

  @Test
  void deletedUploadOfAnotherClusterLeavesNoPositions() throws IOException {
    ClusterHistory copy = getHistory(restoreCluster());
    String copyId = ObjectKey.formatId(copy.getCurrentId());
    UploadHistory.writePositions(store, copy, List.of(), original.test.timeline.getWallMillis());

    repository.deleteBackup("latest-" + copyId, getHistory(original), true);

    assertThat(store.listObjects("positions")).noneMatch(object -> object.name().contains(copyId));
  }

  @Test
  void partitionsThatOnlyADeletedClusterHadAreCollected() throws IOException {
    StoreFixture copy = new StoreFixture(2, 3, storage, null);
    clusters.add(copy);
    copy.writeEvents(60);
    copy.test.runCommand(1, new AdminCommand.SplitPartitions(4));
    copy.test.waitUntil(() -> copy.test.cluster.getNewestMetadata().getPartitionCount() == 4);
    copy.runSeconds(10);
    String copyBackupId = store.tryBackup(copy.test.cluster, List.of(), 8);

    repository.deleteBackup(
        "latest-" + ObjectKey.formatId(copy.test.getHistoryId()), getHistory(original), true);
    original.runSeconds(20);
    assertThat(repository.verifyContents(copyBackupId)).isPositive();
    assertThat(store.listObjects("segments/2")).isNotEmpty();

    repository.deleteBackup(copyBackupId, getHistory(original), false);
    original.runSeconds(20);
    assertThat(store.listObjects("segments/2")).isEmpty();
    assertThat(store.listObjects("segments/3")).isEmpty();
  }

  /** Changes the newest stored metadata of {@code owner}, and returns its new encoding. */
  private byte[] editStoredMetadata(HistoryId owner, Consumer<ObjectNode> edit) throws IOException {
    String key =
        ClusterKey.listKeys(store, ClusterKey.Kind.METADATA).stream()
            .filter(candidate -> candidate.owner().equals(owner))
            .toList()
            .getLast()
            .format();
    byte[] metadata = editRecord(Envelope.readContents(store, key).readBytes(), edit);
    store.writeObject(key, Envelope.encodeContents(writer -> writer.writeBytes(metadata)));
    return metadata;
  }

  private static byte[] editRecord(byte[] encoded, Consumer<ObjectNode> edit) {
    SmileMapper mapper = new SmileMapper();
    ObjectNode tree = (ObjectNode) mapper.readTree(encoded, 1, encoded.length - 1);
    edit.accept(tree);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(encoded[0]);
    mapper.writeValue(output, tree);
    return output.toByteArray();
  }

  /** Returns the history of another restore of the same backup by release 0.3.0. */
  private static ClusterHistory createSibling(ClusterHistory history) {
    HistoryId firstId = history.ids().getFirst();
    return new ClusterHistory(List.of(firstId), firstId.metadataVersion())
        .withId(new HistoryId(firstId.metadataVersion() + 1, 7), false);
  }

  private static void recordLoss(StoreFixture cluster) {
    HistoryId formerId = cluster.test.getHistoryId();
    NodeInspector.reportLoss(cluster.findLeader().getNode(), 0);
    cluster.test.waitUntil(() -> !cluster.test.getHistoryId().equals(formerId));
    cluster.runSeconds(15);
  }

  private static void extendRetention(StoreFixture cluster) {
    cluster.test.applyPipeline(
        1, "streams: {payments: {retention: 90d, fields: {card: string}, keys: {card: card}}}");
    cluster.runSeconds(3);
  }

  private String createBackup() {
    original.writeEvents(5);
    return store.tryBackup(original.test.cluster, List.of(), 8);
  }

  private RestoreAttempt selectAttempt(int nodeId) throws IOException {
    return selectAttempt(nodeId, RestoreRole.REHEARSAL);
  }

  private RestoreAttempt selectAttempt(int nodeId, RestoreRole role) throws IOException {
    SimulatedCluster cluster = original.test.cluster;
    ClusterMetadata founding =
        InitialMetadata.createMetadata(
            cluster.getNewestMetadata().clusterId(),
            IntStream.rangeClosed(1, 3).mapToObj(cluster::createNodeInfo).toList(),
            2);
    return RestoreAttempt.selectAttempt(
        repository.readRestorePoint(backupId), founding, nodeId, role);
  }

  /** Returns the time of the erasure. */
  private long eraseFirstCard(StoreFixture cluster) throws IOException {
    cluster.test.runCommand(
        1, new AdminCommand.Erase("card", StoreFixture.CARDS.getFirst(), false, 1, 2));
    Erasure erasure =
        cluster.test.cluster.getNewestMetadata().catalog().getErasures().entries().getFirst();
    ErasureOwners.writeOwner(store, erasure, getHistory(cluster));
    StoredErasures.writeErasure(store, erasure);
    return erasure.timeMillis();
  }

  private StoreFixture restoreCluster() throws IOException {
    clusters.add(
        new StoreFixture(clusters.size() + 1, 3, storage, repository.readRestorePoint(backupId)));
    clusters.getLast().runSeconds(5);
    return clusters.getLast();
  }

  private static ClusterHistory getHistory(StoreFixture cluster) {
    return cluster.test.cluster.getNewestMetadata().history();
  }
}

package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.RestoreAttempt;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.operations.backup.RoleSelector;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The recorded role of a restored cluster decides which later restores apply its changes. */
class RestoreRoleTest {
  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  private final BackupRepository repository = store.openRepository();
  private final StoreFixture original = new StoreFixture(1, 3, storage, null);
  private final List<StoreFixture> clusters = new ArrayList<>(List.of(original));
  private String backupId;

  @BeforeEach
  void createBackup() {
    original.writeEvents(5);
    backupId = store.tryBackup(original.test.cluster, List.of(), 8);
    uploadPositions(original, original.test.timeline.getWallMillis());
  }

  @AfterEach
  void closeClusters() {
    clusters.forEach(StoreFixture::close);
  }

  @Test
  void restoreSkipsTheErasureOfARehearsalAfterTheOriginalsLastRun() throws IOException {
    long erasureMillis = eraseFirstCard(restoreCluster(backupId, original));
    uploadPositions(original, erasureMillis - 1);
    restoreCluster(backupId).assertTotals(1, 5);
  }

  @Test
  void restoreAppliesTheErasureOfAReplacementAfterTheOriginalHasRunAgain() throws IOException {
    StoreFixture replacement = restoreCluster(backupId);
    setRole(replacement, RestoreRole.REPLACEMENT);
    long erasureMillis = eraseFirstCard(replacement);
    uploadPositions(original, erasureMillis + 1);
    uploadPositions(replacement, erasureMillis + 2);
    assertThat(readFirstTotal(restoreCluster(backupId))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"REHEARSAL, -1", "REHEARSAL, 1", "REPLACEMENT, -1", "REPLACEMENT, 1"})
  void restoreNeedsTheRoleOfADefaultReplacementThatHasErasedAKey(
      RestoreRole role, int originalEndOffsetMillis) throws IOException {
    StoreFixture copy = restoreCluster(backupId);
    uploadPositions(original, eraseFirstCard(copy) + originalEndOffsetMillis);
    String id = formatFirstId(copy);
    assertThatThrownBy(() -> repository.readRestorePoint(backupId))
        .hasMessageContaining("backup set-role " + id);

    repository.setRole(id, role);
    assertThat(readFirstTotal(restoreCluster(backupId)))
        .isEqualTo(role == RestoreRole.REHEARSAL ? 5 : 0);
  }

  @ParameterizedTest
  @EnumSource
  void erasureOfASecondReplacementFollowsTheRoleOfTheFirstRestore(RestoreRole role)
      throws IOException {
    StoreFixture first = restoreCluster(backupId);
    StoreFixture second = restoreCluster(store.tryBackup(first.test.cluster, List.of(), 8));
    setRole(second, RestoreRole.REPLACEMENT);
    eraseFirstCard(second);
    assertThatThrownBy(() -> repository.readRestorePoint(backupId))
        .hasMessageContaining("backup set-role " + formatFirstId(first));

    repository.setRole("latest-" + ObjectKey.formatId(first.test.getHistoryId()), role);
    assertThat(readFirstTotal(restoreCluster(backupId)))
        .isEqualTo(role == RestoreRole.REHEARSAL ? 5 : 0);
  }

  @ParameterizedTest
  @EnumSource
  void defaultIsARehearsalOnlyBesideARunningReplacement(RestoreRole runningRole)
      throws IOException {
    StoreFixture copy = restoreCluster(backupId);
    repository.setRole(ObjectKey.formatId(getHistory(copy).ids().getFirst()), runningRole);
    assertThat(selectDefaultRole(repository.readRestorePoint(backupId), copy))
        .isNotEqualTo(runningRole);
  }

  @Test
  void lateNodeTakesTheRoleOfItsRunningCluster() throws IOException {
    StoreFixture replacement = restoreCluster(backupId);
    HistoryId firstId = getHistory(replacement).ids().getFirst();
    store.deleteObject(new ClusterKey(ClusterKey.Kind.RESTORES, firstId, 3).format());
    RestorePoint point = repository.readRestorePoint(backupId);
    RestoreAttempt attempt = selectAttempt(point, 3);
    assertThat(attempt.metadata().history().getCurrentId()).isEqualTo(firstId);

    RoleRecord defaultRole = new RoleRecord(selectDefaultRole(point, replacement), false);
    attempt.recordRole(3, attempt.resolveRole(defaultRole));
    attempt.recordNode(3);

    assertThat(RoleRecord.findRecord(store, firstId).role()).isEqualTo(RestoreRole.REPLACEMENT);
  }

  @Test
  void abandonedCommandMakesNoLaterRestoreARehearsal() throws IOException {
    StoreFixture replacement = restoreCluster(backupId);
    RestorePoint point = repository.readRestorePoint(backupId);
    // One emptied node of the running replacement is restored again, which starts a new attempt.
    RestoreAttempt abandoned = selectAttempt(point, 3);
    HistoryId firstId = abandoned.metadata().history().getCurrentId();
    abandoned.recordRole(3, new RoleRecord(selectDefaultRole(point, replacement), false));
    abandoned.recordNode(3);
    assertThat(RoleRecord.findRecord(store, firstId).role()).isEqualTo(RestoreRole.REHEARSAL);

    RestoreAttempt attempt = selectAttempt(point, 1);
    attempt.recordRole(1, attempt.resolveRole(new RoleRecord(selectDefaultRole(point), false)));

    assertThat(attempt.metadata()).isEqualTo(abandoned.metadata());
    assertThat(RoleRecord.findRecord(store, firstId).role()).isEqualTo(RestoreRole.REPLACEMENT);
  }

  @ParameterizedTest
  @CsvSource({"REHEARSAL, REPLACEMENT", "REPLACEMENT, REHEARSAL"})
  void newestDeclaredRoleOutlastsALaterDefault(RestoreRole role, RestoreRole otherRole)
      throws IOException {
    RestoreAttempt attempt = selectAttempt(repository.readRestorePoint(backupId), 1);

    attempt.recordRole(1, new RoleRecord(otherRole, true));
    attempt.recordRole(2, new RoleRecord(role, true));
    attempt.recordRole(3, new RoleRecord(otherRole, false));

    assertThat(RoleRecord.findRecord(store, attempt.metadata().history().getCurrentId()).role())
        .isEqualTo(role);
  }

  @Test
  void importNeedsTheRoleOfAClusterThatErasesAKeyAfterTheRestoreCommand() throws IOException {
    StoreFixture copy = restoreCluster(backupId);
    RestoreAttempt attempt = selectAttempt(repository.readRestorePoint(backupId), 1);
    attempt.recordNode(1);
    ClusterHistory history = attempt.metadata().history();
    eraseFirstCard(copy);
    List<String> erasureKeys = StoredErasures.listAllKeys(store).subList(0, 1);

    assertThatThrownBy(() -> ErasureOwners.selectOwnKeys(store, history, erasureKeys))
        .hasMessageContaining("backup set-role " + formatFirstId(copy));

    setRole(copy, RestoreRole.REPLACEMENT);
    assertThat(ErasureOwners.selectOwnKeys(store, history, erasureKeys)).isEqualTo(erasureKeys);
  }

  @Test
  void defaultReplacementsOwnBackupNeedsNoRole() throws IOException {
    StoreFixture replacement = restoreCluster(backupId);
    String laterId = store.tryBackup(replacement.test.cluster, List.of(), 8);
    eraseFirstCard(replacement);

    assertThat(readFirstTotal(restoreCluster(laterId))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rehearsalAtAnAddressOfTheOriginalIsRefused(boolean isDeclared) throws IOException {
    RestorePoint point = repository.readRestorePoint(backupId);
    RoleRecord rehearsal = new RoleRecord(RestoreRole.REHEARSAL, isDeclared);
    RoleRecord replacement = new RoleRecord(RestoreRole.REPLACEMENT, isDeclared);
    RestoreAttempt overlapping = selectAttempt(point, 4, List.of(3, 4, 5));

    assertThatThrownBy(() -> overlapping.resolveRole(rehearsal))
        .hasMessageContainingAll("node 3", "http://machine-3:1");
    assertThat(overlapping.resolveRole(replacement)).isEqualTo(replacement);
    assertThat(selectAttempt(point, 4, List.of(4, 5, 6)).resolveRole(rehearsal))
        .isEqualTo(rehearsal);
  }

  @ParameterizedTest
  @EnumSource
  void rehearsalMayReuseOnlyTheAddressesOfAnotherRehearsal(RestoreRole role) throws IOException {
    StoreFixture copy = new StoreFixture(2, 4, storage, repository.readRestorePoint(backupId));
    clusters.add(copy);
    copy.runSeconds(5);
    setRole(copy, role);
    uploadPositions(copy, original.test.timeline.getWallMillis() + 1);
    RestoreAttempt attempt =
        selectAttempt(repository.readRestorePoint(backupId), 4, List.of(4, 5, 6));
    RoleRecord rehearsal = new RoleRecord(RestoreRole.REHEARSAL, true);

    if (role == RestoreRole.REHEARSAL) {
      assertThat(attempt.resolveRole(rehearsal)).isEqualTo(rehearsal);
    } else {
      assertThatThrownBy(() -> attempt.resolveRole(rehearsal)).hasMessageContaining("machine-4");
    }
  }

  @Test
  void runningAncestorLeavesTheDefaultAReplacement() throws IOException {
    String laterId = store.tryBackup(restoreCluster(backupId).test.cluster, List.of(), 8);
    assertThat(selectDefaultRole(repository.readRestorePoint(laterId), original))
        .isEqualTo(RestoreRole.REPLACEMENT);
  }

  @ParameterizedTest
  @EnumSource
  void secondRestoreAdoptsOnlyTheRetentionOfAReplacement(RestoreRole role) throws IOException {
    StoreFixture copy = restoreCluster(backupId);
    repository.setRole(ObjectKey.formatId(getHistory(copy).ids().getFirst()), role);
    copy.test.applyPipeline(
        1, "streams: {payments: {retention: 90d, fields: {card: string}, keys: {card: card}}}");
    copy.runSeconds(3);
    long startMillis = copy.test.timeline.getWallMillis();
    uploadPositions(copy, startMillis);
    uploadPositions(original, startMillis + (role == RestoreRole.REPLACEMENT ? 1 : -1));

    RestorePoint point = repository.readRestorePoint(backupId);
    assertThat(point.metadata().catalog().findStream(1).retentionMillis())
        .isEqualTo(Duration.ofDays(role == RestoreRole.REPLACEMENT ? 90 : 35).toMillis());
  }

  @Test
  void latestDoesNotSelectARehearsalThatStartedAfterTheOriginalsEnd() throws IOException {
    StoreFixture copy = restoreCluster(backupId);
    uploadPositions(copy, copy.test.timeline.getWallMillis());
    assertThat(repository.readRestorePoint("latest").metadata().history())
        .isEqualTo(getHistory(copy));

    repository.setRole(
        "latest-" + ObjectKey.formatId(copy.test.getHistoryId()), RestoreRole.REHEARSAL);
    assertThatThrownBy(() -> repository.readRestorePoint("latest"))
        .hasMessageContaining("needs exactly one cluster");
  }

  @Test
  void latestListsTheIdsIfAReplacementStoppedBeforeItsFirstManifest() throws IOException {
    StoreFixture copy = restoreCluster(backupId);
    uploadPositions(copy, copy.test.timeline.getWallMillis());
    for (ObjectKey key : ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, 1)) {
      if (getHistory(copy).containsId(key.owner())) {
        store.deleteObject(key.format());
      }
    }
    String originalId = "latest-" + ObjectKey.formatId(original.test.getHistoryId());

    assertThatThrownBy(() -> repository.readRestorePoint("latest"))
        .hasMessageContainingAll("no manifest of partition 1", originalId);
    assertThat(readFirstTotal(restoreCluster(originalId))).isEqualTo(5);
  }

  /** Restores {@code id} with the default role, while {@code runningClusters} upload positions. */
  private StoreFixture restoreCluster(String id, StoreFixture... runningClusters)
      throws IOException {
    RestorePoint point = repository.readRestorePoint(id);
    RoleRecord role = new RoleRecord(selectDefaultRole(point, runningClusters), false);
    StoreFixture cluster = new StoreFixture(clusters.size() + 1, 3, storage, point);
    clusters.add(cluster);
    role.writeObject(store, getHistory(cluster).ids().getFirst(), 1);
    cluster.runSeconds(5);
    return cluster;
  }

  private RestoreAttempt selectAttempt(RestorePoint point, int nodeId) throws IOException {
    return selectAttempt(point, nodeId, List.of(1, 2, 3));
  }

  private RestoreAttempt selectAttempt(RestorePoint point, int nodeId, List<Integer> foundingIds)
      throws IOException {
    SimulatedCluster cluster = clusters.getLast().test.cluster;
    ClusterMetadata founding =
        InitialMetadata.createMetadata(
            cluster.getNewestMetadata().clusterId(),
            foundingIds.stream().map(cluster::createNodeInfo).toList(),
            2);
    return RestoreAttempt.selectAttempt(point, founding, nodeId, RestoreRole.REHEARSAL);
  }

  private RestoreRole selectDefaultRole(RestorePoint point, StoreFixture... runningClusters)
      throws IOException {
    AtomicLong timeMillis = new AtomicLong(original.test.timeline.getWallMillis());
    return RoleSelector.selectDefaultRole(
        point,
        timeMillis.get(),
        millis -> {
          timeMillis.addAndGet(millis);
          List.of(runningClusters).forEach(cluster -> uploadPositions(cluster, timeMillis.get()));
        });
  }

  private void uploadPositions(StoreFixture cluster, long timeMillis) {
    try {
      UploadHistory.writePositions(store, getHistory(cluster), List.of(), timeMillis);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

  private void setRole(StoreFixture cluster, RestoreRole role) throws IOException {
    repository.setRole(formatFirstId(cluster), role);
  }

  private static String formatFirstId(StoreFixture cluster) {
    return ObjectKey.formatId(getHistory(cluster).ids().getFirst());
  }

  private static long readFirstTotal(StoreFixture cluster) {
    return cluster.readTotal(1, StoreFixture.CARDS.getFirst());
  }

  private static ClusterHistory getHistory(StoreFixture cluster) {
    return cluster.test.cluster.getNewestMetadata().history();
  }
}

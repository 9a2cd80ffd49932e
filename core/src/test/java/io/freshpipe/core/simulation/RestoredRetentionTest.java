package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.topic.RestoredTopicHold;
import io.freshpipe.core.storage.objects.ObjectRepair;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore adopts a later retention, with the limits that the backup's own catalog needs. */
class RestoredRetentionTest {
  private static final String WINDOWLESS_VIEW =
      "views: {newest: {version: 1, entity: card, features: {time: {stream: payments, function: last, value: event_time}}}}";

  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  @AutoClose private final StoreFixture original = new StoreFixture(1, 3, storage, null);

  @BeforeEach
  void shortenRetention() {
    runCommand(new AdminCommand.DropView("totals"));
    applyRetention("100s", "");
    original.runSeconds(20);
  }

  @Test
  void shorterRetentionAfterTheBackupExpiresNoneOfItsEvents() throws IOException {
    Map<String, Object> event = createEvent(Duration.ofSeconds(30));
    assertThat(writeEvent(original, event)).isEqualTo(WriteStatus.ACCEPTED);
    String id = createBackup();
    applyRetention("5s", "");
    applyRetention("35d", "");

    try (StoreFixture copy = restoreCluster(id)) {
      copy.applyVersion(2);
      copy.test.waitUntilReady("totals", 2);
      assertThat(copy.readTotal(2, "c")).isEqualTo(1);
      assertThat(writeEvent(copy, event)).isEqualTo(WriteStatus.DUPLICATE);
      assertThat(writeEvent(copy, createEvent(Duration.ofDays(1)))).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(copy.readTotal(2, "c")).isEqualTo(2);
    }
  }

  @Test
  void limitOfALaterExtensionExpiresNoEventOfTheBackup() throws IOException {
    long eventTime = original.test.timeline.getWallMillis() - 30_000;
    String id = createBackup();
    applyRetention("5s", "");
    applyRetention("5s", WINDOWLESS_VIEW);
    applyRetention("35d", "");

    assertThat(computeRestoredExpiryTime(id)).isLessThan(eventTime);
  }

  @Test
  void restoreRefusesTheEventsThatAFeatureOfTheBackupIgnores() throws IOException {
    long minEventTime = original.test.timeline.getWallMillis() - 100_000;
    applyRetention("100s", WINDOWLESS_VIEW);
    String id = createBackup();
    runCommand(new AdminCommand.DropView("newest"));
    applyRetention("35d", "");

    assertThat(computeRestoredExpiryTime(id)).isBetween(minEventTime - 1000, minEventTime + 5000);
  }

  @Test
  void restoredTopicWaitsUntilItAcceptsTheEventsThatItsSourceAccepted() throws IOException {
    applyRetention("100s", WINDOWLESS_VIEW);
    String id = createTopicBackup();
    runCommand(new AdminCommand.DropView("newest"));
    applyTopicRetention(original, "35d");
    PostBackupChanges held = readPostBackupChanges(id).get("payments");

    try (StoreFixture copy = restoreCluster(id)) {
      assertThat(findWaitReason(held, copy, Duration.ZERO)).contains("retention is now limited");
      assertThat(findWaitReason(held, copy, Duration.ofDays(-365))).isNotNull();
      assertThat(findWaitReason(held, copy, Duration.ofDays(35))).isNull();
      copy.test.runCommand(1, new AdminCommand.DropView("newest"));
      copy.runSeconds(3);
      assertThat(findWaitReason(held, copy, Duration.ZERO)).isNotNull();

      applyTopicRetention(copy, "35d");

      assertThat(findWaitReason(held, copy, Duration.ZERO)).isNull();
      assertThat(writeEvent(copy, createEvent(Duration.ofDays(1)))).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(copy.test.cluster.getNewestMetadata().catalog().getPostBackupChanges()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", WINDOWLESS_VIEW})
  void restoredTopicDoesNotWaitIfItsSourceHadTheSameLimit(String views) throws IOException {
    applyRetention("100s", views);
    String id = createTopicBackup();
    applyTopicRetention(original, "35d");

    assertThat(readPostBackupChanges(id)).isEmpty();
    assertThat(readPostBackupChanges("latest")).isEmpty();
  }

  @Test
  void restoreAdoptsTheLowerStartOfARepeatedApply() throws IOException {
    applyRetention("100s", WINDOWLESS_VIEW);
    applyRetention("35d", "");
    runCommand(new AdminCommand.DropView("newest"));
    String id = createBackup();
    applyRetention("35d", "");

    assertThat(computeRestoredExpiryTime(id))
        .isEqualTo(original.test.timeline.getWallMillis() - Duration.ofDays(35).toMillis());
  }

  @ParameterizedTest
  @CsvSource({"5s, true", "100s, false"})
  void repairAfterAnExtensionCountsOnlyIfNoEventOfTheBackupHadExpired(
      String interimRetention, boolean isDamaged) throws IOException {
    original.writeEvents(60);
    original.runSeconds(35);
    String id = createBackup();
    StoredObject damaged = original.test.cluster.getObserver().getManifest(0).objects().getFirst();
    byte[] contents = store.readObject(damaged.formatKey(0));
    applyRetention(interimRetention, "");
    applyRetention("35d", "");
    StoredObject replacement =
        new StoredObject(
            damaged.historyId(),
            99,
            1,
            damaged.firstOffset(),
            damaged.lastOffset(),
            damaged.sizeBytes(),
            damaged.checksum(),
            damaged.maxLogAppendTime());
    store.deleteObject(damaged.formatKey(0));
    store.writeObject(replacement.formatKey(0), contents);
    new ObjectRepair(
            damaged,
            replacement,
            original.test.timeline.getWallMillis(),
            MetadataCodec.toStoredMetadata(original.test.cluster.getNewestMetadata()))
        .writeObject(store, 0);

    if (isDamaged) {
      assertThatThrownBy(() -> restoreCluster(id).close())
          .hasMessageContaining(damaged.formatKey(0));
    } else {
      try (StoreFixture copy = restoreCluster(id)) {
        copy.assertReplayedTotals(2, 60);
      }
    }
  }

  @Test
  void restoreExpiresInAllPartitionsTheEventsThatARepairLacks() throws IOException {
    original.writeEvents(60);
    original.runSeconds(35);
    String id = createBackup();
    StoredObject damaged = original.test.cluster.getObserver().getManifest(0).objects().getFirst();
    original.runSeconds(300);
    StoredObject purged = original.test.cluster.getObserver().getManifest(0).objects().getFirst();
    assertThat(purged.lastOffset()).isEqualTo(damaged.lastOffset());
    assertThat(purged.sizeBytes()).isLessThan(damaged.sizeBytes());
    store.deleteObject(damaged.formatKey(0));
    new ObjectRepair(
            damaged,
            purged,
            original.test.timeline.getWallMillis(),
            MetadataCodec.toStoredMetadata(original.test.cluster.getNewestMetadata()))
        .writeObject(store, 0);
    applyRetention("35d", "");

    try (StoreFixture copy = restoreCluster(id)) {
      copy.assertReplayedTotals(2, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, READY", "20, FAILED"})
  void lostObjectIsImportedUnlessItsSourceExpiredMoreBeforeTheExtension(
      int delaySeconds, ViewState expectedState) throws IOException {
    applyRetention("1h", "");
    List<Map<String, Object>> expired =
        StoreFixture.CARDS.stream()
            .map(card -> createEvent(card, Duration.ofSeconds(3599)))
            .toList();
    assertThat(original.test.writeEvents(original.client, "payments", expired))
        .allMatch(WriteResult::isAcknowledged);
    original.writeEvents(60);
    original.runSeconds(150);
    // The horizon then stays for 15 s.
    long horizon = getHorizon();
    original.test.waitUntil(() -> getHorizon() > horizon);
    String id = createBackup();
    StoredObject lost = original.test.cluster.getObserver().getManifest(0).objects().getFirst();
    original.runSeconds(delaySeconds);
    applyRetention("35d", "");
    // The batch replaces every object.
    runCommand(new AdminCommand.Erase("card", "unknown", true, 1, 2));
    original.runSeconds(60);
    assertThat(original.test.cluster.getObserver().getManifest(0).objects()).doesNotContain(lost);

    try (StoreFixture copy = restoreCluster(id)) {
      store.deleteObject(lost.formatKey(0));
      copy.applyVersion(2);
      copy.runSeconds(60);

      assertThat(copy.test.cluster.getNewestMetadata().catalog().findView("totals", 2).state())
          .isEqualTo(expectedState);
      if (expectedState == ViewState.READY) {
        copy.assertTotals(2, 60);
      }
    }
  }

  private long getHorizon() {
    return original.test.cluster.getNewestMetadata().catalog().findStream(1).retentionHorizon();
  }

  private void applyRetention(String retention, String views) {
    String pipeline =
        "streams: {payments: {retention: %s, fields: {card: string}, keys: {card: card}}}\n%s"
            .formatted(retention, views);
    runCommand(new AdminCommand.Apply(pipeline, 0, false, false, /* force= */ true));
  }

  private String createTopicBackup() {
    applyTopicRetention(original, "100s");
    return createBackup();
  }

  private static void applyTopicRetention(StoreFixture cluster, String retention) {
    cluster.test.applyPipeline(
        1,
        "streams: {payments: {retention: %s, topic: {cluster: main, name: p}}}"
            .formatted(retention));
    cluster.runSeconds(3);
  }

  private Map<String, PostBackupChanges> readPostBackupChanges(String id) throws IOException {
    return store.openRepository().readRestorePoint(id).metadata().catalog().getPostBackupChanges();
  }

  private static String findWaitReason(
      PostBackupChanges changes, StoreFixture cluster, Duration delay) {
    return RestoredTopicHold.findWaitReason(
        changes,
        cluster.test.cluster.getNewestMetadata().catalog().findStream("payments"),
        cluster.test.timeline.getWallMillis() + delay.toMillis());
  }

  private void runCommand(AdminCommand command) {
    AdminResult result = original.test.runCommand(1, command);
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
    original.runSeconds(3);
  }

  private String createBackup() {
    return store.tryBackup(original.test.cluster, List.of(), 8);
  }

  private StoreFixture restoreCluster(String id) throws IOException {
    StoreFixture copy =
        new StoreFixture(2, 3, storage, store.openRepository().readRestorePoint(id));
    copy.runSeconds(60);
    return copy;
  }

  private long computeRestoredExpiryTime(String id) throws IOException {
    StreamSchema stream =
        store.openRepository().readRestorePoint(id).metadata().catalog().findStream("payments");
    return stream.computeExpiryTime(original.test.timeline.getWallMillis());
  }

  private Map<String, Object> createEvent(Duration age) {
    return createEvent("c", age);
  }

  private Map<String, Object> createEvent(String card, Duration age) {
    long eventTime = original.test.timeline.getWallMillis() - age.toMillis();
    return Map.of("event_id", "e" + eventTime, "event_time", eventTime, "card", card);
  }

  private static WriteStatus writeEvent(StoreFixture cluster, Map<String, Object> event) {
    List<WriteResult> results =
        cluster.test.writeEvents(cluster.test.connectClient(), "payments", List.of(event));
    return results.getFirst().status();
  }
}

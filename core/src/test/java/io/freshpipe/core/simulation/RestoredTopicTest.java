package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.metadata.topic.RestoredTopicHold;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.operations.backup.UploadHistory;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Restores of a backup after which the source changed a topic, or a stream that reads one. */
class RestoredTopicTest {
  private static final String NEW_STREAM =
      "retention: 1d, fields: {card: string}, keys: {card: card}";

  private static final String LOOKUP =
      "fields: {category: string}, lookups: {category: {table: shops, key: card, field: category}}";

  private final ObjectStorage storage = StoreFixture.createStorage(false);
  private final SlowStore store = new SlowStore(storage.store(), () -> {});
  private final StoreFixture original = new StoreFixture(1, 3, storage, null);
  private final List<StoreFixture> clusters = new ArrayList<>(List.of(original));

  @AfterEach
  void closeClusters() {
    clusters.forEach(StoreFixture::close);
  }

  @ParameterizedTest
  @CsvSource({"none, a", "none, a b", "none, a none", "a, b", "a, none", "a, none a"})
  void topicChangeMakesViewsStaleUntilTheLossIsAccepted(String topic, String laterTopics)
      throws IOException {
    applyStream(original, "payments", formatTopic(topic));
    String id = createBackup(original);
    for (String laterTopic : laterTopics.split(" ", -1)) {
      applyStream(original, "payments", formatTopic(laterTopic));
    }
    StoreFixture copy = restoreCluster(id);

    // The simulator has no reader, so any topic would make the view stale by itself.
    applyStream(copy, "payments", formatTopic("none"));
    assertThat(readStatus(copy)).isNotEqualTo(ReadStatus.FRESH);

    acceptLoss(copy, "payments");
    assertThat(readStatus(copy)).isEqualTo(ReadStatus.FRESH);
    assertThat(getCatalog(copy).getPostBackupChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a, 0", "b, 1", "none, 1"})
  void latestReportsATopicThatEndedAfterItsPositions(String laterTopic, int expectedCount)
      throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    UploadHistory.writePositions(
        store,
        original.test.cluster.getNewestMetadata().history(),
        List.of(TopicState.createUnread(new TopicKey(1, 1))),
        original.test.timeline.getWallMillis() - 3000);
    applyStream(original, "payments", formatTopic(laterTopic));
    // The positions must show the change, since its time is no longer in the lost seconds.
    original.runSeconds(3);

    assertThat(readCatalog("latest").findStream("payments").sources())
        .filteredOn(PostBackupChanges.SOURCE_NAME::equals)
        .hasSize(expectedCount);
  }

  @Test
  void changeThatLosesNoRecordNeedsNoStep() throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    String id = createBackup(original);
    applyStream(original, "payments", "on_unknown_field: reject");
    applyStream(original, "refunds", NEW_STREAM);

    assertThat(readCatalog(id).getPostBackupChanges()).isEmpty();
    assertThat(readCatalog("latest").getPostBackupChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"topic: {cluster: main, name: b}", "on_unknown_field: reject"})
  void uploadFromBeforeTheBackupIsNoChange(String setting) throws IOException {
    applyStream(original, "payments", "on_unknown_field: ignore, " + formatTopic("a"));
    List<String> uploadNames = listMetadataObjects();
    byte[] upload = store.readObject(uploadNames.getLast());
    applyStream(original, "payments", setting);
    String id = createBackup(original);
    listMetadataObjects().forEach(original.store.objects::deleteObject);
    store.writeObject(uploadNames.getLast(), upload);

    assertThat(readCatalog(id).getPostBackupChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a | fields: {fee: long} | [fee]",
        "a | keys: {holder: card} | [card as the key holder]",
        "a | on_unknown_field: ignore | on_unknown_field: ignore",
        "none | fields: {fee: long} | [fee]",
        "former | fields: {fee: long} | [fee]"
      })
  void topicWaitsForALaterSetting(String topic, String setting, String expectedReason)
      throws IOException {
    applyStream(original, "payments", "on_unknown_field: reject, " + formatTopic(topic));
    String id = createBackup(original);
    applyStream(original, "payments", formatTopic("a"));
    applyStream(original, "payments", setting);
    StoreFixture copy = restoreCluster(id);

    assertThat(findWaitReason(copy, "payments")).contains(expectedReason);
    applyStream(copy, "payments", formatTopic("a"));
    assertThat(findWaitReason(copy, "payments")).contains(expectedReason);

    applyStream(copy, "payments", setting);
    assertThat(findWaitReason(copy, "payments")).isNull();
    assertThat(getCatalog(copy).getPostBackupChanges()).hasSize(topic.equals("a") ? 0 : 1);
  }

  @Test
  void newStreamGetsItsChangesByNameAlsoAfterASecondRestore() throws IOException {
    String id = createBackup(original);
    applyStream(original, "refunds", NEW_STREAM);
    applyStream(original, "logins", NEW_STREAM + ", " + formatTopic("a"));
    applyStream(original, "logins", "retention: 7d");
    StoreFixture copy = restoreCluster(createBackup(restoreCluster(id)));

    applyStream(copy, "logins", NEW_STREAM + ", " + formatTopic("a"));
    applyStream(copy, "refunds", NEW_STREAM);

    assertThat(findWaitReason(copy, "logins")).contains("longer retention");
    assertThat(getCatalog(copy).findStream("logins").sources())
        .contains(PostBackupChanges.SOURCE_NAME);
    assertThat(getCatalog(copy).findStream("refunds").sources()).isEmpty();
    acceptLoss(copy, "logins");
    assertThat(findWaitReason(copy, "logins")).isNull();
    assertThat(getCatalog(copy).findStream("logins").sources()).containsExactly("kafka:a");
  }

  @Test
  void replacementWithAnEarlierTopicIsNoChange() throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    String olderId = createBackup(original);
    applyStream(original, "payments", formatTopic("b"));
    String newerId = createBackup(original);
    ClusterHistory history = restoreCluster(olderId).test.cluster.getNewestMetadata().history();
    store
        .openRepository()
        .setRole(ObjectKey.formatId(history.ids().getFirst()), RestoreRole.REPLACEMENT);

    assertThat(readCatalog(newerId).getPostBackupChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "c, false", "d, true"})
  void replacementWithALowerGenerationKeepsItsChanges(String topic, boolean hasTopicChange)
      throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    String olderId = createBackup(original);
    applyStream(original, "payments", formatTopic("b"));
    applyStream(original, "payments", formatTopic("c"));
    String newerId = createBackup(original);
    StoreFixture replacement = restoreCluster(olderId);
    ClusterHistory history = replacement.test.cluster.getNewestMetadata().history();
    store
        .openRepository()
        .setRole(ObjectKey.formatId(history.ids().getFirst()), RestoreRole.REPLACEMENT);
    // Each simulated cluster has its own clock, and the changes must follow the original's.
    while (replacement.test.timeline.getWallMillis() < original.test.timeline.getWallMillis()) {
      replacement.runSeconds(1);
    }
    applyStream(replacement, "payments", "fields: {fee: long}, " + formatTopic(topic));

    assertThat(readCatalog(newerId).getPostBackupChanges())
        .hasEntrySatisfying(
            "payments",
            changes -> {
              assertThat(changes.names()).contains("fee");
              assertThat(changes.hasTopicChange()).isEqualTo(hasTopicChange);
            });
  }

  @Test
  void sourceWithoutLaterChangesStaysUntilItsLossIsAccepted() throws IOException {
    String id = createBackup(original);
    applyStream(original, "payments", formatTopic("a"));
    // Release 0.3.0 drops laterChanges and keeps the source.
    Catalog catalog = readCatalog(id).withPostBackupChanges(Map.of());

    assertThat(LaterTopics.updateCatalog(catalog, 0).findStream("payments").sources())
        .contains(PostBackupChanges.SOURCE_NAME);
    assertThat(LaterTopics.acceptLoss(catalog, "refunds").findStream("payments").sources())
        .contains(PostBackupChanges.SOURCE_NAME);
    assertThat(LaterTopics.acceptLoss(catalog, "payments").findStream("payments").sources())
        .isEmpty();
  }

  @Test
  void topicWaitsForARevertedSetting() throws IOException {
    applyStream(original, "payments", "on_unknown_field: reject, " + formatTopic("a"));
    String id = createBackup(original);
    applyStream(original, "payments", "on_unknown_field: ignore");
    applyStream(original, "payments", "on_unknown_field: reject");
    applyStream(original, "payments", formatTopic("a") + ", on_invalid: reject_batch");
    StoreFixture copy = restoreCluster(id);

    assertThat(findWaitReason(copy, "payments")).contains("on_unknown_field: ignore");
    applyStream(copy, "payments", "on_unknown_field: ignore");
    assertThat(getCatalog(copy).getPostBackupChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a, false, true", "none, false, false", "none, true, true"})
  void heldTopicIsNotReadUnderALaterReject(
      String topic, boolean addsTopicBeforeReject, boolean isHeld) throws IOException {
    String laterSettings = "fields: {fee: long}, on_unknown_field: reject, " + formatTopic("a");
    applyStream(original, "payments", "on_unknown_field: ignore, " + formatTopic(topic));
    String id = createBackup(original);
    if (addsTopicBeforeReject) {
      applyStream(original, "payments", formatTopic("a"));
    }
    applyStream(original, "payments", laterSettings);
    StoreFixture copy = restoreCluster(id);

    applyStream(copy, "payments", laterSettings);
    assertThat(findWaitReason(copy, "payments") != null).isEqualTo(isHeld);

    applyStream(copy, "payments", "on_unknown_field: ignore");
    assertThat(findWaitReason(copy, "payments")).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "No hold remains until the reader reaches the offsets of the original 'reject'",
      withExceptions = AssertionFailedError.class)
  void backlogWithoutAHoldIsNotReadUnderALaterReject() throws IOException {
    applyStream(original, "payments", "on_unknown_field: ignore, " + formatTopic("a"));
    String id = createBackup(original);
    applyStream(original, "payments", "on_unknown_field: reject");
    StoreFixture copy = restoreCluster(id);

    // The simulator has no reader, so the whole backlog is unread.
    applyStream(copy, "payments", "on_unknown_field: reject");

    assertThat(findWaitReason(copy, "payments") != null).isTrue();
  }

  @Test
  void settingThatWasRevertedBeforeTheBackupIsNoChange() throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    applyStream(original, "payments", "on_unknown_field: reject");
    String id = createBackup(original);
    applyStream(original, "refunds", NEW_STREAM);

    assertThat(readCatalog(id).getPostBackupChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"none, false", "a, true"})
  void latestWaitsForASettingThatEndedInItsLostSeconds(String topic, boolean isHeld)
      throws IOException {
    applyStream(original, "payments", formatTopic(topic));
    applyStreamInLostSeconds("on_unknown_field: reject");

    assertThat(findWaitReason(restoreCluster("latest"), "payments") != null).isEqualTo(isHeld);
  }

  @Test
  void latestReportsATopicThatStartedAndEndedInItsLostSeconds() throws IOException {
    applyStreamInLostSeconds(formatTopic("a"), formatTopic("none"));

    assertThat(readCatalog("latest").findStream("payments").sources())
        .contains(PostBackupChanges.SOURCE_NAME);
  }

  @Test
  void latestIgnoresATopicThatEndedBeforeItsLostSeconds() throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    applyStream(original, "payments", formatTopic("none"));
    original.runSeconds(3);

    assertThat(readCatalog("latest").getPostBackupChanges()).isEmpty();
  }

  @Test
  void sourceCanBeRetiredByAReleaseWithoutLaterChanges() throws IOException {
    String id = createBackup(original);
    applyStream(original, "payments", formatTopic("a"));
    Catalog catalog = readCatalog(id).withPostBackupChanges(Map.of());
    String pipeline =
        "streams: {payments: {retired_sources: ['%s']}}".formatted(PostBackupChanges.SOURCE_NAME);

    assertThat(catalog.findStream("payments").sources()).isNotEmpty();
    assertThat(PipelineCompiler.apply(catalog, pipeline, 0).catalog().findStream("payments"))
        .satisfies(stream -> assertThat(stream.sources()).isEmpty());
  }

  @Test
  void retiredSourceStaysUntilItsLossIsAccepted() throws IOException {
    String id = createBackup(original);
    applyStream(original, "payments", formatTopic("a"));
    StoreFixture copy = restoreCluster(id);

    applyStream(
        copy, "payments", "retired_sources: ['%s']".formatted(PostBackupChanges.SOURCE_NAME));

    assertThat(readStatus(copy)).isNotEqualTo(ReadStatus.FRESH);
  }

  @Test
  void acceptanceRemovesTheSourceUnderItsFormerName() {
    Catalog catalog = getCatalog(original);
    StreamSchema stream = catalog.findStream("payments").withSources(List.of("restore:topics"));

    assertThat(LaterTopics.acceptLoss(catalog.withStreams(List.of(stream)), "payments").streams())
        .allMatch(accepted -> accepted.sources().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void topicWithALookupWaitsUntilItIsReleased(boolean restoresLatest) throws IOException {
    applyTable(original);
    applyStream(original, "payments", LOOKUP + ", " + formatTopic("a"));
    String id = createBackup(original);
    StoreFixture copy = restoreCluster(restoresLatest ? "latest" : id);

    applyStream(copy, "payments", "fields: {fee: long}");
    assertThat(findWaitReason(copy, "payments"))
        .contains("table shops", "resend", "freshpipe accept-loss payments");

    acceptLoss(copy, "payments");
    assertThat(getCatalog(copy).getPostBackupChanges()).isEmpty();
  }

  @Test
  void topicWithAReferenceWaitsWhileItsReferencedStreamIsResent() throws IOException {
    applyStream(
        original,
        "refunds",
        "retention: 1d, fields: {card: string, paid_at: long}, keys: {card: card}, reference: {stream: payments, key: card, fields: {paid_at: event_time}}, "
            + formatTopic("a"));
    StoreFixture copy = restoreCluster(createBackup(original));

    assertThat(findWaitReason(copy, "refunds")).contains("stream payments");
    assertThat(getCatalog(copy).getPostBackupChanges()).containsOnlyKeys("refunds");
    assertThat(readStatus(copy)).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void streamWithoutATopicOrAnActiveLookupDoesNotWait() throws IOException {
    applyTable(original);
    applyStream(original, "payments", LOOKUP);
    assertThat(readCatalog(createBackup(original)).getPostBackupChanges()).isEmpty();

    applyStream(original, "payments", "lookups: {category: none}, " + formatTopic("a"));
    assertThat(readCatalog(createBackup(original)).getPostBackupChanges()).isEmpty();
  }

  @Test
  void laterLookupWaitsAfterItsApply() throws IOException {
    applyStream(original, "payments", formatTopic("a"));
    String id = createBackup(original);
    applyTable(original);
    applyStream(original, "payments", LOOKUP);
    StoreFixture copy = restoreCluster(id);

    applyTable(copy);
    applyStream(copy, "payments", LOOKUP);

    assertThat(findWaitReason(copy, "payments")).isNotNull().contains("table shops");
  }

  @Test
  void releaseKeepsTheWaitForALaterField() throws IOException {
    applyTable(original);
    applyStream(original, "payments", LOOKUP + ", " + formatTopic("a"));
    String id = createBackup(original);
    applyStream(original, "payments", "fields: {fee: long}");
    StoreFixture copy = restoreCluster(id);

    acceptLoss(copy, "payments");

    assertThat(findWaitReason(copy, "payments")).contains("[fee]");
  }

  @Test
  void removalOfATopicThatWaitsForItsLookupsIsReported() throws IOException {
    applyTable(original);
    applyStream(original, "payments", LOOKUP + ", " + formatTopic("a"));
    StoreFixture copy = restoreCluster(createBackup(original));

    applyStream(copy, "payments", formatTopic("none"));

    assertThat(readStatus(copy)).isNotEqualTo(ReadStatus.FRESH);
  }

  private static void applyTable(StoreFixture cluster) {
    runCommand(
        cluster,
        new AdminCommand.Apply(
            "tables: {shops: {key: shop, fields: {shop: string, category: string}}}", 0));
  }

  /** Leaves the store with the new metadata, and with the tails from before the changes. */
  private void applyStreamInLostSeconds(String... settings) throws IOException {
    original.runSeconds(3);
    Map<String, byte[]> tails = new HashMap<>();
    for (String name : listObjectNames("tails")) {
      tails.put(name, store.readObject(name));
    }
    for (String setting : settings) {
      applyStream(original, "payments", setting);
    }
    listObjectNames("tails").forEach(original.store.objects::deleteObject);
    for (Map.Entry<String, byte[]> tail : tails.entrySet()) {
      store.writeObject(tail.getKey(), tail.getValue());
    }
  }

  private List<String> listMetadataObjects() {
    return listObjectNames("metadata");
  }

  private List<String> listObjectNames(String prefix) {
    return original.store.objects.listObjects(prefix).stream()
        .map(object -> object.name())
        .toList();
  }

  private static String formatTopic(String name) {
    return name.equals("none") ? "topic: none" : "topic: {cluster: main, name: " + name + "}";
  }

  private static void applyStream(StoreFixture cluster, String name, String settings) {
    runCommand(cluster, new AdminCommand.Apply("streams: {%s: {%s}}".formatted(name, settings), 0));
  }

  private static void acceptLoss(StoreFixture cluster, String streamName) {
    runCommand(cluster, new AdminCommand.AcceptRestoreLoss(streamName));
  }

  private static void runCommand(StoreFixture cluster, AdminCommand command) {
    AdminResult result = cluster.test.runCommand(1, command);
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
    cluster.runSeconds(3);
  }

  private static ReadStatus readStatus(StoreFixture cluster) {
    KeyRead read = new KeyRead("totals", 1, StoreFixture.CARDS.getFirst());
    return cluster.test.readKey(cluster.client, read).status();
  }

  private static String findWaitReason(StoreFixture cluster, String streamName) {
    Catalog catalog = getCatalog(cluster);
    PostBackupChanges changes = catalog.getPostBackupChanges().get(streamName);
    return changes == null
        ? null
        : RestoredTopicHold.findWaitReason(
            changes, catalog.findStream(streamName), cluster.test.timeline.getWallMillis());
  }

  private static Catalog getCatalog(StoreFixture cluster) {
    return cluster.test.cluster.getNewestMetadata().catalog();
  }

  private Catalog readCatalog(String id) throws IOException {
    return store.openRepository().readRestorePoint(id).metadata().catalog();
  }

  private String createBackup(StoreFixture cluster) {
    return store.tryBackup(cluster.test.cluster, List.of(), 8);
  }

  private StoreFixture restoreCluster(String id) throws IOException {
    clusters.add(
        new StoreFixture(
            clusters.size() + 1, 3, storage, store.openRepository().readRestorePoint(id)));
    clusters.getLast().runSeconds(5);
    return clusters.getLast();
  }
}

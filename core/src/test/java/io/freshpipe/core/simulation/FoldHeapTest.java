package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.storage.history.HistoryResources;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the folds of a node hold together, and what a paused one gives up. */
class FoldHeapTest {
  private static final HeapBudget BUDGET = new HeapBudget(256 << 20);
  private static final int PARTITION_COUNT = 3;
  private static final String KEY = DirectedCluster.findKey(1, PARTITION_COUNT);
  private static final int SECTION_BYTES = 512 << 10;
  private static final String STREAMS =
      """
      streams:
        payments: {retention: 35d, fields: {card: string, amount: long}, keys: {card: card}}
      """;

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              0,
              PARTITION_COUNT,
              MILLISECOND,
              1L << 30,
              BUDGET.getHeapBytes(),
              3_600_000,
              new LogTuning(4 << 20, SECOND / 10, 250_000)));

  private SimulatedClient client;
  private long eventCount;

  @BeforeEach
  void createStream() {
    fixture.applyPipeline(1, STREAMS);
    client = fixture.connectClient();
  }

  @Test
  void replaysOfManyViewsShareOneLimit() {
    writeSegments(30, 10);
    List<String> views = IntStream.range(0, 16).mapToObj(index -> "view" + index).toList();
    applyViews(views, 1, 0);

    assertThat(
            measureMaxOpenFileCount(() -> views.stream().allMatch(this::isReady)) * SECTION_BYTES)
        .isPositive()
        .isLessThanOrEqualTo(BUDGET.getAccount(HeapShare.REPLAY_FOLDS).getMaxBytes());
    views.forEach(this::assertHasAllEvents);
  }

  @Test
  void wideViewFoldsFewerSegmentsAtOnce() {
    int featureCount = 200;
    writeSegments(12, 1024);
    applyViews(List.of("wide"), featureCount, 0);

    long projectionBytes = featureCount * 1024L * (Long.BYTES + 2);
    assertThat(measureMaxOpenFileCount(() -> isReady("wide")) * projectionBytes)
        .isPositive()
        .isLessThanOrEqualTo(BUDGET.getAccount(HeapShare.REPLAY_FOLDS).computeTaskBytes());
    assertHasAllEvents("wide");
  }

  @Test
  void pausedReplaysReleaseTheHeapThatAnotherNeeds() {
    writeSegments(30, 10);
    List<String> pausedViews = List.of("first", "second");
    startAndPauseViews(pausedViews);

    applyViews(List.of("third"), 1, 0);
    fixture.waitUntil(() -> isReady("third"));

    pausedViews.forEach(view -> fixture.runCommand(1, new AdminCommand.Resume(view, 1)));
    fixture.timeline.runFor(120 * SECOND);
    pausedViews.forEach(this::assertHasAllEvents);
  }

  @Test
  void cappedReplaysReleaseTheHeapThatAFasterOneNeeds() {
    // A build's first slice needs no permit, so one segment would end at once.
    writeSegments(12, 10);
    List<String> cappedViews = IntStream.range(0, 20).mapToObj(index -> "view" + index).toList();
    applyViews(cappedViews, 1, 1);
    fixture.timeline.runFor(3 * SECOND);

    applyViews(List.of("fast"), 1, 0);
    fixture.waitUntil(() -> isReady("fast"));
    assertThat(cappedViews).noneMatch(this::isReady);

    assertThat(
            fixture.timeline.runUntil(
                () -> cappedViews.stream().allMatch(this::isReady), 1200 * SECOND, SECOND))
        .isTrue();
    cappedViews.forEach(this::assertHasAllEvents);
  }

  @Test
  void threeCappedReplaysRunTogether() {
    // Two folds of all 30 segments would fill the heap.
    writeSegments(30, 10);
    List<String> views = List.of("first", "second", "third");
    for (int i = 0; i < views.size(); i++) {
      applyViews(List.of(views.get(i)), 1, 10 + i);
    }

    // The lowest cap allows the 300 events in 30 s.
    fixture.timeline.runFor(34 * SECOND);

    assertThat(views).allMatch(this::isReady);
    views.forEach(this::assertHasAllEvents);
  }

  @Test
  void eventsBeforeEveryWindowDoNotCountAgainstTheCap() {
    long expiredTime = fixture.timeline.getWallMillis() - 3 * 86_400_000L;
    fixture.writeEvents(
        client,
        "payments",
        IntStream.range(0, 300).mapToObj(_ -> createEvent(expiredTime)).toList());
    fixture.timeline.runFor(2 * SECOND);
    writeSegments(2, 10);

    applyViews(List.of("capped"), 1, 10);
    fixture.timeline.runFor(5 * SECOND);

    assertThat(isReady("capped")).isTrue();
  }

  @Test
  void pausedReplayReleasesSupersededSegments() {
    writeSegments(30, 10);
    startAndPauseViews(List.of("paused"));

    startSegmentMerge();

    fixture.waitUntil(() -> countMaxSegments() < 10);
  }

  @Test
  void cappedReplayLosesSupersededSegmentsBeforeTheDiskIsFull() {
    writeSegments(30, 40);
    applyViews(List.of("capped"), 1, 1);
    startSegmentMerge();
    fixture.timeline.runFor(30 * SECOND);
    assertThat(countMaxSegments()).isGreaterThan(30);

    listFileStores()
        .forEach(files -> files.setCapacityBytes(HistoryResources.DEFAULT_MIN_FREE_BYTES));
    writeSegments(2, 1);

    assertThat(countMaxSegments()).isLessThan(10);
    assertThat(isReady("capped")).isFalse();
    fixture.timeline.runUntil(() -> isReady("capped"), 2400 * SECOND, SECOND);
    assertHasAllEvents("capped");
  }

  @Test
  void pausedReplayDoesNotBlockBackfillInThePartitionWithItsGroupId() {
    writeSegments(30, 10);
    // Only a time that the segments cover needs a lookup.
    long eventTime = fixture.timeline.getWallMillis() - 20_000;
    startAndPauseViews(List.of("paused"));
    assertThat(fixture.cluster.getNewestMetadata().catalog().findView("paused", 1).listGroupIds())
        .containsExactly(1);

    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .writeBackfill(
                    List.of(
                        client.getCore().getEncoder().encode("payments", createEvent(eventTime))),
                    WriteOptions.DEFAULT,
                    results::addAll));

    fixture.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  /** Live segments are merged once a segment that is 3 minutes newer follows them. */
  private void startSegmentMerge() {
    fixture.timeline.runFor(200 * SECOND);
    writeSegments(1, 1);
  }

  /** Returns the most segment files on one node. */
  private long countMaxSegments() {
    return listFileStores().stream()
        .mapToLong(
            files ->
                files.listAllFiles().stream()
                    .filter(file -> file.name().endsWith("segment"))
                    .count())
        .max()
        .orElseThrow();
  }

  private void startAndPauseViews(List<String> views) {
    applyViews(views, 1, 10);
    fixture.timeline.runFor(3 * SECOND);
    views.forEach(view -> fixture.runCommand(1, new AdminCommand.Pause(view, 1)));
    fixture.timeline.runFor(SECOND);
    assertThat(listFileStores()).anyMatch(files -> files.getOpenHandleCount() > 0);
  }

  private void writeSegments(int segmentCount, int recordCount) {
    for (int segment = 0; segment < segmentCount; segment++) {
      assertThat(
              fixture.writeEvents(
                  client,
                  "payments",
                  IntStream.range(0, recordCount)
                      .mapToObj(_ -> createEvent(fixture.timeline.getWallMillis()))
                      .toList()))
          .allMatch(WriteResult::isAcknowledged);
      fixture.timeline.runFor(SECOND);
    }
  }

  private Map<String, Object> createEvent(long eventTime) {
    return Map.of("event_id", ++eventCount, "event_time", eventTime, "card", KEY, "amount", -1);
  }

  private void applyViews(List<String> views, int featureCount, long maxRate) {
    String features =
        IntStream.range(0, featureCount)
            .mapToObj(
                index ->
                    "count%d: {stream: payments, function: count, window: 1d, where: amount < %d}"
                        .formatted(index, index))
            .collect(Collectors.joining(", "));
    String yaml =
        views.stream()
            .map(
                view ->
                    "  %s: {version: 1, entity: card, features: {%s}}\n".formatted(view, features))
            .collect(Collectors.joining("", "views:\n", ""));
    fixture.cluster.sendAdminCommand(
        fixture.cluster.getMachines().getFirst(), new AdminCommand.Apply(yaml, maxRate), _ -> {});
  }

  private boolean isReady(String view) {
    ViewEntry entry = fixture.cluster.getNewestMetadata().catalog().findView(view, 1);
    return entry != null && entry.state() == ViewState.READY;
  }

  private void assertHasAllEvents(String view) {
    fixture.waitUntilReady(view, 1);
    assertThat(fixture.readKey(client, new KeyRead(view, 1, KEY)).features().getValue("count0"))
        .isEqualTo(eventCount);
  }

  /** A fold has one open file for each section whose buffers it holds. */
  private long measureMaxOpenFileCount(BooleanSupplier isFinished) {
    long[] maxCount = {0};
    assertThat(
            fixture.timeline.runUntil(
                () -> {
                  listFileStores()
                      .forEach(
                          files -> maxCount[0] = Math.max(maxCount[0], files.getOpenHandleCount()));
                  return isFinished.getAsBoolean();
                },
                30 * SECOND,
                MILLISECOND / 10))
        .isTrue();
    return maxCount[0];
  }

  private List<MemoryFileStore> listFileStores() {
    return fixture.cluster.getMachines().stream()
        .map(machine -> machine.getDisk().getFiles())
        .toList();
  }
}

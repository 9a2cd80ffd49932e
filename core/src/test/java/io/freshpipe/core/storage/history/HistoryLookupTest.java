package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryLookupTest {
  private static final long MINUTE_MILLIS = 60_000;

  private final RandomGenerator random = new SplittableRandom(2);
  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void findsExactlyTheCandidatesWithAnEqualIdentity() {
    for (int i = 0; i < 12; i++) {
      replica.sealBatches(log.appendRandomBatch(random, START_MILLIS + i * MINUTE_MILLIS, 4000));
    }
    replica.runTicks(3, log.getLastOffset(), START_MILLIS + 20 * MINUTE_MILLIS);
    List<TestEvent> probes = new ArrayList<>();
    BitSet candidates = new BitSet();
    BitSet expected = new BitSet();
    for (TestEvent stored : log.events) {
      int change = random.nextInt(10);
      candidates.set(probes.size(), change != 5);

      expected.set(probes.size(), change > 5 || (change == 4 && (stored.time() % 1000 == 0)));
      probes.add(
          new TestEvent(
              change == 0 ? 3 - stored.streamId() : stored.streamId(),
              change == 1 ? 3 - stored.entityId() : stored.entityId(),
              change == 2 ? stored.key() + "x" : stored.key(),
              change == 3 ? stored.eventId() + "x" : stored.eventId(),
              change == 4 ? stored.time() + 1 : stored.time(),
              List.of()));
    }
    assertThat(replica.findDuplicates(probes, candidates)).isEqualTo(expected);
    for (int i = 0; i < probes.size(); i += 97) {
      assertThat(replica.findDuplicates(List.of(probes.get(i))).get(0))
          .isEqualTo(expected.get(i) || !candidates.get(i));
    }
    assertThat(replica.files.getOpenHandleCount()).isZero();
  }

  /** A replay's job id is its group id, which can equal a partition's number. */
  @Test
  void backfillLookupSharesNoJobWithAReplay() {
    TestEvent event = TestEvent.create("a", "1", START_MILLIS);
    replica.sealBatches(log.appendBatch(START_MILLIS, false, List.of(event)));

    assertThat(replica.findMatch(event, true)).isNotNull();

    assertThat(replica.executor.getSubmittedClasses()).endsWith(WorkClass.REPLAY);
    assertThat(replica.executor.getLastJobId()).isEqualTo(TaskExecutor.BACKFILL_JOB_ID);
  }

  @Test
  void measuresOnlyTheSlowReadsOfLiveLookups() {
    TestEvent event = TestEvent.create("a", "1", START_MILLIS);
    replica.sealBatches(log.appendBatch(START_MILLIS, false, List.of(event)));
    replica.readDurationNanos = 1_000_000;
    replica.findMatch(event, /* isBackfill= */ false);
    replica.readDurationNanos = 4_000_000;
    replica.findMatch(event, /* isBackfill= */ true);
    long startReadCount = replica.files.getReadCount();

    replica.findMatch(event, /* isBackfill= */ false);

    assertThat(replica.resources.getSlowReadNanos())
        .isPositive()
        .isEqualTo((replica.files.getReadCount() - startReadCount) * replica.readDurationNanos);
  }

  @Test
  void locatesEventOfHotKeyInFewReads() {
    List<TestEvent> events =
        IntStream.range(0, 200_000)
            .mapToObj(i -> TestEvent.create("hot", "e" + i, random.nextInt(1000)))
            .toList();
    replica.sealBatches(log.appendBatch(START_MILLIS, true, events));
    for (int i = 0; i < 100; i++) {
      assertThat(replica.findDuplicates(List.of(events.get(i * 2000))).get(0)).isTrue();
    }
    // A filter page, then the keys and offsets, event times, log append times and ids of one block.
    assertThat(replica.files.getReadCount()).isLessThan(100 * 5);
    assertThat(replica.files.getReadBytes()).isLessThan(100 * 50_000);
  }

  @Test
  void failsOnlyWhereMissingOffsetsCouldChangeTheAnswer() {
    TestEvent ahead = TestEvent.create("a", "1", START_MILLIS + 50 * MINUTE_MILLIS);
    TestEvent stored = TestEvent.create("a", "2", START_MILLIS);
    replica.sealBatches(log.appendBatch(START_MILLIS, false, List.of(ahead)));
    replica.sealBatches(log.appendBatch(START_MILLIS, false, List.of(stored)));
    replica.files.deletePath(replica.files.listAllFiles().getFirst().name());
    TestReplica incomplete = new TestReplica(replica.files);
    incomplete.runTicks(1, 2, START_MILLIS);

    assertThatThrownBy(() -> incomplete.findDuplicates(List.of(ahead)))
        .hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(() -> scanRecentIds(incomplete, ahead.time(), new ArrayList<>()))
        .hasCauseInstanceOf(IOException.class);
    TestEvent later = TestEvent.create("a", "3", ahead.time() + 1);
    // The missing record may be a backfill row on the whole second.
    assertThatThrownBy(() -> incomplete.findDuplicates(List.of(later)))
        .hasCauseInstanceOf(IOException.class);
    TestEvent nextSecond = TestEvent.create("a", "3", ahead.time() + 1000);
    assertThat(incomplete.findDuplicates(List.of(stored, nextSecond)).stream()).containsExactly(0);
    assertThat(incomplete.history.getRecentAfterOffset(ahead.time())).isZero();
    assertThat(incomplete.history.getRecentAfterOffset(later.time())).isEqualTo(2);
    assertThat(scanRecentIds(incomplete, later.time(), new ArrayList<>())).isEqualTo(ahead.time());
  }

  @Test
  void scansRecentLiveRecordsAndBoundsTheOthers() {
    long minTime = START_MILLIS + 3 * MINUTE_MILLIS;
    replica.sealBatches(
        log.appendBatch(START_MILLIS, false, List.of(TestEvent.create("a", "oldest", 1))));
    log.appendBatch(
        START_MILLIS + 1,
        false,
        List.of(
            TestEvent.create("a", "old", START_MILLIS), TestEvent.create("a", "ahead", minTime)));
    replica.sealBatches(log.batches.subList(1, 2));
    log.appendBatch(minTime, false, List.of(TestEvent.create("b", "late", 2)));
    log.appendBatch(minTime + 9, true, List.of(TestEvent.create("b", "imported", minTime + 5)));
    replica.sealBatches(log.batches.subList(2, 4));

    List<String> yielded = new ArrayList<>();
    assertThat(scanRecentIds(replica, minTime, yielded)).isEqualTo(minTime + 5);
    assertThat(yielded).containsExactly("a ahead " + (START_MILLIS + 1), "b late " + minTime);
    assertThat(replica.history.getRecentAfterOffset(minTime)).isEqualTo(1);

    assertThat(scanRecentIds(new TestReplica(), minTime, yielded)).isEqualTo(Long.MIN_VALUE);
  }

  private static long scanRecentIds(TestReplica source, long minTime, List<String> yielded) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    source.history.scanRecentRecords(
        /* jobId= */ 0,
        Long.MAX_VALUE,
        minTime,
        Catalog.EMPTY,
        (_, _, key, keyStart, keyLength, id, idStart, idLength, _, _, logAppendTime, _, _) ->
            yielded.add(
                String.join(
                    " ",
                    new String(key, keyStart, keyLength, StandardCharsets.UTF_8),
                    new String(id, idStart, idLength, StandardCharsets.UTF_8),
                    Long.toString(logAppendTime))),
        result::complete,
        result::completeExceptionally);
    return source.awaitResult(result);
  }
}

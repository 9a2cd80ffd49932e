package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuplicateMatchTest {
  private static final long SECOND_START = START_MILLIS - 1000;

  private final TestLog log = new TestLog();

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void matchesAWholeSecondWithRecordsOfThatSecondOnly(int version) throws IOException {
    TestReplica replica = LogAppendTimeTest.createVersion2Replica(log);
    if (version == 3) {
      replica = new TestReplica();
      replica.sealBatches(log.batches);
    }

    assertThat(replica.findMatch(TestEvent.create("a", "live", SECOND_START, "blocked", 5L), true))
        .usingRecursiveComparison()
        .ignoringFields("event", "minTime")
        .isEqualTo(new DuplicateMatch(false, 0));
    assertThat(replica.findMatch(TestEvent.create("a", "live", SECOND_START, "blocked", 6L), true))
        .usingRecursiveComparison()
        .ignoringFields("event", "minTime")
        .isEqualTo(new DuplicateMatch(true, 0));
    assertThat(replica.findMatch(TestEvent.create("a", "live", SECOND_START), false))
        .usingRecursiveComparison()
        .ignoringFields("event", "minTime")
        .isEqualTo(new DuplicateMatch(true, 0));
    assertThat(replica.findMatch(TestEvent.create("a", "imported", SECOND_START), false))
        .isNotNull();
    assertThat(replica.findMatch(TestEvent.create("a", "imported", SECOND_START), true))
        .isNotNull();
    for (long difference : new long[] {-1000, 1, 1000}) {
      assertThat(replica.findMatch(TestEvent.create("a", "live", SECOND_START + difference), true))
          .isNull();
      assertThat(replica.findMatch(TestEvent.create("a", "live", SECOND_START + difference), false))
          .isNull();
    }
    assertThat(replica.findDuplicates(log.events).cardinality()).isEqualTo(3);
  }

  @Test
  void recentScanSkipsSegmentsThatTheLogStillHas() {
    TestLog recentLog = new TestLog();
    TestReplica replica = new TestReplica();
    for (int i = 1; i <= 2; i++) {
      replica.sealBatches(
          recentLog.appendBatch(START_MILLIS, false, List.of(TestEvent.create("a", "e-" + i, i))));
    }
    List<Long> eventTimes = new ArrayList<>();
    CompletableFuture<Long> result = new CompletableFuture<>();

    replica.history.scanRecentRecords(
        0,
        /* throughOffset= */ 1,
        START_MILLIS,
        Catalog.EMPTY,
        (_, _, _, _, _, _, _, _, _, eventTime, _, _, _) -> eventTimes.add(eventTime),
        result::complete,
        result::completeExceptionally);
    replica.awaitResult(result);

    assertThat(eventTimes).containsExactly(1L);
  }

  @Test
  void upgradesOnlySegmentWhoseFilterALookupCouldNotUse() throws IOException {
    TestReplica replica = LogAppendTimeTest.createVersion2Replica(log);
    List<Integer> versions = new ArrayList<>();
    for (long eventTime : new long[] {SECOND_START + 250, SECOND_START, SECOND_START}) {
      assertThat(replica.findMatch(TestEvent.create("a", "live", eventTime), true)).isNotNull();
      replica.runTicks(2, 3, START_MILLIS + 600_000);
      versions.add(
          replica
              .getRanges(0, 3)
              .getFirst()
              .getSegment()
              .getSummary()
              .sections()
              .getFirst()
              .version());
    }

    assertThat(versions).containsExactly(2, 3, 3);
  }

  @Test
  void reportsConflictOnlyIfNoCopyHasEqualFields() {
    TestReplica replica = new TestReplica();
    for (long amount = 1; amount <= 2; amount++) {
      replica.sealBatches(
          log.appendBatch(
              START_MILLIS + amount,
              false,
              List.of(TestEvent.create("a", "1", SECOND_START + amount, amount))));
    }

    for (long amount = 1; amount <= 2; amount++) {
      assertThat(replica.findMatch(TestEvent.create("a", "1", SECOND_START, amount, null), true))
          .usingRecursiveComparison()
          .ignoringFields("event", "minTime")
          .isEqualTo(new DuplicateMatch(false, START_MILLIS + amount));
    }
    assertThat(
            replica.findMatch(TestEvent.create("a", "1", SECOND_START, 1L, 0L), true).isConflict())
        .isTrue();
  }

  @Test
  void hashesFieldsOfEveryTypeAlikeInLogAndHistory() {
    TestReplica replica = new TestReplica();
    replica.sealBatches(log.appendRandomBatch(new SplittableRandom(6), START_MILLIS, 3000));
    List<Integer> expected = new ArrayList<>();
    RecordCursor cursor = new RecordCursor();
    log.batches.getFirst().resetCursor(cursor);
    while (cursor.next()) {
      expected.add(FieldHasher.hashFields(cursor, null));
    }

    List<Integer> hashes = new ArrayList<>();
    CompletableFuture<Long> result = new CompletableFuture<>();
    replica.history.scanRecentRecords(
        /* jobId= */ 0,
        Long.MAX_VALUE,
        0,
        Catalog.EMPTY,
        (_, _, _, _, _, _, _, _, hash, _, _, _, _) -> hashes.add(hash),
        result::complete,
        result::completeExceptionally);
    replica.awaitResult(result);

    assertThat(hashes.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void matchesACopyAtTheStartOfItsSecond() {
    TestReplica replica = new TestReplica();
    replica.sealBatches(
        log.appendBatch(START_MILLIS, true, List.of(TestEvent.create("a", "row", SECOND_START))));
    replica.sealBatches(
        log.appendBatch(START_MILLIS, false, List.of(TestEvent.create("a", "live", SECOND_START))));

    for (String id : List.of("row", "live")) {
      for (boolean isBackfill : new boolean[] {false, true}) {
        assertThat(replica.findMatch(TestEvent.create("a", id, SECOND_START + 999), isBackfill))
            .isNotNull();
        assertThat(replica.findMatch(TestEvent.create("a", id, SECOND_START + 1000), isBackfill))
            .isNull();
        assertThat(replica.findMatch(TestEvent.create("a", id, SECOND_START - 1), isBackfill))
            .isNull();
      }
    }
  }
}

package io.freshpipe.core.log.deduplication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.freshpipe.protocol.record.RecordKind;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
  private static final long NOW = 1_799_323_200_000L;

  private final RecentIds ids = new RecentIds();

  @Test
  void countsRestampedLiveResendOnceWithinTwoMinutesOnly() {
    selectIdentity("c-1", "p-1");
    ids.addRecord(NOW, true, NOW);

    assertThat(containsCopy(NOW + 120_000, true, NOW + 120_000)).isTrue();
    assertThat(containsCopy(NOW + 130_000, true, NOW + 130_000)).isFalse();
    assertThat(containsCopy(NOW, true, NOW + 130_000)).isTrue();
  }

  @Test
  void measuresTheResendWindowBetweenSendTimes() {
    long firstTime = NOW - 86_400_000;
    ids.selectSendTime(firstTime);
    // The later records resize the table.
    for (int i = 0; i < 2000; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(firstTime, true, NOW);
    }

    selectIdentity("c-1", "p-0");
    ids.selectSendTime(firstTime + 120_000);
    assertThat(containsCopy(firstTime + 3_600_000, true, NOW)).isTrue();
    assertThat(ids.isInResendWindow(NOW)).isTrue();
    ids.selectSendTime(firstTime + 130_000);
    assertThat(containsCopy(firstTime + 5000, true, NOW)).isFalse();
    assertThat(ids.isInResendWindow(NOW)).isFalse();
    assertThat(containsCopy(firstTime, true, NOW)).isTrue();
    ids.selectSendTime(0);
    assertThat(containsCopy(NOW, true, NOW)).isFalse();
  }

  @Test
  void comparesEventTimesIfAnotherLeaderHadTheFirstSendTime() {
    long firstTime = NOW - 86_400_000;
    selectIdentity("c-1", "p-1");
    ids.addRecord(firstTime, true, NOW);

    ids.selectSendTime(firstTime + 5000);
    assertThat(containsCopy(firstTime + 5000, true, NOW)).isTrue();
    ids.selectSendTime(firstTime + 600_000);
    assertThat(containsCopy(firstTime + 600_000, true, NOW)).isFalse();
  }

  @Test
  void findsARestampedResendThatIsReadMinutesAfterItsFirstCopy() {
    selectIdentity("c-1", "p-1");
    ids.addRecord(NOW, true, NOW);

    ids.selectSendTime(NOW + 2000);
    assertThat(containsCopy(NOW + 2000, true, NOW + 600_000)).isTrue();
  }

  @Test
  void matchesBackfillOnlyWithTheSameEventTime() {
    selectIdentity("c-1", "live");
    ids.addRecord(NOW, true, NOW);
    assertThat(containsCopy(NOW, false, NOW)).isTrue();
    assertThat(containsCopy(NOW - 1, false, NOW)).isFalse();

    selectIdentity("c-1", "backfilled");
    ids.addRecord(NOW - 5, false, NOW);
    assertThat(containsCopy(NOW - 5, true, NOW)).isTrue();
    assertThat(containsCopy(NOW, true, NOW)).isFalse();
  }

  @Test
  void separatesKeyFromEventId() {
    selectIdentity("1", "23");
    ids.addRecord(NOW, true, NOW);

    selectIdentity("12", "3");
    assertThat(containsCopy(NOW, true, NOW)).isFalse();
  }

  @Test
  void forgetsRecordWhoseEntryWasDiscarded() {
    selectIdentity("c-1", "p-1");
    ids.addRecord(NOW, true, NOW);
    ids.discardRecord(NOW, /* isAlias= */ false);

    assertThat(containsCopy(NOW, true, NOW)).isFalse();
  }

  @Test
  void evictsOnlyWhatAHistoryLookupWouldFind() {
    SplittableRandom random = new SplittableRandom(1);
    int recordCount = 50_000;
    long[] eventTimes = new long[recordCount];
    long logAppendTime = NOW;
    for (int i = 0; i < recordCount; i++) {
      logAppendTime = NOW + i * 20L;
      boolean isLive = random.nextInt(10) > 0;
      eventTimes[i] =
          isLive
              ? logAppendTime + random.nextLong(-600_000, 300_000)
              : NOW - random.nextLong(1_000_000);
      ids.evictIds(new RecentIds.EvictionLimit(logAppendTime - 30_000, logAppendTime));
      selectIdentity("c-" + i % 100, "p-" + i);
      ids.addRecord(eventTimes[i], isLive, logAppendTime);
    }

    int evictedCount = 0;
    for (int i = 0; i < recordCount; i++) {
      selectIdentity("c-" + i % 100, "p-" + i);
      if (!containsCopy(eventTimes[i], true, logAppendTime)) {
        evictedCount++;
        assertThat(ids.needsHistoryLookup(eventTimes[i])).isTrue();
        assertThat(NOW + i * 20L).isLessThan(logAppendTime - 30_000);
      }
    }
    assertThat(evictedCount).isGreaterThan(recordCount / 2);
  }

  @Test
  void discardingKeepsEveryOtherRecord() {
    int recordCount = 5000;
    for (int i = 0; i < recordCount; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(NOW, true, NOW);
    }
    for (int i = 0; i < recordCount; i += 3) {
      selectIdentity("c-1", "p-" + i);
      ids.discardRecord(NOW, /* isAlias= */ false);
    }

    for (int i = 0; i < recordCount; i++) {
      selectIdentity("c-1", "p-" + i);
      assertThat(containsCopy(NOW, true, NOW)).isEqualTo(i % 3 != 0);
    }
  }

  @Test
  void steadyStreamKeepsEveryIdOfTheWindowWithinItsMemoryEstimate() {
    int windowCount = (int) RecentIds.RESEND_WINDOW_MILLIS;
    for (int i = 0; i < 4 * windowCount; i++) {
      ids.evictIds(new RecentIds.EvictionLimit(NOW + i, NOW + i));
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(NOW + i, true, NOW + i);
      selectIdentity("c-1", "p-" + Math.max(0, i - windowCount));
      if (!containsCopy(0, true, NOW + i)) {
        fail("the id from " + windowCount + " ms before record " + i + " is missing");
      }
    }

    assertThat(ids.getMemoryBytes()).isLessThan(windowCount * RecentIds.BYTES_PER_ID);
  }

  @Test
  void sealedCopiesOfRecentEventsTakeNoMoreMemoryThanLiveRecords() {
    int windowCount = (int) RecentIds.RESEND_WINDOW_MILLIS;
    for (int i = 0; i < 2 * windowCount; i++) {
      ids.evictIds(new RecentIds.EvictionLimit(NOW + i - 1000, NOW + i));
      selectIdentity("c-1", "p-" + i);
      ids.addLaggedRecord(NOW + i - 2000, NOW + i - 2000, NOW + i, RecordKind.EVENT);
      assertThat(ids.needsHistoryLookup(NOW + i - 100_000)).isFalse();
      int earlierIndex = Math.max(0, i - 100_000);
      selectIdentity("c-1", "p-" + earlierIndex);
      if (!containsCopy(NOW + earlierIndex - 2000, false, NOW + i)) {
        fail("the id of record " + earlierIndex + " is missing at record " + i);
      }
    }

    assertThat(ids.getMemoryBytes()).isLessThan(windowCount * RecentIds.BYTES_PER_ID);
  }

  @Test
  void discardingALaggedAliasKeepsItsBackfillRow() {
    long eventTime = NOW - 200_000;
    selectIdentity("c-1", "p-1");
    ids.addRecord(eventTime, false, NOW);
    ids.addAlias(eventTime, eventTime, NOW, RecordKind.ALIAS);

    ids.discardRecord(eventTime, /* isAlias= */ true);

    assertThat(ids.findMatch(eventTime, false, NOW).hasEvent()).isTrue();
  }

  @Test
  void unsealedCopyOutlastsItsResendWindow() {
    selectIdentity("c-1", "p-1");
    ids.addLaggedRecord(NOW - 100_000, NOW - 100_000, NOW, RecordKind.EVENT);

    ids.evictIds(new RecentIds.EvictionLimit(NOW, NOW + 60_000));

    assertThat(containsCopy(NOW - 100_000, true, NOW + 60_000)).isTrue();
  }

  @Test
  void futureDatedIdsExpireWithTheirLogAppendTimeAndCostOtherTimesNoLookup() {
    long futureTime = NOW + 290_500;
    for (int i = 0; i < 5000; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(futureTime, true, NOW);
    }
    assertThat(ids.needsHistoryLookup(futureTime)).isFalse();

    ids.evictIds(new RecentIds.EvictionLimit(NOW + 100_000, NOW + 130_000));

    assertThat(containsCopy(futureTime, true, NOW + 130_000)).isFalse();
    assertThat(ids.needsHistoryLookup(futureTime)).isTrue();
    assertThat(ids.needsHistoryLookup(futureTime - 500)).as("its whole second").isTrue();
    assertThat(ids.needsHistoryLookup(futureTime - 499)).isFalse();
    assertThat(ids.needsHistoryLookup(futureTime + 1)).isFalse();
  }

  @Test
  void punctualAndLateRecordsKeepTheirTimesAndBatchTagsThroughResizes() {
    for (int i = 0; i < 8000; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(NOW - 400_000 + 101L * i, true, NOW + i, i + 1);
    }

    for (int i = 0; i < 8000; i++) {
      selectIdentity("c-1", "p-" + i);
      long eventTime = NOW - 400_000 + 101L * i;
      assertThat(ids.findMatch(eventTime, true, NOW + 200_000).batchId()).isEqualTo(i + 1);
      assertThat(containsCopy(eventTime + 1, true, NOW + 200_000)).isEqualTo(eventTime % 1000 == 0);
      assertThat(containsCopy(eventTime + (1 << 19), true, NOW + 200_000)).isFalse();
      ids.discardRecord(eventTime, /* isAlias= */ false);
    }
  }

  @Test
  void idleLimitDoesNotEvictLaterRecords() {
    ids.evictIds(new RecentIds.EvictionLimit(NOW + 500_000, NOW + 625_000));
    for (int i = 0; i < 5000; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(NOW, false, NOW);
    }

    selectIdentity("c-1", "p-0");
    assertThat(containsCopy(NOW, false, NOW)).isTrue();
  }

  @Test
  void evictionNeverGrowsTheTable() {
    for (int i = 0; i < 5000; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(NOW, false, NOW + i);
      ids.indexRecords(1);
      long memoryBytes = ids.getMemoryBytes();
      ids.evictIds(new RecentIds.EvictionLimit(NOW + i * i / 5000, NOW + i));
      assertThat(ids.getMemoryBytes()).isLessThanOrEqualTo(memoryBytes);
    }

    ids.evictIds(new RecentIds.EvictionLimit(NOW + 6000, NOW + 6000));
    assertThat(ids.getMemoryBytes()).isZero();
  }

  @Test
  void droppedIndexIsRebuiltFromTheSlots() {
    int recordCount = 20_000;
    for (int i = 0; i < recordCount; i++) {
      selectIdentity("c-1", "p-" + i);
      ids.addRecord(NOW + 10L * i, true, NOW + 10L * i);
      ids.indexRecords(i % 3000 < 1500 ? 2 : 0);
    }
    ids.dropIndexes();
    ids.evictIds(new RecentIds.EvictionLimit(NOW + 100_000, NOW + 225_000));
    assertThat(ids.getMemoryBytes()).isLessThan(recordCount * 15L);

    for (int i = 0; i < recordCount; i++) {
      selectIdentity("c-1", "p-" + i);
      assertThat(containsCopy(NOW + 10L * i, true, NOW + 225_000)).isEqualTo(i >= recordCount / 2);
    }
  }

  @Test
  void matchesAWholeSecondWithRecordsOfThatSecondOnly() {
    selectIdentity("c-1", "live");
    ids.addRecord(NOW + 999, true, NOW);
    assertThat(containsCopy(NOW, false, NOW)).isTrue();
    assertThat(containsCopy(NOW + 1, false, NOW)).isFalse();
    assertThat(containsCopy(NOW + 1000, false, NOW)).isFalse();
    assertThat(containsCopy(NOW - 1000, false, NOW)).isFalse();
    assertThat(containsCopy(NOW, true, NOW + 200_000)).isTrue();
    for (long difference : new long[] {-1000, 1, 1000}) {
      assertThat(containsCopy(NOW + difference, true, NOW + 200_000)).isFalse();
    }

    selectIdentity("c-1", "backfilled");
    ids.addRecord(NOW + 505, false, NOW);
    assertThat(containsCopy(NOW, true, NOW)).isTrue();
    assertThat(containsCopy(NOW, false, NOW)).isTrue();
    assertThat(containsCopy(NOW + 1000, false, NOW)).isFalse();

    for (int fractionMillis = 1; fractionMillis < 1000; fractionMillis++) {
      selectIdentity("c-1", "row-" + fractionMillis);
      ids.addRecord(NOW + fractionMillis, false, NOW);
      assertThat(containsCopy(NOW, true, NOW)).as("a row at %d ms", fractionMillis).isTrue();
    }

    selectIdentity("c-1", "truncated");
    ids.addRecord(NOW, false, NOW);
    assertThat(containsCopy(NOW + 999, false, NOW)).isTrue();
    assertThat(containsCopy(NOW + 1001, false, NOW)).isFalse();
  }

  @Test
  void detectsConflictsAfterSlotsHaveMoved() {
    for (int i = 0; i < 6000; i++) {
      selectIdentity("c-1", "p-" + i, i);
      ids.addRecord(NOW, true, NOW);
    }
    for (int i = 0; i < 6000; i++) {
      selectIdentity("c-1", "p-" + i, i + i % 2);
      assertThat(ids.findMatch(NOW, true, NOW).isConflict()).isEqualTo(i % 2 == 1);
      ids.discardRecord(NOW, /* isAlias= */ false);
    }
  }

  private boolean containsCopy(long eventTime, boolean isLive, long nowMillis) {
    return ids.findMatch(eventTime, isLive, nowMillis) != null;
  }

  private void selectIdentity(String key, String eventId) {
    selectIdentity(key, eventId, 0);
  }

  private void selectIdentity(String key, String eventId, int fieldsHash) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    byte[] idBytes = eventId.getBytes(StandardCharsets.UTF_8);
    ids.selectIdentity(1, 1, keyBytes, 0, keyBytes.length, idBytes, 0, idBytes.length, fieldsHash);
  }
}

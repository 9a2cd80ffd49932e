package io.freshpipe.core.log.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.record.RecordKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Backfill rows with one key and one event id, which differ only in their times. */
class RepeatedBackfillIdTest {
  private static final long NOW = 1_799_323_200_000L;
  private static final int ROW_COUNT = 10_000;

  private final RecentIds ids = new RecentIds();

  @BeforeEach
  void addRows() {
    byte[] text = {'m'};
    ids.selectIdentity(1, 1, text, 0, 1, text, 0, 1, 0);
    for (int i = 0; i < ROW_COUNT; i++) {
      ids.addRecord(NOW - 2L * i - 1, false, NOW);
    }
  }

  /** Rows with one hash would have one shard and one probe sequence, which takes quadratic time. */
  @Test
  void rowsAreSpreadOverAllShards() {
    assertSpreadOverShards(ids, /* isLive= */ false);
  }

  /** Retries with one hash would take quadratic time too. */
  @Test
  void retryAliasesAreSpreadOverAllShardsAndFoundByTheirSecond() {
    RecentIds aliases = new RecentIds();
    byte[] text = {'m'};
    aliases.selectIdentity(1, 1, text, 0, 1, text, 0, 1, 0);
    for (int i = 1; i <= 100_000; i++) {
      aliases.addLiveRecord(NOW - i, NOW, RecordKind.RETRY_ALIAS);
    }
    aliases.addLiveRecord(NOW + 999, NOW, RecordKind.RETRY_ALIAS);
    assertThat(aliases.findMatch(NOW, false, NOW)).isNotNull();
    assertThat(aliases.findMatch(NOW + 998, true, NOW)).isNull();
    aliases.discardRecord(NOW + 999, /* isAlias= */ true);
    assertThat(aliases.findMatch(NOW, false, NOW)).isNull();

    assertSpreadOverShards(aliases, /* isLive= */ true);
  }

  @Test
  void discardingOneRowKeepsTheOthers() {
    for (int i = 0; i < ROW_COUNT; i += 2) {
      ids.discardRecord(NOW - 2L * i - 1, /* isAlias= */ false);
    }

    for (int i = 0; i < ROW_COUNT; i++) {
      assertThat(ids.findMatch(NOW - 2L * i - 1, false, NOW) != null).isEqualTo(i % 2 == 1);
    }
  }

  /** Evicts all but one record. Each later eviction then frees one shard of the index. */
  private static void assertSpreadOverShards(RecentIds table, boolean isLive) {
    table.addRecord(NOW, isLive, NOW + 300_000);
    table.dropIndexes();
    long slotBytes = table.getMemoryBytes();
    table.indexRecords(Integer.MAX_VALUE);
    long indexBytes = table.getMemoryBytes() - slotBytes;
    RecentIds.EvictionLimit limit = new RecentIds.EvictionLimit(NOW + 200_000, NOW + 200_000);
    table.evictIds(limit);

    for (int shard = 1; shard < 32; shard++) {
      long previousBytes = table.getMemoryBytes();
      table.evictIds(limit);
      assertThat(previousBytes - table.getMemoryBytes())
          .isBetween(indexBytes / 64, indexBytes / 16);
    }
  }
}

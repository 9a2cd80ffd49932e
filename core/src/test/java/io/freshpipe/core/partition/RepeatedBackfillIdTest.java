package io.freshpipe.core.partition;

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
    long totalBytes = ids.getMemoryBytes();
    ids.setEvictionLimit(new RecentIds.EvictionLimit(NOW + 1000, NOW + 1000));

    for (int shard = 0; shard < 32; shard++) {
      long previousBytes = ids.getMemoryBytes();
      ids.sweepNextShard();
      assertThat(previousBytes - ids.getMemoryBytes()).isBetween(totalBytes / 64, totalBytes / 16);
    }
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
    assertThat(aliases.findCopy(NOW, false, NOW)).isNotNull();
    assertThat(aliases.findCopy(NOW + 998, true, NOW)).isNull();
    aliases.discardRecord(NOW + 999, /* isAlias= */ true);
    assertThat(aliases.findCopy(NOW, false, NOW)).isNull();

    long totalBytes = aliases.getMemoryBytes();
    aliases.setEvictionLimit(new RecentIds.EvictionLimit(NOW + 200_000, NOW + 200_000));
    aliases.sweepNextShard();
    assertThat(totalBytes - aliases.getMemoryBytes()).isBetween(totalBytes / 64, totalBytes / 16);
  }

  @Test
  void discardingOneRowKeepsTheOthers() {
    for (int i = 0; i < ROW_COUNT; i += 2) {
      ids.discardRecord(NOW - 2L * i - 1, /* isAlias= */ false);
    }

    for (int i = 0; i < ROW_COUNT; i++) {
      assertThat(ids.findCopy(NOW - 2L * i - 1, false, NOW) != null).isEqualTo(i % 2 == 1);
    }
  }
}

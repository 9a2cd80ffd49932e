package io.freshpipe.core.storage.rowstore;

/**
 * Detects the keys of one store that are read several times a second, with a direct-mapped table of
 * their hashes. A wrong result only changes the form in which a row is cached.
 */
final class HotRowDetector {
  private static final int SLOT_COUNT = 64;

  /** A key is hot after this many further reads, each within the gap of the one before. */
  private static final int MIN_REPEAT_COUNT = 3;

  private static final int MAX_GAP_MILLIS = 1000;

  // A slot's cells.
  private static final int HASH = 0;
  private static final int READ_TIME = 1;
  private static final int REPEAT_COUNT = 2;
  private static final int STRIDE = 3;

  private int[] cells = {};

  /** Records a read of the key with {@code hash}, and returns whether that key is hot. */
  boolean recordRead(int hash, long timeMillis) {
    if (cells.length == 0) {
      cells = new int[SLOT_COUNT * STRIDE];
    }
    int base = (hash & (SLOT_COUNT - 1)) * STRIDE;
    boolean isRepeat =
        cells[base + HASH] == hash && (int) timeMillis - cells[base + READ_TIME] <= MAX_GAP_MILLIS;
    cells[base + HASH] = hash;
    cells[base + READ_TIME] = (int) timeMillis;
    cells[base + REPEAT_COUNT] =
        isRepeat ? Math.min(MIN_REPEAT_COUNT, cells[base + REPEAT_COUNT] + 1) : 0;
    return cells[base + REPEAT_COUNT] == MIN_REPEAT_COUNT;
  }
}

package io.freshpipe.core.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteWriter;

/**
 * A Bloom filter of event identities: key, event id and the second of the event time. All bits of
 * an event lie in one checksummed page, so a probe needs one read. An event in a block that holds a
 * single key is added a second time with the block's index, which locates it among a hot key's
 * blocks.
 */
final class EventFilter {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MAX_PAGE_BYTES = 4096;

  private static final int PROBE_COUNT = 8;
  private static final long MULTIPLIER = 0xD1342543DE82EF95L;

  private final int pageCount;
  private final int pageBytes;
  private final byte[] pages;

  EventFilter(long entryCount, int bitsPerEntry) {
    long bitBytes = Math.ceilDiv(entryCount * bitsPerEntry, Byte.SIZE) + Long.BYTES;
    pageCount =
        Math.toIntExact(Math.ceilDiv(bitBytes, MAX_PAGE_BYTES - SegmentFormat.CHECKSUM_BYTES));
    pageBytes = (int) Math.ceilDiv(bitBytes, pageCount) + SegmentFormat.CHECKSUM_BYTES;
    pages = new byte[Math.multiplyExact(pageCount, pageBytes)];
  }

  static long hashBytes(byte[] source, int start, int length) {
    return HASHER.hashBytesToLong(source, start, length);
  }

  static long truncateToSecond(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, 1000);
  }

  static long hashEvent(long keyHash, long eventIdHash, long eventTime) {
    return HASHER.hashLongLongLongToLong(keyHash, eventIdHash, eventTime);
  }

  static long hashLocation(long eventHash, int blockIndex) {
    return HASHER.hashLongLongToLong(eventHash, blockIndex);
  }

  /** Returns an event's page. The result never decreases with the hash's upper 32 bits. */
  static int selectPage(long eventHash, int pageCount) {
    return scaleHash(eventHash, pageCount);
  }

  /** Tests an entry: the result of {@link #hashEvent} or {@link #hashLocation}. */
  static boolean mayContain(byte[] page, long entryHash) {
    return mayContain(page, 0, page.length, entryHash);
  }

  boolean mayContainEvent(long eventHash) {
    return mayContain(pages, selectPage(eventHash, pageCount) * pageBytes, pageBytes, eventHash);
  }

  private static boolean mayContain(byte[] pages, int pageStart, int pageBytes, long entryHash) {
    int bitCount = (pageBytes - SegmentFormat.CHECKSUM_BYTES) * Byte.SIZE;
    long state = entryHash;
    for (int i = 0; i < PROBE_COUNT; i++) {
      state = state * MULTIPLIER + 1;
      int bit = scaleHash(state, bitCount);
      if ((pages[pageStart + (bit >>> 3)] & 1 << (bit & 7)) == 0) {
        return false;
      }
    }
    return true;
  }

  void addEntry(long eventHash, long entryHash) {
    int pageStart = selectPage(eventHash, pageCount) * pageBytes;
    int bitCount = (pageBytes - SegmentFormat.CHECKSUM_BYTES) * Byte.SIZE;
    long state = entryHash;
    for (int i = 0; i < PROBE_COUNT; i++) {
      state = state * MULTIPLIER + 1;
      int bit = scaleHash(state, bitCount);
      pages[pageStart + (bit >>> 3)] |= (byte) (1 << (bit & 7));
    }
  }

  void writePage(int pageIndex, ByteWriter output) {
    SegmentFormat.writeChecksum(pages, pageIndex * pageBytes, pageBytes);
    output.writeRaw(pages, pageIndex * pageBytes, pageBytes);
  }

  int getPageCount() {
    return pageCount;
  }

  int getPageBytes() {
    return pageBytes;
  }

  private static int scaleHash(long hash, int bound) {
    return (int) (((hash >>> Integer.SIZE) * bound) >>> Integer.SIZE);
  }
}

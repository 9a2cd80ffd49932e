package io.freshpipe.core.storage.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteWriter;
import java.util.stream.IntStream;

/**
 * A Bloom filter of event identities: key, event id and the second of the event time. All bits of
 * an event lie in one checksummed page, so a probe needs one read. An event in a block that holds a
 * single key is added a second time with the block's index, which locates it among a hot key's
 * blocks.
 *
 * <p>If a section's keys are its event ids, its largest filter also has each key alone, for {@link
 * StoredKeySearch}. Every page of such a filter has marker entries, which tell it from one without
 * keys.
 */
final class EventFilter {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MAX_PAGE_BYTES = 4096;

  private static final int PROBE_COUNT = 8;

  /** Their 64 bits are set by chance in one of 10^19 half-full pages. */
  private static final int KEY_MARKER_COUNT = 8;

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

  /** Returns whether the filter of {@code page} has an entry for each key of its section. */
  static boolean hasKeyMarkers(byte[] page) {
    return IntStream.range(0, KEY_MARKER_COUNT)
        .allMatch(marker -> mayContain(page, hashLocation(0, marker)));
  }

  /** Declares that every key of the section is added. */
  void addKeyMarkers() {
    for (int page = 0; page < pageCount; page++) {
      for (int marker = 0; marker < KEY_MARKER_COUNT; marker++) {
        setBits(page * pageBytes, hashLocation(0, marker));
      }
    }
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
    setBits(selectPage(eventHash, pageCount) * pageBytes, entryHash);
  }

  private void setBits(int pageStart, long entryHash) {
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

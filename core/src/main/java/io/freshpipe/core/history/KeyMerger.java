package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the keys of several sections in ascending order, and over each key's runs in the
 * order in which the sections were added. With few sections, scanning an array of key prefixes
 * costs less than a heap, whose branches are unpredictable.
 */
public final class KeyMerger implements Closeable {
  /** Each section has a read buffer of up to 2 MiB. */
  public static final int MAX_SECTION_COUNT = 16;

  private final Map<Segment, SegmentFile> files = new LinkedHashMap<>();
  private final PageDecoder decoder = new PageDecoder();
  private final RunScanner[] scanners = new RunScanner[Integer.SIZE];
  // The key prefix of each scanner, offset so that signed order applies; the maximum at its end.
  private final long[] prefixes = new long[Integer.SIZE];
  private final ByteWriter key = new ByteWriter();
  private int scannerCount;
  private int startedCount;
  // Sets of scanner indexes: those that have a run, and those whose run has the current key.
  private int activeMask;
  private int memberMask;
  private boolean isRunReturned;

  /**
   * Adds a section of a range, without I/O, and returns the most records that a block of it has.
   *
   * @param fieldIndexes the fields to read
   * @param minEventTime records with an earlier event time may be omitted
   */
  public int addSection(
      SegmentRange range, int streamId, int entityId, int[] fieldIndexes, long minEventTime) {
    SegmentFile file =
        files.computeIfAbsent(range.getSegment(), segment -> new SegmentFile(segment, decoder));
    long sectionId = SegmentFormat.computeSectionId(streamId, entityId);
    SegmentScanner records =
        new SegmentScanner(range, file, sectionId, fieldIndexes, false, false, minEventTime);
    scanners[scannerCount] = new RunScanner(records, range, scannerCount);
    scannerCount++;
    return records.getMaxBlockRecordCount();
  }

  /** Reads one more section's first block. Call it until it returns false, before the rest. */
  public boolean startNextSection() throws IOException {
    if (startedCount == scannerCount) {
      return false;
    }
    activeMask |= 1 << startedCount;
    advanceScanner(startedCount++);
    return true;
  }

  /**
   * Advances to the next key, after {@link #nextRun} has returned null for the previous one.
   *
   * @return the number of the key's records in the current blocks, or 0 at the end
   */
  public int nextKey() {
    long minPrefix = Long.MAX_VALUE;
    for (int i = 0; i < scannerCount; i++) {
      minPrefix = Math.min(minPrefix, prefixes[i]);
    }
    int candidateMask = 0;
    for (int i = 0; i < scannerCount; i++) {
      long difference = prefixes[i] ^ minPrefix;
      candidateMask |= (int) (~(difference | -difference) >>> (Long.SIZE - 1)) << i;
    }
    candidateMask &= activeMask;
    RunScanner smallest = null;
    int recordCount = 0;
    for (; candidateMask != 0; candidateMask &= candidateMask - 1) {
      RunScanner candidate = scanners[Integer.numberOfTrailingZeros(candidateMask)];
      int order = smallest == null ? -1 : candidate.compareKeySuffix(smallest);
      if (order < 0) {
        smallest = candidate;
        memberMask = 0;
        recordCount = 0;
      }
      if (order <= 0) {
        memberMask |= Integer.lowestOneBit(candidateMask);
        recordCount += candidate.getRunEnd() - candidate.getRunStart();
      }
    }
    if (smallest != null) {
      key.truncate(0);
      smallest.writeKey(key);
    }
    return recordCount;
  }

  /** Returns the current key, which the caller must not change. */
  public ByteWriter getKey() {
    return key;
  }

  /** Returns the scanner that is at the current key's next run, or null after the last. */
  public @Nullable RunScanner nextRun() throws IOException {
    if (isRunReturned) {
      int index = Integer.numberOfTrailingZeros(memberMask);
      RunScanner scanner = scanners[index];
      if (advanceScanner(index) && scanner.isInNewBlock() && scanner.hasKey(key)) {
        return scanner;
      }
      memberMask &= memberMask - 1;
    }
    isRunReturned = memberMask != 0;
    return isRunReturned ? scanners[Integer.numberOfTrailingZeros(memberMask)] : null;
  }

  /** Returns the sum of {@link SegmentScanner#getSkippedRecordCount} over the started sections. */
  public long getSkippedRecordCount() {
    return Arrays.stream(scanners, 0, startedCount)
        .mapToLong(RunScanner::getSkippedRecordCount)
        .sum();
  }

  @Override
  public void close() throws IOException {
    closeAll(files.values().iterator());
  }

  /** Closes every remaining file, even if one fails. */
  private static void closeAll(Iterator<SegmentFile> remaining) throws IOException {
    if (remaining.hasNext()) {
      try (SegmentFile _ = remaining.next()) {
        closeAll(remaining);
      }
    }
  }

  private boolean advanceScanner(int index) throws IOException {
    if (scanners[index].nextRun()) {
      prefixes[index] = scanners[index].getKeyPrefix() + Long.MIN_VALUE;
      return true;
    }
    prefixes[index] = Long.MAX_VALUE;
    activeMask &= ~(1 << index);
    return false;
  }
}

package io.freshpipe.core.storage.history;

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
  private final Map<Segment, SegmentFile> files = new LinkedHashMap<>();
  private final PageDecoder decoder = new PageDecoder();
  private final RunScanner[] scanners;
  // The key prefix of each scanner, offset so that signed order applies; the maximum at its end.
  private final long[] prefixes;
  private final ByteWriter key = new ByteWriter();
  private int scannerCount;
  private int startedCount;
  // The indexes of the scanners whose run has the current key.
  private final int[] members;
  private int memberCount;
  private int memberIndex;

  public KeyMerger(int maxSectionCount) {
    scanners = new RunScanner[maxSectionCount];
    prefixes = new long[maxSectionCount];
    members = new int[maxSectionCount];
  }

  /** Adds a section, without I/O, and returns the most records that a block of it has. */
  public int addSection(SectionQuery query) {
    SegmentFile file =
        files.computeIfAbsent(
            query.range().getSegment(),
            segment -> new SegmentFile(segment, decoder, segment.findCache()));
    scanners[scannerCount] = new RunScanner(query, file, scannerCount);
    return scanners[scannerCount++].getMaxBlockRecordCount();
  }

  /** Reads one more section's first block. Call it until it returns false, before the rest. */
  public boolean startNextSection() throws IOException {
    if (startedCount == scannerCount) {
      return false;
    }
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
    int candidateCount = 0;
    for (int i = 0; i < scannerCount; i++) {
      long difference = prefixes[i] ^ minPrefix;
      members[candidateCount] = i;
      candidateCount += (int) (~(difference | -difference) >>> (Long.SIZE - 1));
    }
    RunScanner smallest = null;
    int recordCount = 0;
    memberCount = 0;
    memberIndex = -1;
    for (int i = 0; i < candidateCount; i++) {
      RunScanner candidate = scanners[members[i]];
      if (candidate.getRecordCount() == 0) {
        continue;
      }
      int order = smallest == null ? -1 : candidate.compareKeySuffix(smallest);
      if (order < 0) {
        smallest = candidate;
        memberCount = 0;
        recordCount = 0;
      }
      if (order <= 0) {
        members[memberCount++] = members[i];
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
    if (memberIndex >= 0) {
      RunScanner scanner = scanners[members[memberIndex]];
      if (advanceScanner(members[memberIndex]) && scanner.isInNewBlock() && scanner.hasKey(key)) {
        return scanner;
      }
    }
    return ++memberIndex < memberCount ? scanners[members[memberIndex]] : null;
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
    return false;
  }
}

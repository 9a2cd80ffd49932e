package io.freshpipe.core.serving.view;

import io.freshpipe.core.compute.feature.PartialRows;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.RunScanner;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.RowSink;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans one section at a time into {@link PartialRows}, and then moves those to the rows. Unlike in
 * a {@link MergedFold}, a block is used while it is in the CPU's cache, and one pass over the base
 * serves any number of segments. See journal/dense-replay.md.
 */
final class CombinedFold implements HistoryFold {
  private static final int MOVED_PARTIAL_WORK = 50;

  /** No further range is taken once the partial rows have this fraction of a row's size limit. */
  private static final int TARGET_BYTES_DIVISOR = 4;

  private final ViewProgram program;
  private final int[] streamIds;
  private final boolean hasGroups;
  private final Deque<SegmentRange> ranges;
  private final long targetBytes;
  private final long evictionTime;
  private final PartialRows partials;
  private final KeyDictionary keys = new KeyDictionary();
  private final List<SegmentRange> takenRanges = new ArrayList<>();
  // The rest of the last taken range. The scanner reads the first element.
  private final Deque<SectionInput> sections = new ArrayDeque<>();
  private @Nullable RunScanner scanner;
  private int recordWork;
  private long maxSectionBytes;
  private boolean isInRun;
  private int nextRecord;
  private int scannedSectionCount;
  private long scannedRecordCount;
  private long skippedCount;
  private int @Nullable [] sortedKeyIds;
  private int movedKeyCount;
  private boolean isInRow;

  /** Creates a fold that takes ranges from the head of {@code ranges} as it scans. */
  CombinedFold(
      ViewProgram program, Deque<SegmentRange> ranges, RowMemory memory, long evictionTime) {
    this.program = program;
    this.ranges = ranges;
    targetBytes = memory.getMaxRowBytes() / TARGET_BYTES_DIVISOR;
    this.evictionTime = evictionTime;
    streamIds = program.getStreamIds();
    hasGroups = !program.getDefinition().groupBy().isEmpty();
    partials = new PartialRows(program, evictionTime);
  }

  /** Returns whether the features let it take more sections than a {@link MergedFold} would. */
  boolean canSavePasses() {
    return ranges.stream()
        .takeWhile(this::canCombine)
        .flatMap(range -> listSections(range).stream())
        .filter(section -> !section.isExpired())
        .skip(MergedFold.MAX_SECTION_COUNT)
        .findAny()
        .isPresent();
  }

  /** Returns whether memory let it take no more sections than a {@link MergedFold} would have. */
  boolean hasFilledEarly() {
    return getHeapBytes() >= targetBytes && scannedSectionCount <= MergedFold.MAX_SECTION_COUNT;
  }

  /** Returns whether one range has taken so much memory that the scan must be cancelled. */
  boolean hasOverflowed() {
    return getHeapBytes() > 2 * targetBytes;
  }

  /** Gives back the ranges, and returns how many records {@link #scanSlice} has reported. */
  long cancelScan() throws IOException {
    takenRanges.reversed().forEach(ranges::addFirst);
    close();
    return scannedRecordCount;
  }

  /** Returns the heap of the partial rows at their limit, and of the largest section so far. */
  long estimateMaxHeapBytes() {
    return 2 * targetBytes + maxSectionBytes;
  }

  boolean isScanning() {
    return sortedKeyIds == null;
  }

  /**
   * Reads about {@code maxCount} records at most, and returns their number plus that of skipped
   * records. The first range must be one that the features let it take.
   *
   * @param takesNextRange false ends the scan with the current range
   */
  long scanSlice(int maxCount, boolean takesNextRange) throws IOException {
    if (sections.isEmpty()) {
      if (!takenRanges.isEmpty() && !(takesNextRange && canTakeNextRange())) {
        sortedKeyIds = keys.listSortedIds();
        return 0;
      }
      takenRanges.add(ranges.removeFirst());
      sections.addAll(listSections(takenRanges.getLast()));
      long sectionBytes =
          sections.stream().mapToLong(SectionInput::estimateHeapBytes).max().orElse(0);
      if (sectionBytes > maxSectionBytes) {
        maxSectionBytes = sectionBytes;
        return 0;
      }
    }
    long recordCount =
        scanner == null && sections.getFirst().isExpired()
            ? skipRecords(sections.removeFirst().getRecordCount())
            : scanSection(sections.getFirst(), maxCount);
    scannedRecordCount += recordCount;
    return recordCount;
  }

  @Override
  public long getLastOffset() {
    return takenRanges.getLast().getLastOffset();
  }

  @Override
  public long getFailedEventCount() {
    return partials.getFailedEventCount();
  }

  @Override
  public long getSkippedCount() {
    return skippedCount;
  }

  @Override
  public boolean isFinished() {
    return sortedKeyIds != null && movedKeyCount == sortedKeyIds.length;
  }

  /** Moves partial rows, after the scan, to a sink that decodes rows. It reads no record. */
  @Override
  public long foldSlice(RowSink sink, int maxCount) throws IOException {
    int[] keyIds = Objects.requireNonNull(sortedKeyIds);
    for (long work = 0; work < SLICE_WORK && movedKeyCount < keyIds.length; ) {
      int keyId = keyIds[movedKeyCount];
      if (!isInRow) {
        byte[] key = keys.copyKey(keyId);
        if (!sink.tryBeginRow(key, key.length)) {
          break;
        }
        isInRow = true;
      }
      long movedCount = partials.moveToRow(keyId, Objects.requireNonNull(sink.openRow()));
      work += movedCount * MOVED_PARTIAL_WORK;
      if (movedCount == 0) {
        work += ROW_WORK + (long) sink.endRow() * ROW_BYTE_WORK;
        isInRow = false;
        movedKeyCount++;
      }
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    if (scanner != null) {
      scanner.close();
    }
  }

  private long skipRecords(long recordCount) {
    skippedCount += recordCount;
    return recordCount;
  }

  private long scanSection(SectionInput section, int maxCount) throws IOException {
    if (scanner == null) {
      scanner = new RunScanner(section.createQuery());
      recordWork = section.estimateRecordWork();
      scannedSectionCount++;
    }
    RunScanner run = scanner;
    long recordCount = 0;
    for (long work = 0; work < SLICE_WORK && recordCount < maxCount; ) {
      if (!isInRun && !run.nextRun()) {
        scanner = null;
        sections.removeFirst();
        run.close();
        return recordCount + skipRecords(run.getSkippedRecordCount());
      }
      if (!isInRun && run.isInNewBlock()) {
        partials.startBlock(section.streamId(), run);
      }
      int start = isInRun ? nextRecord : run.getRunStart();
      nextRecord = addRecords(run, start);
      isInRun = nextRecord < run.getRunEnd();
      recordCount += nextRecord - start;
      work += RUN_WORK + (long) (nextRecord - start) * recordWork;
      // A projection ends within its block only if its strings are large.
      if (partials.isEndOfProjection(nextRecord)
          && (nextRecord < run.getRecordCount() || hasOverflowed())) {
        break;
      }
    }
    return recordCount;
  }

  /** Adds records of one row from {@code start} on, and returns their end. */
  private int addRecords(RunScanner run, int start) {
    if (!hasGroups) {
      int keyId = keys.addKey(run.getKeyArray(), run.getKeyStart(), run.getKeyLength());
      return partials.addRun(keyId, start, run.getRunEnd());
    }
    ByteWriter rowKey =
        partials.findRowKey(run, start, run.getKeyArray(), run.getKeyStart(), run.getKeyLength());
    if (rowKey != null) {
      partials.addRun(
          keys.addUnorderedKey(rowKey.getArray(), 0, rowKey.getSize()), start, start + 1);
    }
    return start + 1;
  }

  private boolean canTakeNextRange() {
    return !ranges.isEmpty() && getHeapBytes() < targetBytes && canCombine(ranges.getFirst());
  }

  private boolean canCombine(SegmentRange range) {
    return listSections(range).stream()
        .allMatch(section -> partials.canCombine(section.streamId(), section.getMaxEventTime()));
  }

  private List<SectionInput> listSections(SegmentRange range) {
    return Arrays.stream(streamIds)
        .mapToObj(streamId -> new SectionInput(program, range, streamId, evictionTime))
        .toList();
  }

  private long getHeapBytes() {
    return partials.getHeapBytes() + keys.getHeapBytes();
  }
}

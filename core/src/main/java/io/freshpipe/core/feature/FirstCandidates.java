package io.freshpipe.core.feature;

import io.freshpipe.core.expression.Value;
import io.freshpipe.core.feature.FeaturePlan.TotalPlan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replaceable rows and the corrections of a {@code first}, which an answer merges with its
 * {@link Selection}. A correction stays in its row's second, so each bucket needs the rows of one
 * second, and one correction. See journal/bug-first-keeps-truncated-time.md.
 */
final class FirstCandidates extends RowSection {
  /** Bounds a row even if an export has only dates. */
  static final int MAX_ROWS_PER_BUCKET = 256;

  /** A second keeps no further row once its values have this size. */
  private static final int MAX_VALUE_BYTES_PER_BUCKET = 4096;

  /** A page has whole buckets. Pages stay encoded, since a busy key has a rank for each second. */
  private static final long MIN_PAGE_MILLIS = 64_000;

  private static final int PAGE_HEAP_BYTES = 88;
  private static final long NO_PAGE = Long.MIN_VALUE;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Entry(int idHash, byte[] taggedValue) {}

  /** The values of one rank, in log order, and the number of later ones that were not kept. */
  private static final class Values {
    final List<Entry> entries = new ArrayList<>(1);
    long omittedCount;

    boolean hasCapacity(int maxCount) {
      return omittedCount == 0
          && entries.size() < maxCount
          && entries.stream().mapToInt(entry -> entry.taggedValue().length).sum()
              < MAX_VALUE_BYTES_PER_BUCKET;
    }
  }

  /**
   * The oldest kept value, or a null with the highest rank.
   *
   * @param minRank below {@code rank} if an older row remains whose value was not kept
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Candidate(long rank, long minRank, byte[] taggedValue) {}

  private final Selection selection;
  private final int countColumn;
  private final TotalPlan series;
  private final Input input;
  private final Window window;
  private final long pageMillis;
  private final NavigableMap<Long, byte[]> pages = new TreeMap<>();
  // The content of the open page, which is not in pages.
  private final NavigableMap<Long, Values> valuesByRank = new TreeMap<>();
  private long openPageIndex = NO_PAGE;
  private long minEventTime;

  FirstCandidates(FeaturePlan.Bucketed plan, TotalPlan series) {
    selection = (Selection) Objects.requireNonNull(plan.accumulator());
    countColumn = plan.countColumn();
    this.series = series;
    input = selection.input;
    window = series.window();
    pageMillis =
        Math.ceilDiv(MIN_PAGE_MILLIS, window.resolutionMillis()) * window.resolutionMillis();
  }

  @Nullable Candidate findOldest(long evaluatedAt) {
    closePage();
    long startTime = window.computeMinEventTime(evaluatedAt);
    long minRank = Long.MAX_VALUE;
    for (byte[] page : pages.tailMap(Math.floorDiv(startTime, pageMillis)).values()) {
      ByteReader source = new ByteReader(page);
      for (long rank = 0; source.hasRemaining(); ) {
        rank += source.readVarLong();
        List<Entry> entries = readValues(source).entries;
        if (Updates.extractEventTime(rank) < startTime) {
          continue;
        }
        minRank = Math.min(minRank, rank);
        if (!entries.isEmpty()) {
          return new Candidate(rank, minRank, entries.getFirst().taggedValue());
        }
      }
    }
    return minRank == Long.MAX_VALUE
        ? null
        : new Candidate(Long.MAX_VALUE, minRank, new byte[] {ValueTag.NULL});
  }

  @Override
  void reset(long evictionTime) {
    pages.clear();
    valuesByRank.clear();
    openPageIndex = NO_PAGE;
    setEvictionTime(evictionTime);
  }

  @Override
  void setEvictionTime(long evictionTime) {
    minEventTime = window.computeMinEventTime(evictionTime);
  }

  @Override
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    for (int i = start; i < end; i++) {
      UpdateExtension extension = updates.extensions[i];
      if (extension != null && extension.isReplaceableRow && updates.hasValueOrNull(input, i)) {
        addValue(updates, i);
      }
    }
  }

  /** Folds the correction at {@code index}. This section belongs to {@code row}. */
  void replaceRow(Updates updates, int index, RowState row) {
    if (!updates.hasValueOrNull(input, index)) {
      return;
    }
    UpdateExtension extension = Objects.requireNonNull(updates.extensions[index]);
    Long fingerprint = Objects.requireNonNull(extension.replacedFingerprints).get(input.index());
    long rank = updates.ranks[index];
    if (fingerprint != null) {
      long rowTime = RecordTimes.computeMinCopyTime(Updates.extractEventTime(rank));
      removeValue(Updates.computeRank(rowTime, true), extension.idHash, fingerprint);
    }
    // A correction that is kept thus precedes the other live values of its rank.
    if (!hasLiveValueUpTo(rank, row)) {
      addValue(updates, index);
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    closePage();
    long firstIndex = Math.floorDiv(minEventTime, pageMillis);
    pages.headMap(firstIndex).clear();
    if (pages.containsKey(firstIndex)) {
      openPage(minEventTime);
      valuesByRank.headMap(Updates.computeRank(minEventTime, true)).clear();
    }
    return countPageBytes();
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    closePage();
    long previousIndex = 0;
    for (Map.Entry<Long, byte[]> page : pages.entrySet()) {
      output.writeVarLong(page.getKey() - previousIndex);
      previousIndex = page.getKey();
      output.writeBytes(page.getValue());
    }
  }

  @Override
  void readFrom(ByteReader source) {
    long index = 0;
    while (source.hasRemaining()) {
      index += source.readVarLong();
      pages.put(index, source.readBytes());
    }
  }

  @Override
  long estimateHeapBytes() {
    return countPageBytes() + (long) PAGE_HEAP_BYTES * pages.size();
  }

  private long countPageBytes() {
    closePage();
    long byteCount = 0;
    for (byte[] page : pages.values()) {
      byteCount += page.length;
    }
    return byteCount;
  }

  private void openPage(long eventTime) {
    long index = Math.floorDiv(eventTime, pageMillis);
    if (index == openPageIndex) {
      return;
    }
    closePage();
    openPageIndex = index;
    ByteReader source =
        new ByteReader(Objects.requireNonNullElse(pages.remove(index), Updates.NO_BYTES));
    long rank = 0;
    while (source.hasRemaining()) {
      rank += source.readVarLong();
      valuesByRank.put(rank, readValues(source));
    }
  }

  private static Values readValues(ByteReader source) {
    Values values = new Values();
    int header = source.readVarInt();
    values.omittedCount = header % 2 == 0 ? 0 : source.readVarLong();
    for (int i = 0; i < header / 2; i++) {
      values.entries.add(new Entry(source.readVarInt(), source.readBytes()));
    }
    return values;
  }

  /** The header is twice the entry count, plus 1 if an omitted count follows. */
  private static void writeValues(Values values, ByteWriter output) {
    output.writeVarLong(2L * values.entries.size() + Long.signum(values.omittedCount));
    if (values.omittedCount > 0) {
      output.writeVarLong(values.omittedCount);
    }
    for (Entry entry : values.entries) {
      output.writeVarLong(entry.idHash());
      output.writeBytes(entry.taggedValue());
    }
  }

  private void closePage() {
    if (!valuesByRank.isEmpty()) {
      ByteWriter output = new ByteWriter();
      long previousRank = 0;
      for (Map.Entry<Long, Values> entry : valuesByRank.entrySet()) {
        output.writeVarLong(entry.getKey() - previousRank);
        previousRank = entry.getKey();
        writeValues(entry.getValue(), output);
      }
      pages.put(openPageIndex, output.toByteArray());
      valuesByRank.clear();
    }
    openPageIndex = NO_PAGE;
  }

  /** Keeps the lowest rank of rows, and that of corrections, in the update's bucket. */
  private void addValue(Updates updates, int index) {
    long rank = updates.ranks[index];
    long bucketStart =
        window.computeBucket(Updates.extractEventTime(rank)) * window.resolutionMillis();
    if (bucketStart < minEventTime) {
      return;
    }
    openPage(bucketStart);
    boolean isRow = Updates.isBackfill(rank);
    var bucket =
        valuesByRank.subMap(
            Updates.computeRank(bucketStart, true),
            Updates.computeRank(bucketStart + window.resolutionMillis(), true));
    bucket.keySet().removeIf(other -> other > rank && Updates.isBackfill(other) == isRow);
    if (bucket.keySet().stream()
        .anyMatch(other -> other < rank && Updates.isBackfill(other) == isRow)) {
      return;
    }
    Values values = valuesByRank.computeIfAbsent(rank, _ -> new Values());
    if (values.hasCapacity(isRow ? MAX_ROWS_PER_BUCKET : 1)) {
      Value value = new Value();
      updates.loadValue(input, index, value);
      ByteWriter tagged = new ByteWriter(Long.BYTES + 1);
      ValueCodec.writeTagged(input.type(), value, tagged);
      int idHash = Objects.requireNonNull(updates.extensions[index]).idHash;
      values.entries.add(new Entry(idHash, tagged.toByteArray()));
    } else if (isRow) {
      values.omittedCount++;
    }
  }

  private void removeValue(long rank, int idHash, long fingerprint) {
    openPage(Updates.extractEventTime(rank));
    Values values = valuesByRank.get(rank);
    if (values == null) {
      return;
    }
    int index = values.entries.size() - 1;
    while (index >= 0
        && (values.entries.get(index).idHash() != idHash
            || computeFingerprint(values.entries.get(index).taggedValue()) != fingerprint)) {
      index--;
    }
    if (index >= 0) {
      values.entries.remove(index);
    } else if (values.omittedCount > 0) {
      values.omittedCount--;
    }
    if (values.entries.isEmpty() && values.omittedCount == 0) {
      valuesByRank.remove(rank);
    }
  }

  private long computeFingerprint(byte[] taggedValue) {
    Value value = new Value();
    ValueCodec.readTagged(new ByteReader(taggedValue), value);
    long bits =
        input.type() == FieldType.STRING
            ? Updates.packString(value.getStringStart(), value.getStringLength())
            : value.getLong();
    return Fingerprints.computeFingerprint(input.type(), bits, value.getStringArray());
  }

  private boolean hasLiveValueUpTo(long rank, RowState row) {
    BucketPage total = series.layout().createPage();
    ((BucketSeries) row.openSection(series.sectionIndex()))
        .computeTotal(window.computeBucket(Updates.extractEventTime(rank)), total);
    return total.cells[countColumn] > 0 && selection.getFirstRank(total) <= rank;
  }
}

package io.freshpipe.core.compute.feature;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.compute.feature.FeaturePlan.ExtensionPlan;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A row whose sections are decoded on demand, so that an update costs nothing in the others. Its
 * encoding is the length and the bytes of each section, up to the last one that is not empty.
 *
 * <p>A row that outgrows its size limit loses its largest sections. It is then oversized until
 * their events have left their windows, and its encoding starts with that time.
 */
public final class RowState {
  /** Changes whenever stored rows or updates can no longer be decoded. */
  public static final int FORMAT_VERSION = 4;

  /** A row is measured whenever it may have grown by this much, or by an eighth of its size. */
  static final int LARGE_ROW_BYTES = 1 << 20;

  /** Takes the place of the first section's length, which is always lower. */
  private static final int OVERSIZED_TAG = Integer.MAX_VALUE;

  /**
   * An event is at most an hour ahead of its log append time, and the eviction time is behind that.
   */
  private static final long MAX_EVENT_LEAD_MILLIS =
      TimeUnit.HOURS.toMillis(1) + FreshnessBudget.MILLIS;

  private static final int MAX_GROWTH_BYTES_PER_FEATURE = 64;
  private static final int SECTION_OVERHEAD_BYTES = 200;
  private static final byte[] NO_BYTES = new byte[0];

  // The states of a section. An outdated one is decoded, but lacks the current eviction time.
  private static final byte ENCODED = 0;
  private static final byte OUTDATED = 1;
  private static final byte CURRENT = 2;

  private final ViewProgram program;
  private final List<ViewProgram.SectionPlan> plans;
  private final RowSection[] sections;
  private final int featureCount;
  private final long extraGrowthBytes;
  private final long[] maxAges;
  private final int[] cappedIndexes;
  private final byte[] states;
  private final int[] encodedStarts;
  private final int[] encodedLengths;
  private final ByteReader reader = new ByteReader(NO_BYTES);
  private byte[] encoding = NO_BYTES;
  // The sections from this index on are empty, and their elements of the arrays are not set.
  private int sectionLimit;
  private long evictionTime;
  private long oversizedThrough;
  private long maxBytes;
  private long growthAllowanceBytes;
  private long peakBytes;

  // Keeps the compiler from removing the loads of prefetchSections.
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** {@code plans} are the program's sections, or its {@link ViewProgram#answerSections}. */
  RowState(ViewProgram program, List<ViewProgram.SectionPlan> plans) {
    this.program = program;
    this.plans = plans;
    sections = plans.stream().map(plan -> plan.factory().get()).toArray(RowSection[]::new);
    maxAges = program.sectionMaxAges;
    cappedIndexes = program.cappedSectionIndexes;
    featureCount = program.features.size();
    extraGrowthBytes = Arrays.stream(sections).mapToLong(RowSection::getExtraGrowthBytes).sum();
    states = new byte[sections.length];
    encodedStarts = new int[sections.length];
    encodedLengths = new int[sections.length];
  }

  /**
   * Replaces the content with an encoding in {@code array}, which must not change until the next
   * call or {@link #decodeAllSections}.
   */
  void load(byte[] array, int start, int length, long newEvictionTime, long newMaxBytes) {
    oversizedThrough = Long.MIN_VALUE;
    maxBytes = newMaxBytes;
    // Buckets that equal their neighbors take almost no space, so a short encoding can be a large
    // row.
    growthAllowanceBytes = LARGE_ROW_BYTES - (long) length * BucketList.MAX_PAGE_BUCKET_COUNT;
    evictionTime = newEvictionTime;
    sectionLimit = 0;
    if (length > 0) {
      encoding = array;
      reader.reset(array, start, length);
      if (reader.readVarInt() == OVERSIZED_TAG) {
        oversizedThrough = reader.readLong();
      } else {
        reader.reset(array, start, length);
      }
      for (; reader.hasRemaining(); sectionLimit++) {
        if (sectionLimit == sections.length) {
          throw new MalformedDataException(
              "the row has more than " + sections.length + " sections");
        }
        states[sectionLimit] = ENCODED;
        encodedLengths[sectionLimit] = reader.readVarInt();
        encodedStarts[sectionLimit] = reader.skipBytes(encodedLengths[sectionLimit]);
      }
    }
  }

  /** Returns whether the row lacks events that an answer at {@code evaluatedAt} may need. */
  public boolean isOversized(long evaluatedAt) {
    return oversizedThrough != Long.MIN_VALUE && evaluatedAt <= oversizedThrough;
  }

  /** Returns whether the sections may hold much memory, even after another {@link #load}. */
  public boolean wasEverLarge() {
    return peakBytes > LARGE_ROW_BYTES
        || (growthAllowanceBytes < 0 && estimateHeapBytes() > LARGE_ROW_BYTES);
  }

  /** Returns the largest size that has been measured, of any row that was loaded. */
  long getPeakBytes() {
    return peakBytes;
  }

  /** Returns a section in decoded form. */
  RowSection openSection(int index) {
    if (index >= sectionLimit || states[index] != CURRENT) {
      prepareSection(index);
    }
    return sections[index];
  }

  /** Returns false only if a section is empty. It is cheaper than {@link #openSection}. */
  boolean mayHaveEntries(int index) {
    return index < sectionLimit && (states[index] != ENCODED || encodedLengths[index] > 0);
  }

  boolean mayHaveEntriesFrom(int firstIndex) {
    for (int index = firstIndex; index < sectionLimit; index++) {
      if (mayHaveEntries(index)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Loads the sections into the CPU's cache. Each is up to six dependent objects, and here their
   * misses overlap.
   */
  public void prefetchSections() {
    long checksum = 0;
    // This loop loads the headers, on which the next one's virtual calls depend.
    for (int i = 0; i < sectionLimit; i++) {
      checksum += sections[i] instanceof BucketSeries ? 1 : 0;
    }
    for (int i = 0; i < sectionLimit; i++) {
      checksum += sections[i].prefetchEntries();
    }
    prefetchChecksum = checksum;
  }

  /** Makes the row independent of the array that it was loaded from. */
  public void decodeAllSections() {
    for (int i = 0; i < sectionLimit; i++) {
      if (states[i] == ENCODED && encodedLengths[i] > 0) {
        prepareSection(i);
      }
    }
    encoding = NO_BYTES;
    reader.reset(NO_BYTES, 0, 0);
  }

  /** Sums the values of the decoded sections' buckets, which the first answer would have to do. */
  public void computeValueTotals() {
    for (int i = 0; i < sectionLimit; i++) {
      if (states[i] != ENCODED && openSection(i) instanceof ValueCounts counts) {
        counts.computeTotal(evictionTime);
      }
    }
  }

  /** Raises the eviction time. */
  public void setEvictionTime(long newEvictionTime) {
    if (newEvictionTime != evictionTime) {
      evictionTime = newEvictionTime;
      for (int i = 0; i < sectionLimit; i++) {
        states[i] = states[i] == ENCODED ? ENCODED : OUTDATED;
      }
    }
  }

  /** See {@link RowSection#addUpdates}. It takes small steps, and checks the size between them. */
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    long maxGrowthBytes =
        featureCount
                * ((long) (end - start) * MAX_GROWTH_BYTES_PER_FEATURE
                    + updates.countStringBytes(start, end))
            + (end - start) * extraGrowthBytes;
    if (maxGrowthBytes > maxBytes / 2 && end - start > 1) {
      int middle = (start + end) >>> 1;
      addUpdates(updates, start, middle, scratch);
      addUpdates(updates, middle, end, scratch);
      return;
    }
    for (int runStart = start; runStart < end; ) {
      int runEnd = OrderTies.findNextTie(updates, runStart, end);
      addToSections(updates, runStart, runEnd, scratch);
      runStart = runEnd;
    }
    growthAllowanceBytes -= maxGrowthBytes;
    if (growthAllowanceBytes < 0) {
      enforceSizeLimit(scratch);
    }
  }

  /** Records that a section whose events count up to {@code maxAge} lacks some of them. */
  private void markOversized(long maxAge) {
    oversizedThrough =
        Math.max(
            oversizedThrough,
            maxAge == Long.MAX_VALUE ? maxAge : evictionTime + MAX_EVENT_LEAD_MILLIS + maxAge);
  }

  void enforceSizeLimit(SectionScratch scratch) {
    long byteCount = estimateHeapBytes();
    if (byteCount + countEncodedBytes() > maxBytes) {
      peakBytes = Math.max(peakBytes, byteCount);
      // Some sections of a cached row keep their expired entries until this call.
      removeExpired(scratch);
      decodeSectionsWithinLimit(scratch);
      byteCount = estimateHeapBytes();
    }
    peakBytes = Math.max(peakBytes, byteCount);
    if (byteCount > maxBytes) {
      dropLargestSections();
    }
    growthAllowanceBytes = Math.max(LARGE_ROW_BYTES, Math.min(byteCount, maxBytes) / 8);
  }

  private long countEncodedBytes() {
    long byteCount = 0;
    for (int i = 0; i < sectionLimit; i++) {
      byteCount += states[i] == ENCODED ? encodedLengths[i] : 0;
    }
    return byteCount;
  }

  /** Makes the sections that no update has touched count too, without their expired entries. */
  private void decodeSectionsWithinLimit(SectionScratch scratch) {
    long addedBytes = 0;
    for (int i = 0; i < sectionLimit; i++) {
      if (states[i] == ENCODED && encodedLengths[i] > 0) {
        openSection(i).removeExpired(scratch);
        sections[i].releaseSpareMemory();
        addedBytes += sections[i].estimateHeapBytes();
      }
      if (addedBytes > maxBytes) {
        dropLargestSections();
        addedBytes = 0;
      }
    }
  }

  private void dropLargestSections() {
    // Sections that are not decoded still hold an earlier row's content.
    long[] sectionBytes = new long[sectionLimit];
    Arrays.setAll(sectionBytes, i -> states[i] == ENCODED ? 0 : sections[i].estimateHeapBytes());
    while (Arrays.stream(sectionBytes).sum() > maxBytes) {
      int largest = 0;
      for (int i = 1; i < sectionLimit; i++) {
        largest = sectionBytes[i] > sectionBytes[largest] ? i : largest;
      }
      sections[largest] = plans.get(largest).factory().get();
      states[largest] = ENCODED;
      encodedLengths[largest] = 0;
      sectionBytes[largest] = 0;
      markOversized(maxAges[largest]);
    }
  }

  /** Folds only what the updates' {@link UpdateExtension}s add. */
  void addExtensions(Updates updates, int start, int end, SectionScratch scratch) {
    for (int i = start; i < end; i++) {
      UpdateExtension extension = updates.extensions[i];
      if (extension != null && extension.droppedValueMaxAge > 0) {
        markOversized(extension.droppedValueMaxAge);
      }
      if (updates.followsEqualTimes(i)) {
        OrderTies.moveTiedValues(program, this, updates, i);
      }
    }
    for (int index : updates.stream.extensionSectionIndexes) {
      openSection(index).addUpdates(updates, start, end, scratch);
    }
  }

  /** Sections that all updates are too old for stay encoded. */
  private void addToSections(Updates updates, int start, int end, SectionScratch scratch) {
    if (updates.hasExtension(start, end)) {
      addExtensions(updates, start, end, scratch);
    }

    long minAge = Window.computeAge(updates.computeMaxEventTime(start, end), evictionTime);
    for (int index : updates.stream.sectionIndexes) {
      if (minAge > maxAges[index]) {
        return;
      }
      RowSection section = openSection(index);
      if (hasCappedValues(index)) {
        // A longer run would skip its displaced values without recording them.
        for (int i = start; i < end; i++) {
          section.addUpdates(updates, i, i + 1, scratch);
        }
        supersedeCappedValues(index);
      } else {
        section.addUpdates(updates, start, end, scratch);
        if (mayNeedDisplacedRank(index)) {
          ((RecentValues) section).recordSkippedRanks(updates, start, end);
          supersedeCappedValues(index);
        }
      }
    }
  }

  /** Must follow additions to section {@code index}. See {@link CappedValues}. */
  void supersedeCappedValues(int index) {
    if (hasCappedValues(index) || mayNeedDisplacedRank(index)) {
      ((CappedValues) openSection(cappedIndexes[index]))
          .recordDisplacedLiveRank(((RecentValues) openSection(index)).getDisplacedLiveRank());
    }
  }

  /** Returns whether a rekey's later copy of a capped value could pass a backfill row. */
  private boolean mayNeedDisplacedRank(int mainIndex) {
    int index = cappedIndexes[mainIndex];
    return index != ExtensionPlan.NO_SECTION
        && ((CappedValues) sections[index]).isAddedKey()
        && ((RecentValues) openSection(mainIndex)).isOldestBackfill();
  }

  private boolean hasCappedValues(int mainIndex) {
    int index = cappedIndexes[mainIndex];
    return index != ExtensionPlan.NO_SECTION
        && mayHaveEntries(index)
        && (states[index] == ENCODED || !((CappedValues) sections[index]).isEmpty());
  }

  /** Removes expired entries of decoded sections, and returns the cost of a load, in bytes. */
  long removeExpired(SectionScratch scratch) {
    long byteCount = 0;
    for (int i = 0; i < sectionLimit; i++) {
      byteCount += states[i] == ENCODED ? encodedLengths[i] : openSection(i).removeExpired(scratch);
    }
    return byteCount;
  }

  /** Appends the encoding to {@code output}, and overwrites {@code buffer}. */
  void writeTo(ByteWriter output, ByteWriter buffer, SectionScratch scratch) {
    if (isOversized(evictionTime)) {
      output.writeVarLong(OVERSIZED_TAG);
      output.writeLong(oversizedThrough);
    }
    int end = output.getSize();
    for (int i = 0; i < sectionLimit; i++) {
      int length;
      if (states[i] == ENCODED) {
        length = encodedLengths[i];
        if (length == 0) {
          output.writeByte(0);
        } else {
          output.writeBytes(encoding, encodedStarts[i], length);
        }
      } else {
        buffer.truncate(0);
        sections[i].writeTo(buffer, scratch);
        length = buffer.getSize();
        output.writeBytes(buffer.getArray(), 0, length);
      }
      end = length > 0 ? output.getSize() : end;
    }
    output.truncate(end);
  }

  void releaseSpareMemory() {
    for (RowSection section : sections) {
      section.releaseSpareMemory();
    }
  }

  public long estimateHeapBytes() {
    long byteCount = 0;
    for (RowSection section : sections) {
      byteCount += SECTION_OVERHEAD_BYTES + section.estimateHeapBytes();
    }
    return byteCount;
  }

  private void prepareSection(int index) {
    for (; sectionLimit <= index; sectionLimit++) {
      states[sectionLimit] = ENCODED;
      encodedLengths[sectionLimit] = 0;
    }
    RowSection section = sections[index];
    if (states[index] == OUTDATED) {
      section.setEvictionTime(evictionTime);
    } else {
      section.reset(evictionTime);
      if (encodedLengths[index] > 0) {
        reader.reset(encoding, encodedStarts[index], encodedLengths[index]);
        section.readFrom(reader);
      }
    }
    states[index] = CURRENT;
  }
}

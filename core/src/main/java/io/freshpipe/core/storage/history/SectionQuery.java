package io.freshpipe.core.storage.history;

/**
 * What a {@link RunScanner} reads.
 *
 * @param fieldIndexes the fields to read
 * @param minEventTime records with an earlier event time may be omitted
 * @param readsLogAppendTimes if false, they are read only if an order time depends on them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record SectionQuery(
    SegmentRange range,
    int streamId,
    int entityId,
    int[] fieldIndexes,
    long minEventTime,
    TimeEquivalence timeEquivalence,
    boolean readsLogAppendTimes) {
  public SectionQuery(
      SegmentRange range,
      int streamId,
      int entityId,
      int[] fieldIndexes,
      long minEventTime,
      TimeEquivalence timeEquivalence) {
    this(range, streamId, entityId, fieldIndexes, minEventTime, timeEquivalence, false);
  }

  /**
   * Estimates the heap of a scan.
   *
   * @param bytesPerRecord what the caller allocates for each record of a block
   */
  public long estimateHeapBytes(long bytesPerRecord) {
    SectionSummary section =
        range
            .getSegment()
            .getSummary()
            .findSection(SegmentFormat.computeSectionId(streamId, entityId));
    return section == null
        ? 0
        : BlockReader.estimateHeapBytes(
                section, Math.min(fieldIndexes.length, section.fieldCount()))
            + bytesPerRecord * Math.min(section.recordCount(), SegmentFormat.MAX_BLOCK_RECORDS);
  }
}

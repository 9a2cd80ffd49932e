package io.freshpipe.core.history;

/**
 * What a {@link RunScanner} reads.
 *
 * @param fieldIndexes the fields to read
 * @param minEventTime records with an earlier event time may be omitted
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record SectionQuery(
    SegmentRange range,
    int streamId,
    int entityId,
    int[] fieldIndexes,
    long minEventTime,
    TimeEquivalence timeEquivalence) {}

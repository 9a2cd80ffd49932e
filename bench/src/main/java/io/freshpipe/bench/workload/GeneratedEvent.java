package io.freshpipe.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * An immutable event.
 *
 * @param keyIndexes for each of the stream's key spaces, the key's index
 * @param values for each of the stream's fields, its value
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
public record GeneratedEvent(
    StreamModel stream,
    String eventId,
    long eventTime,
    boolean backfill,
    int[] keyIndexes,
    @Nullable Object[] values) {}

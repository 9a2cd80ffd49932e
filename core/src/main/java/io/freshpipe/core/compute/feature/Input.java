package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.FieldType;

/**
 * A distinct selection of values from one stream. It is present in an event that is not too old, if
 * the condition is true and the value is not null.
 *
 * @param index the position among the stream's inputs
 * @param whereIndex the condition's position among the stream's operands, or {@link #NONE}
 * @param valueIndex the value's position among the stream's operands, or {@link #NONE}
 * @param maxAge the greatest {@link Window#computeMaxAge} of its features
 * @param minEventTime events with an earlier event time are ignored
 * @param minOrderTime events with an earlier order time are ignored
 * @param expiredRecords these are ignored
 * @param keepsNulls whether a null value is recorded in {@link UpdateExtension#nullInputs}
 */
record Input(
    int index,
    int whereIndex,
    int valueIndex,
    FieldType type,
    long maxAge,
    long minEventTime,
    long minOrderTime,
    ExpiredRecords expiredRecords,
    boolean keepsNulls) {
  static final int NONE = -1;
}

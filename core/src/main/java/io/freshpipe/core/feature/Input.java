package io.freshpipe.core.feature;

import io.freshpipe.protocol.catalog.FieldType;

/**
 * A distinct combination of {@code where} and {@code value} on one stream. It is present in an
 * event if the condition is true and the value is not null.
 *
 * @param index the position among the stream's inputs
 * @param whereIndex the condition's position among the stream's operands, or {@link #NONE}
 * @param valueIndex the value's position among the stream's operands, or {@link #NONE}
 * @param maxAge the greatest {@link Window#computeMaxAge} of its features
 */
record Input(int index, int whereIndex, int valueIndex, FieldType type, long maxAge) {
  static final int NONE = -1;
}

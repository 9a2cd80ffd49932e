package io.freshpipe.protocol.record;

/** A record of the log or of history, whose values can be read without its schema. */
public interface StoredFields extends FieldValues {
  /** Returns a count from which on all fields are null. */
  int getFieldCount();

  /** Returns a field's {@link ValueTag}. */
  int getTag(int fieldIndex);
}

package io.freshpipe.core.feature;

import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordTimes;

/** The backfill row that {@code correction} replaces: its fields, at the start of its second. */
record TruncatedEvent(FieldValues correction) implements FieldValues {
  @Override
  public long getTimeMillis() {
    return RecordTimes.computeMinCopyTime(correction.getTimeMillis());
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return correction.isNull(fieldIndex);
  }

  @Override
  public long getLong(int fieldIndex) {
    return correction.getLong(fieldIndex);
  }

  @Override
  public double getDouble(int fieldIndex) {
    return correction.getDouble(fieldIndex);
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return correction.getBoolean(fieldIndex);
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return correction.getStringArray(fieldIndex);
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return correction.getStringStart(fieldIndex);
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return correction.getStringLength(fieldIndex);
  }
}

package io.freshpipe.protocol;

/**
 * A row's fields by index. A field beyond the row's last is null. A typed getter is valid only for
 * a non-null field of that type.
 */
public interface FieldAccess {
  boolean isNull(int fieldIndex);

  long getLong(int fieldIndex);

  double getDouble(int fieldIndex);

  boolean getBoolean(int fieldIndex);

  /** Returns the array that holds a string field's UTF-8 bytes. */
  byte[] getStringArray(int fieldIndex);

  int getStringStart(int fieldIndex);

  int getStringLength(int fieldIndex);
}

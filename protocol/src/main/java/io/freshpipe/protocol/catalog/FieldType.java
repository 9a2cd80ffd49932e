package io.freshpipe.protocol.catalog;

/** The type of a stream field, an expression or a feature value. */
public enum FieldType {
  STRING,
  LONG,
  DOUBLE,
  BOOLEAN
}

package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.CodedEnum;

/** The type of a stream field, an expression or a feature value. */
public enum FieldType implements CodedEnum {
  STRING(0),
  LONG(1),
  DOUBLE(2),
  BOOLEAN(3);

  private final int code;

  FieldType(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}

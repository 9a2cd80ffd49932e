package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.CodedEnum;

/** How a column page stores its values; see docs/development/formats.md. */
enum ColumnEncoding implements CodedEnum {
  PLANES(0),
  /** Only in files of version 1. */
  PLANES_WITH_DICTIONARY(1),
  NUMBERS(2),
  DICTIONARY(3),
  NUMBERED_STRINGS(4),
  HEX_STRINGS(5),
  SORTED_STRINGS(6),
  POSITIONS(7),
  TIMES(8),
  /** Log append times, as their differences from the event times. */
  DELAYS(9);

  static final ColumnEncoding[] CONSTANTS = values();

  private final int code;

  ColumnEncoding(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}

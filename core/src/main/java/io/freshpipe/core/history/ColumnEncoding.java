package io.freshpipe.core.history;

/** How a column page stores its values; see docs/formats.md. Constants may only be appended. */
enum ColumnEncoding {
  PLANES,
  /** Only in files of version 1. */
  PLANES_WITH_DICTIONARY,
  NUMBERS,
  DICTIONARY,
  NUMBERED_STRINGS,
  HEX_STRINGS,
  SORTED_STRINGS,
  POSITIONS,
  TIMES;

  static final ColumnEncoding[] CONSTANTS = values();
}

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
  TIMES,
  /** Source times, as their differences from the event times. */
  DELAYS;

  static final ColumnEncoding[] CONSTANTS = values();
}

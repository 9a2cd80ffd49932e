package io.freshpipe.core.storage.history;

/**
 * The estimated heap of a {@link RewriteTask}, which handles one section at a time.
 *
 * @param inputBytes what each input adds: its scanner, and its part of the index and the filters
 * @param fieldCount that of the widest section
 */
record RewriteHeap(long inputBytes, int fieldCount) {
  static final RewriteHeap NONE = new RewriteHeap(0, 0);

  /** A hash and a time in {@link FilterEncoder}, and the record's bits of a filter. */
  private static final int FILTER_BYTES_PER_RECORD = 20;

  /** A key's hash, and its bits of a filter, if the keys are the event ids. */
  private static final int KEY_FILTER_BYTES_PER_RECORD = 10;

  /** A stripe is held by column and then in the output, in arrays that double. */
  private static final int OUTPUT_BYTES = 4 * SectionEncoder.MAX_STRIPE_BYTES;

  static RewriteHeap estimateInput(SegmentRange range) {
    long maxBytes = 0;
    int maxFieldCount = 0;
    for (SectionSummary section : range.getSegment().getSummary().sections()) {
      long sectionBytes =
          BlockReader.estimateHeapBytes(section, section.fieldCount())
              + BlockIndex.estimateHeapBytes(section)
              + estimateFilterBytes(section);
      maxBytes = Math.max(maxBytes, sectionBytes);
      maxFieldCount = Math.max(maxFieldCount, section.fieldCount());
    }
    return new RewriteHeap(maxBytes, maxFieldCount);
  }

  /**
   * No summary marks key entries, but only a second entry gives a record over 3 bytes of filters.
   */
  static long estimateFilterBytes(SectionSummary section) {
    long storedBytes = section.filters().stream().mapToLong(FilterSummary::getSizeBytes).sum();
    boolean mayHaveKeys = storedBytes > 3 * section.recordCount();
    return section.recordCount()
        * (FILTER_BYTES_PER_RECORD + (mayHaveKeys ? KEY_FILTER_BYTES_PER_RECORD : 0));
  }

  /** Returns the heap of a section's output, which the search before it may use. */
  static long computeSearchBytes(long recordCount) {
    return OUTPUT_BYTES + recordCount * FILTER_BYTES_PER_RECORD;
  }

  RewriteHeap addInput(RewriteHeap input) {
    return new RewriteHeap(inputBytes + input.inputBytes, Math.max(fieldCount, input.fieldCount));
  }

  long getTotalBytes() {
    return inputBytes
        + OUTPUT_BYTES
        + (SegmentFormat.FIRST_FIELD_COLUMN + fieldCount) * ColumnBuilder.HEAP_BYTES;
  }
}

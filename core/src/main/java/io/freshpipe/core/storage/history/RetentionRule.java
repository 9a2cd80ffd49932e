package io.freshpipe.core.storage.history;

import java.util.BitSet;
import java.util.List;

/**
 * What retention keeps of one stream.
 *
 * @param cutoffTime records with an earlier event time have expired
 * @param retainedFields the fields that stay in an expired record that is kept; read-only
 */
record RetentionRule(
    long cutoffTime,
    List<RetainedValues> retainedValues,
    BitSet retainedFields,
    long retentionMillis) {
  static final RetentionRule KEEP_ALL = new RetentionRule(Long.MIN_VALUE, List.of(), 0);
  static final RetentionRule KEEP_NONE = new RetentionRule(Long.MAX_VALUE, List.of(), 0);

  RetentionRule(long cutoffTime, List<RetainedValues> retainedValues, long retentionMillis) {
    this(
        cutoffTime,
        retainedValues,
        retainedValues.stream()
            .flatMapToInt(RetainedValues::streamStoredFields)
            .collect(BitSet::new, BitSet::set, BitSet::or),
        retentionMillis);
  }

  boolean keepsExpiredRecords() {
    return !retainedValues.isEmpty();
  }

  /** Returns whether this rule keeps every expired value that {@code other} keeps. */
  boolean retainsValuesOf(RetentionRule other) {
    return other.retainedValues.stream()
        .allMatch(needed -> retainedValues.stream().anyMatch(kept -> kept.containsValues(needed)));
  }

  long hashRetainedFields() {
    return retainedValues.stream().mapToLong(RetainedValues::computeHash).sum();
  }

  /**
   * Returns true if a section should be rewritten: all of it has expired, a part has been expired
   * for a quarter of the retention, or it keeps newest values for another set of fields.
   */
  boolean requiresRewrite(SectionSummary section) {
    if (section.minTime() >= cutoffTime) {
      return false;
    }
    if (section.minTime() < section.purgedBeforeTime()
        && section.retainedFieldsHash() != hashRetainedFields()) {
      return true;
    }
    long oldestUnpurgedTime = Math.max(section.minTime(), section.purgedBeforeTime());
    return !section.isFullyPurged()
        && (section.maxTime() < cutoffTime
            || oldestUnpurgedTime < cutoffTime - retentionMillis / 4);
  }
}

package io.freshpipe.core.history;

import java.util.BitSet;

/**
 * What retention keeps of one stream.
 *
 * @param cutoffTime records with an earlier event time have expired
 * @param retainedFields each key's newest non-null value of these fields never expires; read-only
 * @param keepsNewestRecord whether each key's newest record stays too, for its time or its nulls
 */
record RetentionRule(
    long cutoffTime, BitSet retainedFields, boolean keepsNewestRecord, long retentionMillis) {
  static final RetentionRule KEEP_ALL = new RetentionRule(Long.MIN_VALUE, new BitSet(), false, 0);
  static final RetentionRule KEEP_NONE = new RetentionRule(Long.MAX_VALUE, new BitSet(), false, 0);

  boolean keepsExpiredRecords() {
    return keepsNewestRecord || !retainedFields.isEmpty();
  }

  long hashRetainedFields() {
    byte[] bits = retainedFields.toByteArray();
    long hash = bits.length == 0 ? 0 : EventFilter.hashBytes(bits, 0, bits.length);
    return keepsNewestRecord ? ~hash : hash;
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

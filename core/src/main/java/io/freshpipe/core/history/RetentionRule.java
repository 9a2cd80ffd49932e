package io.freshpipe.core.history;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * What retention keeps of one stream.
 *
 * @param cutoffTime records with an earlier event time have expired
 * @param retainedFields each key's newest non-null value of these fields never expires; read-only
 */
record RetentionRule(long cutoffTime, BitSet retainedFields, long retentionMillis) {
  static final RetentionRule KEEP_ALL = new RetentionRule(Long.MIN_VALUE, new BitSet(), 0);

  /** Returns the rule for each stream of {@code catalog}, in order of stream id. */
  static List<RetentionRule> createRules(Catalog catalog, long logTimeMillis) {
    return catalog.streams().stream()
        .map(stream -> createRule(catalog, stream, logTimeMillis))
        .toList();
  }

  /** Returns a section's rule from the result of {@link #createRules}. */
  static RetentionRule selectRule(List<RetentionRule> rules, long sectionId) {
    int streamId = SegmentFormat.getStreamId(sectionId);
    return streamId >= 1 && streamId <= rules.size() ? rules.get(streamId - 1) : KEEP_ALL;
  }

  long hashRetainedFields() {
    byte[] bits = retainedFields.toByteArray();
    return bits.length == 0 ? 0 : EventFilter.hashBytes(bits, 0, bits.length);
  }

  /**
   * Returns true if a section is worth rewriting: all of it has expired, a part has been expired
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

  private static RetentionRule createRule(Catalog catalog, StreamSchema stream, long logTime) {
    if (stream.retentionMillis() >= logTime) {
      return KEEP_ALL;
    }
    long marginMillis = stream.retentionMillis() / 30;
    BitSet retainedFields = new BitSet();
    for (ViewEntry view : catalog.views()) {
      for (ViewDefinition.Feature feature : view.definition().features()) {
        if (feature.streamId() != stream.id()) {
          continue;
        }
        if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW) {
          markFields(stream, Objects.requireNonNullElse(feature.value(), ""), retainedFields);
        } else {
          marginMillis = Math.max(marginMillis, feature.resolutionMillis());
        }
      }
    }
    long cutoffTime = logTime - stream.retentionMillis() - marginMillis;
    return new RetentionRule(cutoffTime, retainedFields, stream.retentionMillis());
  }

  /** Marks the field that {@code expression} names, or all fields if it is not just a name. */
  private static void markFields(StreamSchema stream, String expression, BitSet retainedFields) {
    List<String> names = stream.fields().stream().map(StreamSchema.Field::name).toList();
    int fieldIndex = names.indexOf(expression.strip().replace("\"", ""));
    if (fieldIndex >= 0) {
      retainedFields.set(fieldIndex);
    } else {
      retainedFields.set(0, names.size());
    }
  }
}

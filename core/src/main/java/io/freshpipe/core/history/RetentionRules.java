package io.freshpipe.core.history;

import io.freshpipe.core.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The {@link RetentionRule} of each stream, as a function of one committed catalog and of no clock.
 * An outdated catalog is safe, since a later feature uses no event before the horizon in force at
 * its {@code apply}. Immutable.
 */
final class RetentionRules {
  private final Catalog catalog;
  private final Map<Integer, RetentionRule> rulesByStreamId = new HashMap<>();

  RetentionRules(Catalog catalog) {
    this.catalog = catalog;
    catalog
        .streams()
        .forEach(stream -> rulesByStreamId.put(stream.id(), createRule(catalog, stream)));
  }

  Catalog getCatalog() {
    return catalog;
  }

  RetentionRule selectRule(long sectionId) {
    int streamId = SegmentFormat.getStreamId(sectionId);
    RetentionRule rule = rulesByStreamId.get(streamId);
    if (rule != null) {
      return rule;
    }
    // A stream that is neither listed nor dropped is newer than the catalog.
    return catalog.isStreamDropped(streamId) ? RetentionRule.KEEP_NONE : RetentionRule.KEEP_ALL;
  }

  long getShortestRetentionMillis() {
    return catalog.streams().stream()
        .mapToLong(StreamSchema::retentionMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static RetentionRule createRule(Catalog catalog, StreamSchema stream) {
    if (stream.retentionHorizon() == 0) {
      return RetentionRule.KEEP_ALL;
    }
    BitSet retainedFields = new BitSet();
    boolean keepsNewestRecord = false;
    for (ViewEntry view : catalog.views()) {
      for (ViewDefinition.Feature feature : view.definition().features()) {
        int fieldIndex =
            feature.streamId() == stream.id()
                ? ViewScopes.findRetainedField(feature, stream)
                : ViewScopes.NO_RETAINED_FIELD;
        if (fieldIndex == ViewScopes.RETAINED_EVENT_TIME) {
          keepsNewestRecord = true;
        } else if (fieldIndex != ViewScopes.NO_RETAINED_FIELD) {
          retainedFields.set(fieldIndex);
          keepsNewestRecord |= feature.keepsNulls();
        }
      }
    }
    return new RetentionRule(
        stream.retentionHorizon(), retainedFields, keepsNewestRecord, stream.retentionMillis());
  }
}

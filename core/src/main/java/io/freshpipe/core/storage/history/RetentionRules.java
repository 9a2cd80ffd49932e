package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.CompilationTask;
import io.freshpipe.core.compute.expression.SqlTimes;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link RetentionRule} of each stream, as a function of one committed catalog and of no clock.
 * An outdated catalog is safe, since a later feature uses no event before the horizon in force at
 * its {@code apply}. It must not be applied to records that a later catalog admitted, though; see
 * {@link HistoryContext#isCatalogCurrent}. Immutable.
 */
final class RetentionRules {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionRules.class);
  private static final int NO_ENTITY = -1;

  private final Catalog catalog;
  private final Map<Integer, RetentionRule> rulesByStreamId = new HashMap<>();
  // Only for the entities that have a view with group_by.
  private final Map<Long, RetentionRule> rulesBySectionId = new HashMap<>();

  /** Determines the records among which a row's newest values are kept. */
  private record RowSelection(
      List<String> groupBy, List<TimeZoneRules> timeZones, ExpiredRecords expiredRecords) {}

  RetentionRules(Catalog catalog) {
    this.catalog = catalog;
    Set<Integer> groupedEntityIds =
        catalog.views().stream()
            .map(ViewEntry::definition)
            .filter(view -> !view.groupBy().isEmpty())
            .map(ViewDefinition::entityId)
            .collect(Collectors.toSet());
    for (StreamSchema stream : catalog.streams()) {
      rulesByStreamId.put(stream.id(), createRule(catalog, stream, NO_ENTITY));
      for (StreamSchema.KeyBinding key : stream.keys()) {
        if (groupedEntityIds.contains(key.entityId())) {
          rulesBySectionId.put(
              SegmentFormat.computeSectionId(stream.id(), key.entityId()),
              createRule(catalog, stream, key.entityId()));
        }
      }
    }
  }

  Catalog getCatalog() {
    return catalog;
  }

  RetentionRule selectRule(long sectionId) {
    int streamId = SegmentFormat.getStreamId(sectionId);
    RetentionRule rule = rulesBySectionId.getOrDefault(sectionId, rulesByStreamId.get(streamId));
    if (rule != null) {
      return SegmentFormat.getEntityId(sectionId) == RejectedFormat.ENTITY_ID
          ? new RetentionRule(rule.cutoffTime(), List.of(), rule.retentionMillis())
          : rule;
    }
    // A stream that is neither listed nor dropped is newer than the catalog.
    return catalog.isStreamDropped(streamId) ? RetentionRule.KEEP_NONE : RetentionRule.KEEP_ALL;
  }

  /** Returns whether {@code segment} has a record before the horizon of an existing stream. */
  boolean hasExpiredRecords(Segment segment) {
    return segment.getSummary().sections().stream()
        .anyMatch(
            section ->
                !catalog.isStreamDropped(SegmentFormat.getStreamId(section.sectionId()))
                    && section.minTime() < selectRule(section.sectionId()).cutoffTime());
  }

  long getShortestRetentionMillis() {
    return catalog.streams().stream()
        .mapToLong(StreamSchema::retentionMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A definition that does not compile may need any record, so its stream's are all kept. */
  private static RetentionRule createRule(Catalog catalog, StreamSchema stream, int entityId) {
    try {
      return Objects.requireNonNull(
          new CompilationTask<>(() -> compileRule(catalog, stream, entityId)).runSlice());
    } catch (MalformedDataException e) {
      LOG.warn(
          "Retention keeps the expired events of stream {}, since a view version does not compile: {}",
          stream.name(),
          e.getMessage());
      return RetentionRule.KEEP_ALL;
    }
  }

  private static RetentionRule compileRule(Catalog catalog, StreamSchema stream, int entityId) {
    // A longer retention lowers a horizon that precedes all events, and this catalog may be
    // outdated.
    if (!stream.mayHaveExpiredEvents() || stream.legacyOrder() == null) {
      return RetentionRule.KEEP_ALL;
    }
    Map<RowSelection, List<ViewDefinition.Feature>> featuresBySelection = new LinkedHashMap<>();
    for (ViewEntry entry : catalog.views()) {
      ViewDefinition view = entry.definition();
      if (view.groupBy().isEmpty() || view.entityId() == entityId) {
        List<String> groupBy =
            view.groupBy().stream().map(ViewDefinition.GroupPart::expression).toList();
        for (int groupId : listRuleGroupIds(entry, groupBy)) {
          List<TimeZoneRules> timeZones =
              catalog.getEvaluationRules().listRowTimeZones(groupId, stream.id());
          for (ViewDefinition.Feature feature : view.features()) {
            if (feature.streamId() == stream.id()) {
              featuresBySelection
                  .computeIfAbsent(
                      new RowSelection(groupBy, timeZones, feature.getExpiredRecords()),
                      _ -> new ArrayList<>())
                  .add(feature);
            }
          }
        }
      }
    }
    return new RetentionRule(
        stream.retentionHorizon(),
        featuresBySelection.entrySet().stream()
            .map(features -> collectValues(stream, features.getKey(), features.getValue()))
            .filter(values -> !values.isEmpty())
            .toList(),
        stream.retentionMillis());
  }

  /**
   * Returns the ids that select the time zone rules of a version's rows: those of its groups, and
   * one for their replacements.
   */
  private static List<Integer> listRuleGroupIds(ViewEntry entry, List<String> groupBy) {
    List<Integer> groupIds = new ArrayList<>(List.of(Integer.MAX_VALUE));
    if (groupBy.stream().anyMatch(SqlTimes::mayUseTimeZone)) {
      groupIds.addAll(entry.listGroupIds());
    }
    return groupIds;
  }

  private static RetainedValues collectValues(
      StreamSchema stream, RowSelection selection, List<ViewDefinition.Feature> features) {
    BitSet retainedFields = new BitSet();
    boolean keepsNewestRecord = false;
    for (ViewDefinition.Feature feature : features) {
      int fieldIndex = ViewScopes.findRetainedField(feature, stream);
      if (fieldIndex == ViewScopes.RETAINED_EVENT_TIME) {
        keepsNewestRecord = true;
      } else if (fieldIndex != ViewScopes.NO_RETAINED_FIELD) {
        retainedFields.set(fieldIndex);
        keepsNewestRecord |= feature.keepsNulls();
      }
    }
    return new RetainedValues(
        selection.groupBy(),
        stream,
        selection.timeZones(),
        retainedFields,
        keepsNewestRecord,
        Objects.requireNonNull(stream.legacyOrder()),
        selection.expiredRecords());
  }
}

package io.freshpipe.core.storage.history;

import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.RelatedManifests;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of a leader's damaged objects in related histories, or says why they are lost.
 * One instance serves one listing of those histories. Event loop only.
 */
final class ImportPlanner {
  private final SegmentSet segments;
  private final List<Source> sources;
  private final Set<StoredObject> unreadableObjects = new HashSet<>();
  private final Map<StoredObject, String> lossReasons = new HashMap<>();
  private RetentionRules ownRules = new RetentionRules(Catalog.EMPTY);

  private record Source(RelatedManifests manifests, RetentionRules rules) {}

  ImportPlanner(SegmentSet segments, List<RelatedManifests> related) {
    this.segments = segments;
    sources =
        related.stream()
            .map(source -> new Source(source, new RetentionRules(source.metadata().catalog())))
            .toList();
  }

  /** Returns why each object that {@link #planImport} has skipped cannot be replaced. */
  Map<StoredObject, String> getLossReasons() {
    return lossReasons;
  }

  void recordUnreadableInputs(ImportTask.Plan plan) {
    plan.objectsByPartition().values().forEach(unreadableObjects::addAll);
  }

  /** Returns the import of the first of {@code damaged} that has a source, or null. */
  ImportTask.@Nullable Plan planImport(
      List<StoredObject> damaged, RetentionRules rules, long timeMillis) {
    if (!rules.equals(ownRules)) {
      ownRules = rules;
      lossReasons.clear();
    }
    for (int index = 0; index < damaged.size(); index++) {
      StoredObject object = damaged.get(index);
      if (!lossReasons.containsKey(object)) {
        String reason =
            "no other object has its events; put it back, restore a backup, or run 'accept-loss --object'";
        for (Source source : sources) {
          ImportTask.Plan plan = createPlan(source, object, object);
          String stream = plan == null ? null : findTruncatedStream(source, object, timeMillis);
          if (stream != null) {
            reason =
                ("its successor in latest-%s lacks events of stream '%s'; drop the stream or"
                        + " shorten its retention again, or restore a backup")
                    .formatted(ObjectKey.formatId(source.manifests().owner()), stream);
          } else if (plan != null) {
            return extendPlan(source, plan, damaged.subList(index, damaged.size()), timeMillis);
          }
        }
        lossReasons.put(
            object,
            "object %s is missing or corrupt, and %s"
                .formatted(object.formatKey(segments.getDirectory().getPartition()), reason));
      }
    }
    return null;
  }

  /** Adds the adjacent objects that were merged into the same inputs, to read those only once. */
  private ImportTask.Plan extendPlan(
      Source source, ImportTask.Plan firstPlan, List<StoredObject> damaged, long timeMillis) {
    ImportTask.Plan plan = firstPlan;
    for (StoredObject next : damaged.subList(1, damaged.size())) {
      ImportTask.Plan longer = createPlan(source, damaged.getFirst(), next);
      if (next.firstOffset() > plan.offsets().throughOffset() + 1
          || longer == null
          || !longer.objectsByPartition().equals(plan.objectsByPartition())
          || findTruncatedStream(source, next, timeMillis) != null) {
        break;
      }
      plan = longer;
    }
    return plan;
  }

  private ImportTask.@Nullable Plan createPlan(
      Source source, StoredObject first, StoredObject last) {
    Map<Integer, List<StoredObject>> objects =
        source.manifests().findObjects(first.firstOffset(), last.lastOffset());
    return objects == null
            || objects.values().stream().flatMap(List::stream).anyMatch(unreadableObjects::contains)
        ? null
        : new ImportTask.Plan(
            new OffsetRange(first.firstOffset() - 1, last.lastOffset()),
            last.maxLogAppendTime(),
            source.manifests().metadata().partitionCount(),
            objects);
  }

  /** Returns whether the source had a horizon above {@code time} that {@code stream} never had. */
  private static boolean hasLoweredHorizon(Source source, StreamSchema stream, long time) {
    StreamSchema sourceStream = source.rules().getCatalog().findStream(stream.id());
    return sourceStream != null
        && sourceStream.getExpiredRecords().ranges().stream()
            .anyMatch(
                range ->
                    range.endTime() > time && !stream.getExpiredRecords().ranges().contains(range));
  }

  /** Returns the event time before which {@code stream} needs no record of {@code object}. */
  private long computeExpiredEndTime(StreamSchema stream, StoredObject object) {
    boolean mayNeedExpiredValues =
        ownRules.getCatalog().views().stream()
            .flatMap(view -> view.definition().features().stream())
            .anyMatch(
                feature ->
                    feature.streamId() == stream.id()
                        && feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW);
    return stream.getExpiredRecords().ranges().stream()
        .filter(
            range -> !mayNeedExpiredValues && object.maxLogAppendTime() < range.logAppendEndTime())
        .mapToLong(ExpiredRecords.Range::endTime)
        .reduce(Long.MIN_VALUE, Math::max);
  }

  /** Returns a stream of which the source may have removed needed records of {@code object}. */
  private @Nullable String findTruncatedStream(
      Source source, StoredObject object, long timeMillis) {
    OffsetRange offsets = new OffsetRange(object.firstOffset() - 1, object.lastOffset());
    Coverage coverage = segments.refreshCoverage();
    List<SegmentRange> stubs = coverage.findRanges(offsets);
    for (StreamSchema stream : ownRules.getCatalog().streams()) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        long sectionId = SegmentFormat.computeSectionId(stream.id(), key.entityId());
        RetentionRule sourceRule = source.rules().selectRule(sectionId);
        long minTime =
            stubs.stream()
                .map(stub -> stub.getSegment().getSummary().findSection(sectionId))
                .mapToLong(section -> section == null ? Long.MAX_VALUE : section.minTime())
                .reduce(coverage.covers(offsets) ? Long.MAX_VALUE : Long.MIN_VALUE, Math::min);
        long expiryTime = Math.max(stream.retentionHorizon(), stream.computeExpiryTime(timeMillis));
        long minNeededTime = Math.max(expiryTime, computeExpiredEndTime(stream, object));
        if (hasLoweredHorizon(source, stream, Math.max(minTime, minNeededTime))) {
          return stream.name();
        }
        if (minTime < sourceRule.cutoffTime()
            && (expiryTime < sourceRule.cutoffTime()
                || !sourceRule.retainsValuesOf(ownRules.selectRule(sectionId)))) {
          return stream.name();
        }
      }
    }
    return null;
  }
}

package io.freshpipe.core.storage.history;

import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects with expired records that a leader's own segments no longer have. Their
 * rewrites replace no object that has another leader's boundaries, and a follower's are never
 * uploaded. Event loop only.
 */
final class ExpiredObjectSearch {
  private static final int OBJECTS_PER_CALL = 32;
  private static final long PASS_INTERVAL_MILLIS = TimeUnit.SECONDS.toMillis(10);

  private final SegmentSet segments;

  // Only of the objects whose records are local. The others have stubs, which are rewritten.
  private final Map<StoredObject, SegmentSummary> summaries = new HashMap<>();
  private int nextIndex;
  private long resumeMillis;

  ExpiredObjectSearch(SegmentSet segments) {
    this.segments = segments;
  }

  void recordSummary(StoredObject object, SegmentSummary summary) {
    summaries.put(object, summary);
  }

  boolean hasSummary(StoredObject object) {
    return summaries.containsKey(object);
  }

  /** Returns an object to replace, or one whose summary is unknown; or null. */
  @Nullable StoredObject findNextObject(
      ObjectManifest manifest, RetentionRules rules, long timeMillis) {
    if (timeMillis < resumeMillis && resumeMillis - timeMillis <= PASS_INTERVAL_MILLIS) {
      return null;
    }
    for (int i = 0; i < OBJECTS_PER_CALL; i++) {
      if (nextIndex >= manifest.objects().size()) {
        nextIndex = 0;
        resumeMillis = timeMillis + PASS_INTERVAL_MILLIS;
        summaries.keySet().removeIf(object -> !manifest.containsObject(object));
        return null;
      }
      StoredObject object = manifest.objects().get(nextIndex++);
      if (isCandidate(object, rules)) {
        return object;
      }
    }
    return null;
  }

  private boolean isCandidate(StoredObject object, RetentionRules rules) {
    OffsetRange offsets = new OffsetRange(object.firstOffset() - 1, object.lastOffset());
    Coverage coverage = segments.refreshCoverage();
    List<Segment> local =
        coverage.findRanges(offsets).stream().map(SegmentRange::getSegment).toList();
    if (local.stream().anyMatch(segment -> object.equals(segment.findObject()))) {
      summaries.remove(object);
      return false;
    }
    SegmentSummary summary = summaries.get(object);
    return coverage.covers(offsets)
        && !segments.getDirectory().getDamagedObjects().containsObject(object)
        && (summary == null
            || (requiresRewrite(summary, rules)
                && local.stream()
                    .noneMatch(
                        segment ->
                            segment.isUploadDue()
                                || requiresRewrite(segment.getSummary(), rules))));
  }

  private static boolean requiresRewrite(SegmentSummary summary, RetentionRules rules) {
    return summary.sections().stream()
        .anyMatch(section -> rules.selectRule(section.sectionId()).requiresRewrite(section));
  }
}

package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.RelatedManifests;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasureProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects and uploads the segments with which a leader improves its manifest. Event loop only. */
public final class SegmentUploads {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentUploads.class);
  private static final int RANGES_PER_SEARCH = 128;
  private static final RetentionRules KEEP_ALL_RULES = new RetentionRules(Catalog.EMPTY);

  private final SegmentSet segments;
  private final TaskGroup tasks;
  private final HistoryResources resources;
  private final Set<StoredObject> unequalObjects = new HashSet<>();
  private final Map<StoredObject, Long> erasureIds = new HashMap<>();
  private final LostObjectReplacer lostObjects;
  private final ExpiredObjectSearch expiredObjects;
  private @Nullable ImportPlanner importPlanner;
  private long searchEndOffset = Long.MAX_VALUE;
  private Coverage searchedCoverage = Coverage.EMPTY;

  SegmentUploads(
      SegmentSet segments,
      TaskGroup tasks,
      HistoryResources resources,
      LostObjectReplacer lostObjects) {
    this.lostObjects = lostObjects;
    this.segments = segments;
    this.tasks = tasks;
    this.resources = resources;
    expiredObjects = new ExpiredObjectSearch(segments);
  }

  /** Sets where to look for the records of damaged objects; null while that is unknown. */
  public void setRelatedManifests(@Nullable List<RelatedManifests> related) {
    importPlanner = related == null ? null : new ImportPlanner(segments, related);
  }

  /**
   * Returns why history is lost for good, if a damaged object with no replacement has caused {@code
   * failure} or leaves a gap. Otherwise returns null.
   */
  public @Nullable String findLossReason(@Nullable Exception failure) {
    if (importPlanner == null) {
      return null;
    }
    for (Map.Entry<StoredObject, String> loss : importPlanner.getLossReasons().entrySet()) {
      StoredObject object = loss.getKey();
      OffsetRange offsets = new OffsetRange(object.firstOffset() - 1, object.lastOffset());
      if (segments.getDirectory().getDamagedObjects().containsObject(object)
          && (!segments.refreshCoverage().covers(offsets)
              || (failure instanceof ObjectReadException read
                  && read.getObject().equals(object)))) {
        return loss.getValue();
      }
    }
    return null;
  }

  /**
   * Starts the next upload, or returns false if none is due.
   *
   * @param timeMillis cluster time, or 0 if it is unknown
   * @param createKey takes the last offset, and returns a new key
   */
  public boolean tryStartUpload(
      ObjectManifest manifest,
      Catalog catalog,
      long timeMillis,
      LongFunction<ObjectKey> createKey,
      Consumer<StoredObject> onVerified,
      Consumer<Exception> onFailure) {
    Consumer<Segment> upload =
        segment ->
            tasks.submitTask(
                resources.getUploadExecutor(),
                WorkClass.STORE_TRANSFER,
                new UploadTask(
                    segments.getDirectory(),
                    segment,
                    createKey.apply(segment.getName().lastOffset()),
                    null),
                object -> {
                  erasureIds.keySet().removeIf(known -> !manifest.containsObject(known));
                  recordSummary(object, segment.getSummary());
                  segment.setUploadDue(false);
                  onVerified.accept(object);
                },
                onFailure);
    Segment segment = findNextSegment(manifest);
    if (segment != null) {
      upload.accept(segment);
      return true;
    }
    if (tryRestoreObject(manifest, onVerified, onFailure)) {
      return true;
    }
    List<SegmentRange> inputs = findRepairInputs(manifest);
    if (inputs.isEmpty() && tryStartImport(manifest, catalog, timeMillis, upload, onFailure)) {
      return true;
    }
    if (inputs.isEmpty()
        && tryReplaceLostObject(manifest, catalog, onVerified, upload, onFailure)) {
      return true;
    }
    ErasureProgress erasures = catalog.getErasureProgress();
    long erasureId = erasures.isBatchRunning() ? erasures.batchId() : 0;
    StoredObject unerased = findUnerasedObject(manifest, erasureId);
    // The rewrites of local segments replace most objects, but not those with another leader's
    // boundaries.
    if (inputs.isEmpty()
        && unerased != null
        && segments.getCoverage().findLastUnerasedOffset(erasureId) == 0) {
      if (!erasureIds.containsKey(unerased)) {
        readSummary(unerased, onVerified, onFailure);
        return true;
      }
      inputs = findLocalRanges(unerased);
    }
    RetentionRules rules = KEEP_ALL_RULES;
    StoredObject expired =
        inputs.isEmpty() && segments.isCatalogCurrent()
            ? expiredObjects.findNextObject(
                manifest, resources.getRetentionRules(catalog), timeMillis)
            : null;
    if (expired != null) {
      if (!expiredObjects.hasSummary(expired)) {
        readSummary(expired, onVerified, onFailure);
        return true;
      }
      inputs = findLocalRanges(expired);
      rules = resources.getRetentionRules(catalog);
    }
    if (!inputs.isEmpty()) {
      tasks.submitTask(
          resources.getRewriteExecutor(),
          WorkClass.MAINTENANCE,
          new RewriteTask(segments.getDirectory(), inputs, rules, segments.allocateSequence()),
          rewritten -> {
            segments.addSegment(rewritten);
            upload.accept(rewritten);
          },
          onFailure);
    }
    return !inputs.isEmpty();
  }

  /** Replaces an object that no related history has, once the operator has accepted its loss. */
  private boolean tryReplaceLostObject(
      ObjectManifest manifest,
      Catalog catalog,
      Consumer<StoredObject> onVerified,
      Consumer<Segment> upload,
      Consumer<Exception> onFailure) {
    SegmentDirectory directory = segments.getDirectory();
    for (StoredObject object : directory.getDamagedObjects().listObjects(manifest)) {
      if (importPlanner != null
          && importPlanner.getLossReasons().containsKey(object)
          && AcceptedLosses.isAccepted(catalog.getErasures(), object, directory.getPartition())) {
        lostObjects.startNextStep(object, () -> onVerified.accept(object), upload, onFailure);
        return true;
      }
    }
    return false;
  }

  /** Copies the records of damaged objects from a related history. */
  private boolean tryStartImport(
      ObjectManifest manifest,
      Catalog catalog,
      long timeMillis,
      Consumer<Segment> upload,
      Consumer<Exception> onFailure) {
    SegmentDirectory directory = segments.getDirectory();
    ImportPlanner planner = importPlanner;
    if (planner == null || timeMillis == 0) {
      return false;
    }
    ImportTask.Plan plan =
        planner.planImport(
            directory.getDamagedObjects().listObjects(manifest),
            resources.getRetentionRules(catalog),
            timeMillis);
    // Evictions free the space of earlier imports.
    if (plan == null || directory.getFiles().getFreeBytes() < resources.getMinFreeBytes()) {
      return false;
    }
    LOGGER.info(
        "Partition {} copies offsets {} to {} from the objects of an earlier history",
        directory.getPartition(),
        plan.offsets().afterOffset() + 1,
        plan.offsets().throughOffset());
    tasks.submitTask(
        resources.getRewriteExecutor(),
        WorkClass.MAINTENANCE,
        new ImportTask(directory, plan, segments.allocateSequence()),
        imported -> {
          segments.addSegment(imported);
          upload.accept(imported);
        },
        cause -> {
          if (DamagedObjects.isDamage(cause) || DamagedObjects.isDamage(cause.getCause())) {
            planner.recordUnreadableInputs(plan);
          }
          onFailure.accept(cause);
        });
    return true;
  }

  /**
   * Uploads a damaged object under its own key, which backups name too, if a local file equals it.
   */
  private boolean tryRestoreObject(
      ObjectManifest manifest, Consumer<StoredObject> onVerified, Consumer<Exception> onFailure) {
    SegmentDirectory directory = segments.getDirectory();
    for (StoredObject object : directory.getDamagedObjects().listObjects(manifest)) {
      OffsetRange offsets = new OffsetRange(object.firstOffset() - 1, object.lastOffset());
      for (SegmentRange range : segments.getCoverage().findRanges(offsets)) {
        Segment segment = range.getSegment();
        if (!segment.isStub()
            && segment.getName().getOffsets().equals(offsets)
            && !unequalObjects.contains(object)) {
          tasks.submitTask(
              resources.getUploadExecutor(),
              WorkClass.STORE_TRANSFER,
              new UploadTask(
                  directory, segment, object.createKey(directory.getPartition()), object),
              restored -> {
                directory.getDamagedObjects().recordVerified(object);
                onVerified.accept(restored);
              },
              cause -> {
                if (cause instanceof MalformedDataException) {
                  unequalObjects.add(object);
                }
                onFailure.accept(cause);
              });
          return true;
        }
      }
    }
    return false;
  }

  /** Returns an object that is not known to have applied {@code erasureId}, or null. */
  public @Nullable StoredObject findUnerasedObject(ObjectManifest manifest, long erasureId) {
    return erasureId == 0
        ? null
        : manifest.objects().stream()
            .filter(object -> erasureIds.getOrDefault(object, 0L) < erasureId)
            .findFirst()
            .orElse(null);
  }

  private void recordSummary(StoredObject object, SegmentSummary summary) {
    erasureIds.put(object, summary.erasureId());
    expiredObjects.recordSummary(object, summary);
  }

  private void readSummary(
      StoredObject object, Consumer<StoredObject> onRead, Consumer<Exception> onFailure) {
    ObjectReader reader = new ObjectReader(segments.getDirectory(), object);
    tasks.<SegmentFooter>submitTask(
        resources.getUploadExecutor(),
        WorkClass.STORE_TRANSFER,
        () ->
            SegmentFooter.read(
                reader, new SegmentName(object.firstOffset(), object.lastOffset(), 0)),
        footer -> {
          recordSummary(object, footer.summary());
          onRead.accept(object);
        },
        onFailure);
  }

  private List<SegmentRange> findLocalRanges(StoredObject object) {
    OffsetRange offsets = new OffsetRange(object.firstOffset() - 1, object.lastOffset());
    return segments.getCoverage().covers(offsets)
        ? new HistorySnapshot(segments.getCoverage())
            .getRanges(offsets.afterOffset(), offsets.throughOffset())
        : List.of();
  }

  private @Nullable Segment findNextSegment(ObjectManifest manifest) {
    Coverage coverage = segments.refreshCoverage();
    List<SegmentRange> next =
        coverage.findRanges(
            new OffsetRange(manifest.getLastOffset(), manifest.getLastOffset() + 1));
    if (!next.isEmpty()) {
      return next.getFirst().getSegment();
    }
    if (searchEndOffset == Long.MAX_VALUE) {
      if (coverage.equals(searchedCoverage)) {
        return null;
      }
      searchedCoverage = coverage;
    }
    long endOffset = searchEndOffset;
    Iterator<SegmentRange> ranges =
        coverage.searchDescending(bounds -> bounds.firstOffset() <= endOffset);
    for (int i = 0; i < RANGES_PER_SEARCH && ranges.hasNext(); i++) {
      SegmentRange range = ranges.next();
      searchEndOffset = range.getLastOffset();
      if (improvesManifest(range.getSegment(), manifest)) {
        return range.getSegment();
      }
      range.getSegment().setUploadDue(false);
    }
    searchEndOffset = ranges.hasNext() ? searchEndOffset : Long.MAX_VALUE;
    return null;
  }

  /**
   * A segment that this leader did not rewrite must lower the object count, so a new leader repeats
   * few uploads.
   */
  private static boolean improvesManifest(Segment segment, ObjectManifest manifest) {
    SegmentName name = segment.getName();
    return !segment.isStub()
        && manifest.findReplaced(name.firstOffset(), name.lastOffset()).size()
            >= (segment.isUploadDue() ? 1 : 2);
  }

  /** Returns the local records of a damaged object, or an empty list. */
  private List<SegmentRange> findRepairInputs(ObjectManifest manifest) {
    for (StoredObject object : segments.getDirectory().getDamagedObjects().listObjects(manifest)) {
      List<SegmentRange> ranges = findLocalRanges(object);
      if (!ranges.isEmpty()) {
        if (ranges.stream()
            .noneMatch(
                range ->
                    segments
                        .getDirectory()
                        .getDamagedObjects()
                        .containsObject(range.getSegment().findObject()))) {
          LOGGER.info(
              "Replacing object {} from local segments",
              object.formatKey(segments.getDirectory().getPartition()));
          return ranges;
        }
      }
    }
    return List.of();
  }
}

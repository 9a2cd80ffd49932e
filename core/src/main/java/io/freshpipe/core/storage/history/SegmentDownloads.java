package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a replica's files agree with the committed manifest. It replaces old segments by stubs,
 * replaces the stubs of objects that the manifest has dropped, and fills the gaps that no peer
 * fills. Event loop only.
 */
public final class SegmentDownloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDownloads.class);
  private static final int OBJECTS_PER_TICK = 128;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PASS_INTERVAL_NANOS_PER_OBJECT = TimeUnit.MILLISECONDS.toNanos(10);

  private final SegmentSet segments;
  private final NodeRuntime runtime;
  private final TaskGroup tasks;
  private final HistoryResources resources;
  private final GapFetcher urgentFetcher;
  private final GapFetcher backgroundFetcher;
  private Target target = new Target(ObjectManifest.EMPTY, 0, () -> 0, false);
  private int nextIndex;
  private long resumeNanos;
  private boolean isDownloading;

  /**
   * The state to reach.
   *
   * @param manifest committed, so that a restart knows it to be
   * @param evictionTime objects with an earlier {@link StoredObject#maxLogAppendTime} need only a
   *     stub
   * @param maxEvictedOffset local records above this offset stay
   */
  public record Target(
      ObjectManifest manifest,
      long evictionTime,
      LongSupplier maxEvictedOffset,
      boolean isLeader) {}

  SegmentDownloads(
      SegmentSet segments,
      NodeRuntime runtime,
      TaskGroup tasks,
      HistoryResources resources,
      GapFetcher urgentFetcher,
      GapFetcher backgroundFetcher) {
    this.segments = segments;
    this.runtime = runtime;
    this.tasks = tasks;
    this.resources = resources;
    this.urgentFetcher = urgentFetcher;
    this.backgroundFetcher = backgroundFetcher;
  }

  public void onTick(Target newTarget) {
    target = newTarget;
    startNextDownload();
  }

  private void startNextDownload() {
    long nowNanos = runtime.clock().getMonotonicNanos();
    List<StoredObject> objects = target.manifest().objects();
    for (int i = 0; i < OBJECTS_PER_TICK && !isDownloading && nowNanos >= resumeNanos; i++) {
      if (nextIndex >= objects.size()) {
        nextIndex = 0;
        resumeNanos =
            nowNanos + PASS_INTERVAL_NANOS + objects.size() * PASS_INTERVAL_NANOS_PER_OBJECT;
      } else {
        checkObject(objects.get(nextIndex++));
      }
    }
  }

  private void checkObject(StoredObject object) {
    OffsetRange offsets = new OffsetRange(object.firstOffset() - 1, object.lastOffset());
    boolean hasLocalRecords = false;
    boolean hasOutdatedSegment = false;
    for (SegmentRange range : segments.refreshCoverage().findRanges(offsets)) {
      if (target.isLeader() && range.getSegment().isUploadDue()) {
        return;
      }
      StoredObject stubObject = range.getSegment().findObject();
      hasLocalRecords |= stubObject == null;
      hasOutdatedSegment |=
          stubObject == null
              ? !target.isLeader() && segments.precedesAcceptedLoss(range.getSegment())
              : !target.manifest().containsObject(stubObject);
    }
    boolean isUrgent = urgentFetcher.hasFailedGap(offsets);
    boolean isEvictable =
        (object.maxLogAppendTime() < target.evictionTime()
                || runtime.files().getFreeBytes() < resources.getMinFreeBytes())
            && (!hasLocalRecords || object.lastOffset() <= target.maxEvictedOffset().getAsLong());
    if (isEvictable && hasLocalRecords) {
      startDownload(object, DownloadTask.Mode.EVICTION, isUrgent);
    } else if (isUrgent || hasOutdatedSegment || backgroundFetcher.hasFailedGap(offsets)) {
      startDownload(
          object, isEvictable ? DownloadTask.Mode.STUB : DownloadTask.Mode.WHOLE_COPY, isUrgent);
    }
  }

  private void startDownload(StoredObject object, DownloadTask.Mode mode, boolean isUrgent) {
    SegmentDirectory directory = segments.getDirectory();
    isDownloading = true;
    tasks.submitTask(
        resources.getDownloadExecutor(),
        isUrgent ? WorkClass.STORE_REQUEST : WorkClass.STORE_TRANSFER,
        new DownloadTask(directory, object, segments.allocateSequence(), mode),
        segment -> {
          isDownloading = false;
          if (mode != DownloadTask.Mode.STUB) {
            directory.getDamagedObjects().recordVerified(object);
          }
          segments.addSegment(segment);
          startNextDownload();
        },
        cause -> {
          LOGGER.debug(
              "Cannot download {}: {}",
              object.formatKey(directory.getPartition()),
              cause.toString());
          isDownloading = false;
          directory.getDamagedObjects().recordFailure(object, cause);
          resumeNanos = runtime.clock().getMonotonicNanos() + RETRY_DELAY_NANOS;
        });
  }
}

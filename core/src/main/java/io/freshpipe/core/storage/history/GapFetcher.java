package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the missing offsets of one priority from peers, newest first. Once it has a peer's
 * listing, it copies two files at a time, so that one large partition keeps both disks and the
 * network busy. Event loop only.
 */
final class GapFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(GapFetcher.class);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long SPACE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
  static final FetchTask.Listing NO_LISTING = new FetchTask.Listing(-1, List.of());
  private static final int FAILURES_PER_WARNING = 20;

  private final SegmentSet segments;
  private final NodeRuntime runtime;
  private final TaskGroup tasks;
  private final TaskExecutor executor;
  private final WorkClass workClass;
  private OffsetRange requiredOffsets = new OffsetRange(0, 0);
  private List<Integer> peerIds = List.of();
  // The files that listedPeerId had when it supplied the first, and whose copy has not started.
  private final Deque<SegmentName> listedNames = new ArrayDeque<>();
  private int listedPeerId;
  private HistoryContext.@Nullable Inheritance inheritance;
  // The peers get the next search.
  private boolean hasParentFailed;
  // For each running task, the offsets that it may fetch.
  private final List<OffsetRange> claimedOffsets = new ArrayList<>();
  private CopySpace.Limit spaceLimit = new CopySpace.Limit(0, 0);
  private int failureCount;
  private int spaceFailureCount;
  private boolean isWaitingForSpace;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long retryNanos;

  GapFetcher(
      SegmentSet segments,
      NodeRuntime runtime,
      TaskGroup tasks,
      TaskExecutor executor,
      WorkClass workClass) {
    this.segments = segments;
    this.runtime = runtime;
    this.tasks = tasks;
    this.executor = executor;
    this.workClass = workClass;
  }

  void requireOffsets(OffsetRange offsets, List<Integer> availablePeerIds, CopySpace.Limit limit) {
    spaceLimit = limit;
    requiredOffsets = offsets;
    peerIds = availablePeerIds;
    startFetches();
  }

  void setInheritance(HistoryContext.@Nullable Inheritance newInheritance) {
    inheritance = newInheritance;
  }

  boolean isWaitingForSpace() {
    return isWaitingForSpace;
  }

  /**
   * Returns whether some of {@code offsets} are required and missing, and the last search of the
   * peers has failed.
   */
  boolean hasFailedGap(OffsetRange offsets) {
    return failureCount > 0
        && !segments.refreshCoverage().covers(offsets.intersect(requiredOffsets));
  }

  private void startFetches() {
    // Each urgent file can show that no older one is urgent, so none is fetched ahead.
    int maxCopyCount =
        workClass == WorkClass.RECOVERY ? 1 : HistoryResources.MAX_BACKGROUND_COPY_COUNT;
    while (claimedOffsets.size() < maxCopyCount
        && !peerIds.isEmpty()
        && runtime.clock().getMonotonicNanos() >= retryNanos) {
      List<OffsetRange> gaps = findUnclaimedGaps();
      if (gaps.isEmpty()) {
        isWaitingForSpace = false;
        listedNames.clear();
        return;
      }
      if (inheritance != null
          && !hasParentFailed
          && gaps.getFirst().afterOffset() < inheritance.lastOffset()) {
        if (claimedOffsets.isEmpty()) {
          startInheritance(inheritance, gaps);
        }
        return;
      }
      long newestOffset = gaps.getLast().throughOffset();
      while (!listedNames.isEmpty() && listedNames.getFirst().firstOffset() > newestOffset) {
        listedNames.remove();
      }
      if (peerIds.contains(listedPeerId)
          && !listedNames.isEmpty()
          && listedNames.getFirst().lastOffset() >= newestOffset) {
        startListedCopy(listedNames.remove(), gaps);
      } else if (claimedOffsets.isEmpty()) {
        startSearch(gaps);
      } else {
        return;
      }
    }
  }

  private List<OffsetRange> findUnclaimedGaps() {
    List<OffsetRange> gaps = segments.refreshCoverage().findGaps(requiredOffsets);
    for (OffsetRange claimed : claimedOffsets) {
      gaps = gaps.stream().flatMap(gap -> gap.subtract(claimed)).toList();
    }
    return gaps;
  }

  /** Takes old history oldest first, so that it can be uploaded and evicted meanwhile. */
  private void startInheritance(HistoryContext.Inheritance source, List<OffsetRange> gaps) {
    listedNames.clear();
    submitTask(
        OffsetRange.ALL,
        new InheritTask(
            segments.getDirectory(),
            source,
            gaps,
            workClass == WorkClass.RECOVERY,
            segments.allocateSequence(),
            spaceLimit),
        cause -> {
          LOGGER.debug("Cannot copy from partition {}: {}", source.parent(), cause.toString());
          hasParentFailed = true;
        });
  }

  /** Lists peers until one supplies a file. A random first peer spreads a node's partitions. */
  private void startSearch(List<OffsetRange> gaps) {
    List<Integer> orderedPeerIds = new ArrayList<>(peerIds);
    Collections.rotate(orderedPeerIds, runtime.random().nextInt(peerIds.size()));
    listedNames.clear();
    submitFetch(OffsetRange.ALL, gaps, orderedPeerIds, NO_LISTING, this::backOff);
  }

  /** If the peer has replaced the file since its listing, a new search follows at once. */
  private void startListedCopy(SegmentName name, List<OffsetRange> gaps) {
    submitFetch(
        name.getOffsets(),
        gaps,
        List.of(),
        new FetchTask.Listing(listedPeerId, List.of(name)),
        _ -> listedNames.clear());
  }

  private void submitFetch(
      OffsetRange claimed,
      List<OffsetRange> gaps,
      List<Integer> searchedPeerIds,
      FetchTask.Listing listing,
      Consumer<Exception> onFailure) {
    hasParentFailed = false;
    submitTask(
        claimed,
        new FetchTask(
            segments.getDirectory(),
            runtime.remoteFiles(),
            gaps,
            searchedPeerIds,
            listing,
            segments.allocateSequence(),
            spaceLimit),
        onFailure);
  }

  private void submitTask(
      OffsetRange claimed, SlicedTask<FetchTask.Result> task, Consumer<Exception> onFailure) {
    claimedOffsets.add(claimed);
    tasks.submitTask(
        executor,
        workClass,
        // Beside a dead node, writes wait for the copy, so view builds must not slow it down.
        workClass == WorkClass.RECOVERY ? TaskExecutor.URGENT_JOB_ID : tasks.getJobId(),
        task,
        result -> {
          claimedOffsets.remove(claimed);
          onFetched(result);
        },
        cause -> {
          claimedOffsets.remove(claimed);
          if (cause instanceof CopySpace.InsufficientSpaceException) {
            waitForSpace(cause);
          } else {
            onFailure.accept(cause);
          }
          startFetches();
        });
  }

  private void onFetched(FetchTask.Result result) {
    isWaitingForSpace = false;
    failureCount = 0;
    backoffNanos = MIN_BACKOFF_NANOS;
    listedPeerId = result.remainingListing().peerId();
    listedNames.addAll(result.remainingListing().names());
    segments.addSegment(result.segment());
    // An emptied replica requires all offsets until a file shows where the recent ones begin.
    if (workClass != WorkClass.RECOVERY || requiredOffsets.afterOffset() > 0) {
      startFetches();
    }
  }

  private void waitForSpace(Exception cause) {
    isWaitingForSpace = true;
    listedNames.clear();
    retryNanos = runtime.clock().getMonotonicNanos() + SPACE_RETRY_NANOS;
    if (spaceFailureCount++ % FAILURES_PER_WARNING == 0) {
      logFailure(cause);
    }
  }

  private void backOff(Exception cause) {
    retryNanos = runtime.clock().getMonotonicNanos() + backoffNanos;
    backoffNanos = Math.min(backoffNanos * 2, MAX_BACKOFF_NANOS);
    if (++failureCount % FAILURES_PER_WARNING == 0) {
      logFailure(cause);
    }
  }

  private void logFailure(Exception cause) {
    LOGGER.warn("Cannot repair {}: {}", segments.getDirectory().getPath(), cause.getMessage());
  }
}

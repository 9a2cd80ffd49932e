package io.freshpipe.core.history;

import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the missing offsets of one priority from peers, one file at a time. Event loop only. */
final class GapFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(GapFetcher.class);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final FetchTask.Listing NO_LISTING = new FetchTask.Listing(-1, List.of());
  private static final int FAILURES_PER_WARNING = 20;

  private final SegmentSet segments;
  private final NodeRuntime runtime;
  private final TaskGroup tasks;
  private final TaskExecutor executor;
  private final WorkClass workClass;
  private OffsetRange requiredOffsets = new OffsetRange(0, 0);
  private List<Integer> peerIds = List.of();
  // Of the peer that supplied the previous file.
  private FetchTask.Listing listing = NO_LISTING;
  private boolean running;
  private int failureCount;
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

  void requireOffsets(OffsetRange offsets, List<Integer> availablePeerIds) {
    requiredOffsets = offsets;
    peerIds = availablePeerIds;
    startFetch();
  }

  private void startFetch() {
    if (running || peerIds.isEmpty() || runtime.clock().getMonotonicNanos() < retryNanos) {
      return;
    }
    List<OffsetRange> gaps = segments.refreshCoverage().findGaps(requiredOffsets);
    if (gaps.isEmpty() || !peerIds.contains(listing.peerId())) {
      listing = NO_LISTING;
    }
    if (gaps.isEmpty()) {
      return;
    }
    // A random first source spreads a node's partitions over their peers.
    int firstIndex =
        listing.equals(NO_LISTING)
            ? runtime.random().nextInt(peerIds.size())
            : peerIds.indexOf(listing.peerId());
    List<Integer> orderedPeerIds = new ArrayList<>(peerIds);
    Collections.rotate(orderedPeerIds, -firstIndex);
    running = true;
    FetchTask task =
        new FetchTask(
            segments.getDirectory(),
            runtime.remoteFiles(),
            gaps,
            orderedPeerIds,
            listing,
            segments.allocateSequence());
    tasks.submitTask(executor, workClass, task, this::onFetched, this::onFailure);
  }

  private void onFetched(FetchTask.Result result) {
    running = false;
    failureCount = 0;
    backoffNanos = MIN_BACKOFF_NANOS;
    listing = result.remainingListing();
    segments.addSegment(result.segment());
    startFetch();
  }

  private void onFailure(Exception cause) {
    running = false;
    listing = NO_LISTING;
    retryNanos = runtime.clock().getMonotonicNanos() + backoffNanos;
    backoffNanos = Math.min(backoffNanos * 2, MAX_BACKOFF_NANOS);
    if (++failureCount % FAILURES_PER_WARNING == 0) {
      LOGGER.warn("Cannot repair {}: {}", segments.getDirectory().getPath(), cause.getMessage());
    }
  }
}

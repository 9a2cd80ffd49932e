package io.freshpipe.core.operations.rekey;

import io.freshpipe.core.metadata.report.RekeyReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.RekeyProgress.Partition;
import io.freshpipe.protocol.catalog.RekeyProgress.Phase;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.RekeyRange;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the events of the partitions that a node leads copied to added keys, one range of offsets at
 * a time: first the history, then the later events, and the last ones once no write lacks the key.
 * A new leader continues from the progress in the catalog. It runs on the control loop.
 */
public final class RekeyWorker {
  /**
   * A fault repeats up to one range, and each range decodes the whole segments that it overlaps.
   */
  public static final long DEFAULT_RANGE_OFFSETS = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(RekeyWorker.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The ranges after the history are usually short, and held writes wait for all of them. */
  private static final int MAX_RECENT_RANGE_COUNT = 16;

  /** A pass sends a write from each node to each partition, so frequent ones delay live traffic. */
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Producers have written the key of the newest events that the last pass covers. A copy that
   * overtook such a record would make its first write a duplicate.
   */
  private static final long LAST_PASS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Host host;
  private final Executor eventLoop;
  private final Copier copier;
  private final long rangeOffsets;
  private final Map<JobId, Job> jobs = new LinkedHashMap<>();
  private long metadataVersion;
  private long nowNanos;

  /** Copies a range with a client. Any thread may call {@code callback}. */
  public interface Copier {
    void copyRange(RekeyRange range, Consumer<RekeyRange.Result> callback);
  }

  /** What the worker needs from its node. */
  public interface Host {
    /**
     * Replies with an offset for each partition that the node leads, if it is proven to cover every
     * record that the log accepted before {@code sinceNanos}. It omits a log with staged records
     * whose release a rekey is confirming.
     */
    void collectProvenOffsets(long sinceNanos, Consumer<Map<Integer, Long>> reply);

    /** Sends the node's report without waiting for its interval. */
    void requestReport();
  }

  private record JobId(int streamId, int entityId, long startVersion) {}

  public RekeyWorker(Host host, Executor eventLoop, Copier copier, long rangeOffsets) {
    this.host = host;
    this.eventLoop = eventLoop;
    this.copier = copier;
    this.rangeOffsets = rangeOffsets;
  }

  public void onTick(Catalog catalog, long newVersion, long newNowNanos) {
    nowNanos = newNowNanos;
    if (newVersion != metadataVersion) {
      updateJobs(catalog);
      metadataVersion = newVersion;
    }
    jobs.values().forEach(Job::pollPartitions);
  }

  public List<RekeyReport> createReports(@Nullable String throttleReason) {
    return jobs.values().stream().map(job -> job.createReport(throttleReason)).toList();
  }

  private void updateJobs(Catalog catalog) {
    Set<JobId> ids = new HashSet<>();
    for (StreamSchema stream : catalog.streams()) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        RekeyProgress progress = key.progress();
        if (progress != null && progress.phase() != null) {
          JobId id = new JobId(stream.id(), key.entityId(), progress.startVersion());
          ids.add(id);
          jobs.computeIfAbsent(id, _ -> new Job(id, progress))
              .updateProgress(
                  progress, catalog.computeMaxRekeyRate(stream.id(), key.entityId()) == 0);
        }
      }
    }
    jobs.keySet().retainAll(ids);
  }

  /** The copying of a partition through an offset that had all its events at the start. */
  private static final class Pass {
    private final long endOffset;
    private final long startNanos;
    private boolean hasEnded;
    // Until it has ended, that of the previous pass, or null.
    private @Nullable Long durationNanos;

    Pass(long endOffset, long startNanos, @Nullable Pass previous) {
      this.endOffset = endOffset;
      this.startNanos = startNanos;
      durationNanos = previous == null ? null : previous.durationNanos;
    }
  }

  private final class Job {
    private final JobId id;
    private final Map<Integer, Partition> localProgress = new TreeMap<>();
    private final Set<Integer> runningPartitions = new HashSet<>();
    // Of the partitions that the node leads, and in a last pass, of those that it has led.
    private final Map<Integer, Pass> passes = new TreeMap<>();
    private RekeyProgress committed;
    // In a last pass, no leader appends a write that lacks the key after this time.
    private long phaseNanos = nowNanos;
    private long pollDeadlineNanos = Long.MIN_VALUE;
    private long retryDeadlineNanos = Long.MIN_VALUE;
    private boolean isPollPending;
    private boolean isPaused;
    private Set<Integer> reportedPartitions = Set.of();
    private @Nullable String failure;

    Job(JobId id, RekeyProgress progress) {
      this.id = id;
      committed = progress;
    }

    void updateProgress(RekeyProgress progress, boolean newIsPaused) {
      if (progress.phaseVersion() != committed.phaseVersion()) {
        phaseNanos = nowNanos;
        passes.clear();
      } else if (!isFinishing() && (!committed.isHistoryCopied() || newIsPaused != isPaused)) {
        passes.clear();
      }
      committed = progress;
      isPaused = newIsPaused;
      pollDeadlineNanos = Long.MIN_VALUE;
      reportedPartitions = Set.of();
    }

    RekeyReport createReport(@Nullable String throttleReason) {
      Map<Integer, Long> passMillis = new TreeMap<>();
      passes.forEach(
          (partition, pass) -> {
            if (pass.durationNanos != null) {
              long runningNanos = pass.hasEnded ? 0 : nowNanos - pass.startNanos;
              passMillis.put(
                  partition,
                  TimeUnit.NANOSECONDS.toMillis(Math.max(pass.durationNanos, runningNanos)));
            }
          });
      return new RekeyReport(
          id.streamId(),
          id.entityId(),
          id.startVersion(),
          committed.phaseVersion(),
          new TreeMap<>(localProgress),
          passMillis,
          failure,
          throttleReason);
    }

    void pollPartitions() {
      if (isPollPending
          || nowNanos < pollDeadlineNanos
          || (committed.phase() != Phase.COPYING && !isFinishing())) {
        return;
      }
      isPollPending = true;
      pollDeadlineNanos =
          nowNanos + (committed.phase() == Phase.FINISHING ? 0 : POLL_INTERVAL_NANOS);
      long phaseVersion = committed.phaseVersion();
      long pollNanos = nowNanos;
      host.collectProvenOffsets(
          phaseNanos,
          offsets -> {
            isPollPending = false;
            if (phaseVersion == committed.phaseVersion()) {
              updatePasses(offsets, pollNanos);
              startRanges();
            }
          });
    }

    /** Returns whether the phase has one pass. That of {@code CONFIRMING} copies nothing. */
    private boolean isFinishing() {
      return committed.phase() == Phase.FINISHING
          || committed.phase() == Phase.COMPLETING
          || committed.phase() == Phase.CONFIRMING;
    }

    private void updatePasses(Map<Integer, Long> provenOffsets, long pollNanos) {
      if (!isFinishing()) {
        passes.keySet().retainAll(provenOffsets.keySet());
      }
      provenOffsets.forEach(
          (partition, offset) -> {
            if (partition >= committed.partitions().size()) {
              return;
            }
            localProgress.merge(partition, new Partition(0, offset, 0), Partition::mergeWith);
            Pass last = passes.get(partition);
            if (last == null
                || (!isFinishing()
                    && last.hasEnded
                    && pollNanos - last.startNanos >= PASS_INTERVAL_NANOS)) {
              passes.put(
                  partition,
                  new Pass(committed.phase() == Phase.CONFIRMING ? 0 : offset, pollNanos, last));
            }
          });
    }

    /**
     * Partitions advance together, since copies in the order of their times need fewer duplicate
     * lookups.
     */
    private void startRanges() {
      if (!equals(jobs.get(id))) {
        return;
      }
      boolean isHistory = !committed.isHistoryCopied();
      boolean mayCopy = !isPaused || isFinishing();
      if (!isHistory && mayCopy) {
        passes.forEach(this::endPassIfCopied);
      }
      reportIfComplete(isHistory);
      if (nowNanos < retryDeadlineNanos || !mayCopy) {
        return;
      }
      int maxCount = isHistory ? RekeyRange.MAX_COUNT_PER_NODE : MAX_RECENT_RANGE_COUNT;
      passes.keySet().stream()
          .filter(
              partition ->
                  !runningPartitions.contains(partition)
                      && (committed.phase() != Phase.COMPLETING
                          || nowNanos - getPass(partition).startNanos >= LAST_PASS_DELAY_NANOS)
                      && getProgress(partition).copiedOffset() < getEndOffset(partition, isHistory))
          .sorted(
              Comparator.<Integer>comparingDouble(
                      partition -> getProgress(partition).computeFraction())
                  .thenComparingLong(partition -> getPass(partition).startNanos))
          .limit(Math.max(0, maxCount - runningPartitions.size()))
          .toList()
          .forEach(partition -> startRange(partition, isHistory));
    }

    private void endPassIfCopied(int partition, Pass pass) {
      if (!pass.hasEnded && getProgress(partition).copiedOffset() >= pass.endOffset) {
        pass.hasEnded = true;
        pass.durationNanos = nowNanos - pass.startNanos;
      }
    }

    /** The metadata leader waits for the last partition of each step. */
    private void reportIfComplete(boolean isHistory) {
      if (!passes.keySet().stream()
          .allMatch(
              partition ->
                  isHistory
                      ? getProgress(partition).isHistoryCopied()
                      : getPass(partition).hasEnded)) {
        reportedPartitions = Set.of();
      } else if (!reportedPartitions.equals(passes.keySet())) {
        reportedPartitions = Set.copyOf(passes.keySet());
        host.requestReport();
      }
    }

    private Pass getPass(int partition) {
      return Objects.requireNonNull(passes.get(partition));
    }

    private Partition getProgress(int partition) {
      return committed
          .partitions()
          .get(partition)
          .mergeWith(localProgress.getOrDefault(partition, Partition.UNSTARTED));
    }

    private long getEndOffset(int partition, boolean isHistory) {
      return isHistory ? getProgress(partition).endOffset() : getPass(partition).endOffset;
    }

    private void startRange(int partition, boolean isHistory) {
      Partition start = getProgress(partition);
      RekeyRange range =
          new RekeyRange(
              id.streamId(),
              id.entityId(),
              id.startVersion(),
              partition,
              start.copiedOffset() + 1,
              Math.min(
                  getEndOffset(partition, isHistory),
                  start.copiedOffset() + (isHistory ? rangeOffsets : DEFAULT_RANGE_OFFSETS)),
              isHistory,
              start.endOffset());
      runningPartitions.add(partition);
      copier.copyRange(
          range,
          result ->
              eventLoop.execute(
                  () -> {
                    finishRange(range, start, result);
                    startRanges();
                  }));
    }

    private void finishRange(RekeyRange range, Partition start, RekeyRange.Result result) {
      runningPartitions.remove(range.partition());
      failure = result.failure();
      if (failure != null) {
        LOGGER.warn("Copying {} failed, and will be repeated: {}", range, failure);
        retryDeadlineNanos = nowNanos + RETRY_DELAY_NANOS;
        return;
      }
      localProgress.merge(
          range.partition(),
          new Partition(
              range.maxOffset(), start.endOffset(), start.eventCount() + result.eventCount()),
          Partition::mergeWith);
    }
  }
}

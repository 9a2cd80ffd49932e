package io.freshpipe.core.rekey;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.RekeyProgress.Partition;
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
 * Has the history of the partitions that a node leads copied to added keys, one range of offsets at
 * a time. A new leader continues from the progress in the catalog. It runs on the control loop.
 */
public final class RekeyWorker {
  /**
   * A fault repeats up to one range, and each range decodes the whole segments that it overlaps.
   */
  public static final long DEFAULT_RANGE_OFFSETS = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(RekeyWorker.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Host host;
  private final Executor eventLoop;
  private final Copier copier;
  private final long rangeOffsets;
  private final Map<JobId, Job> jobs = new LinkedHashMap<>();
  private long metadataVersion;
  private long nowNanos;
  private long pollDeadlineNanos = Long.MIN_VALUE;

  /** Copies a range with a client. Any thread may call {@code callback}. */
  public interface Copier {
    void copyRange(RekeyRange range, Consumer<RekeyRange.Result> callback);
  }

  /** What the worker needs from its node. */
  public interface Host {
    /**
     * Replies with an offset for each partition that the node leads, if it is proven to cover every
     * record that the log accepted before {@code sinceNanos}.
     */
    void collectProvenOffsets(long sinceNanos, Consumer<Map<Integer, Long>> reply);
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
      metadataVersion = newVersion;
      updateJobs(catalog);
    }
    if (nowNanos >= pollDeadlineNanos) {
      pollDeadlineNanos = nowNanos + POLL_INTERVAL_NANOS;
      jobs.values().forEach(Job::pollPartitions);
    }
  }

  public List<RekeyReport> createReports() {
    return jobs.values().stream().map(Job::createReport).toList();
  }

  private void updateJobs(Catalog catalog) {
    Set<JobId> ids = new HashSet<>();
    for (StreamSchema stream : catalog.streams()) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        RekeyProgress progress = key.progress();
        if (progress != null) {
          JobId id = new JobId(stream.id(), key.entityId(), progress.startVersion());
          ids.add(id);
          jobs.computeIfAbsent(id, Job::new).committedProgress = progress.partitions();
        }
      }
    }
    jobs.keySet().retainAll(ids);
  }

  private final class Job {
    private final JobId id;
    // From this time on, neither this node nor a later leader appends a write without the key.
    private final long fenceNanos = nowNanos;
    private final Map<Integer, Partition> localProgress = new TreeMap<>();
    private final Set<Integer> runningPartitions = new HashSet<>();
    private List<Partition> committedProgress = List.of();
    private boolean isPollPending;
    private @Nullable String failure;

    Job(JobId id) {
      this.id = id;
    }

    RekeyReport createReport() {
      return new RekeyReport(
          id.streamId(), id.entityId(), id.startVersion(), new TreeMap<>(localProgress), failure);
    }

    void pollPartitions() {
      if (!isPollPending) {
        isPollPending = true;
        host.collectProvenOffsets(fenceNanos, this::startRanges);
      }
    }

    /**
     * Partitions advance together, since copies in the order of their times need fewer duplicate
     * lookups.
     */
    private void startRanges(Map<Integer, Long> provenOffsets) {
      isPollPending = false;
      List<Integer> partitions =
          provenOffsets.keySet().stream()
              .filter(partition -> partition < committedProgress.size())
              .toList();
      for (int partition : partitions) {
        long endOffset = Objects.requireNonNull(provenOffsets.get(partition));
        localProgress.merge(partition, new Partition(0, endOffset, 0), Partition::mergeWith);
      }
      partitions.stream()
          .filter(
              partition ->
                  !runningPartitions.contains(partition) && !getProgress(partition).isComplete())
          .sorted(Comparator.comparingDouble(partition -> getProgress(partition).computeFraction()))
          .limit(RekeyRange.MAX_COUNT_PER_NODE - runningPartitions.size())
          .toList()
          .forEach(this::startRange);
    }

    private Partition getProgress(int partition) {
      return committedProgress
          .get(partition)
          .mergeWith(localProgress.getOrDefault(partition, Partition.UNSTARTED));
    }

    private void startRange(int partition) {
      Partition start = getProgress(partition);
      long maxOffset = Math.min(start.endOffset(), start.copiedOffset() + rangeOffsets);
      RekeyRange range =
          new RekeyRange(
              id.streamId(), id.entityId(), partition, start.copiedOffset() + 1, maxOffset);
      runningPartitions.add(partition);
      copier.copyRange(range, result -> eventLoop.execute(() -> finishRange(range, start, result)));
    }

    private void finishRange(RekeyRange range, Partition start, RekeyRange.Result result) {
      runningPartitions.remove(range.partition());
      failure = result.failure();
      if (failure != null) {
        LOGGER.warn("Copying {} failed, and will be repeated: {}", range, failure);
        pollDeadlineNanos = nowNanos + RETRY_DELAY_NANOS;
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

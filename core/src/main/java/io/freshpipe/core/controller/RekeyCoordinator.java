package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.report.RekeyReport;
import io.freshpipe.core.operations.rekey.RekeyStates;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.RekeyProgress.Partition;
import io.freshpipe.protocol.catalog.RekeyProgress.Phase;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the metadata leader, starts the copies to each added key and commits their progress. Once they
 * have caught up, it hands the key over to the producers, and ends the rekey. At feature level 4,
 * it holds the stream's writes for the last copies instead. See journal/rekeying.md.
 */
final class RekeyCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RekeyCoordinator.class);

  // Each checkpoint is a metadata version, which every node and client fetches.
  private static final long MIN_CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CHECKPOINT_INTERVAL_PER_PARTITION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(10);

  // The limit on a hold or a pass grows by its initial value in each interval without an end, up to
  // a factor.
  private static final long MIN_HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long HOLD_TIMEOUT_PER_PARTITION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long HOLD_GROWTH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_HOLD_FACTOR = 4;
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  // Clients that read learn of the key in this time, so none of their writes is refused.
  private static final long OFFER_NANOS = TimeUnit.SECONDS.toNanos(1);

  // No write waits for a handover's last pass, but it must end long before leaders stop staging.
  private static final long MIN_PASS_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final NodeTracker tracker;
  private final ErasureRepeater erasureRepeater = new ErasureRepeater();
  // By stream id and entity id.
  private final Map<List<Integer>, HoldSchedule> schedules = new HashMap<>();
  // Handovers run one at a time, since a log releases all of its staged records together.
  private boolean hasHandover;
  private long checkpointDeadlineNanos = Long.MIN_VALUE;

  /** The timing of a rekey's holds, from when this leader found its history copied. */
  private static final class HoldSchedule {
    private final long startNanos;
    private long holdStartNanos;
    private long retryDeadlineNanos;
    private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

    HoldSchedule(long nowNanos) {
      startNanos = nowNanos;
      holdStartNanos = nowNanos;
      retryDeadlineNanos = nowNanos;
    }

    long computeTimeoutNanos(int partitionCount, long nowNanos) {
      return (MIN_HOLD_TIMEOUT_NANOS + partitionCount * HOLD_TIMEOUT_PER_PARTITION_NANOS)
          * computeFactor(nowNanos);
    }

    long computeFactor(long nowNanos) {
      return Math.min(MAX_HOLD_FACTOR, 1 + (nowNanos - startNanos) / HOLD_GROWTH_INTERVAL_NANOS);
    }

    void recordTimeout(long nowNanos) {
      retryDeadlineNanos = nowNanos + retryDelayNanos;
      retryDelayNanos = Math.min(MAX_RETRY_DELAY_NANOS, 2 * retryDelayNanos);
    }
  }

  RekeyCoordinator(NodeTracker tracker) {
    this.tracker = tracker;
  }

  /** Describes the state of a key that is being rekeyed. */
  public static String describeProgress(KeyBinding key) {
    RekeyProgress progress = key.progress();
    return progress == null
        ? "waiting to start the rekey by " + key.entity()
        : "rekeying by %s: %d%%, %d events%s"
            .formatted(
                key.entity(),
                (int) (100 * progress.computeFraction()),
                progress.countEvents(),
                describePhase(progress));
  }

  private static String describePhase(RekeyProgress progress) {
    if (progress.isHandover()) {
      return "; handing the key over to the producers";
    }
    if (progress.holdsWrites()) {
      return "; holding the stream's writes for the last copies";
    }
    return progress.isHistoryCopied() ? "; catching up with the producers" : "";
  }

  /** Returns {@code catalog} with the added keys of feature level 4, which keep empty values. */
  static Catalog keepEmptyValues(Catalog catalog) {
    for (StreamSchema stream : catalog.streams()) {
      for (KeyBinding key : stream.keys()) {
        if (key.addedTime() != 0 && !key.keepsEmptyValue()) {
          return RekeyStates.mapKeys(catalog, (_, each) -> each.withKeptEmptyValue());
        }
      }
    }
    return catalog;
  }

  /**
   * Returns the catalog after the steps that are due, or null if none is. A time of 0 is unknown.
   */
  @Nullable Catalog advanceRekeys(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    Catalog advanced = advanceKeys(metadata, timeMillis, nowNanos);
    if (advanced != null) {
      return advanced;
    }
    Catalog upgraded = keepEmptyValues(metadata.catalog());
    return upgraded.equals(metadata.catalog()) ? null : upgraded;
  }

  private @Nullable Catalog advanceKeys(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    Catalog repeated = erasureRepeater.requestBatch(metadata);
    if (repeated != null || !metadata.catalog().isRekeying()) {
      return repeated;
    }
    hasHandover = metadata.catalog().streams().stream().anyMatch(StreamSchema::isInHandover);
    Catalog catalog =
        RekeyStates.mapKeys(
            metadata.catalog(),
            (stream, key) ->
                key.isRekeying() ? advanceKey(stream, key, metadata, timeMillis, nowNanos) : key);
    if (catalog.streams().equals(metadata.catalog().streams())) {
      return null;
    }
    checkpointDeadlineNanos =
        nowNanos
            + Math.max(
                MIN_CHECKPOINT_INTERVAL_NANOS,
                metadata.getPartitionCount() * CHECKPOINT_INTERVAL_PER_PARTITION_NANOS);
    return catalog;
  }

  private KeyBinding advanceKey(
      StreamSchema stream,
      KeyBinding key,
      ClusterMetadata metadata,
      long timeMillis,
      long nowNanos) {
    RekeyProgress progress = key.progress();
    List<Integer> id = List.of(stream.id(), key.entityId());
    long version = metadata.version() + 1;
    // After a loss of events or a split, the offsets have another meaning.
    if (progress == null
        || progress.phase() == null
        || progress.startVersion() < metadata.history().firstValidVersion()
        || progress.partitions().size() != metadata.getPartitionCount()) {
      schedules.remove(id);
      List<Partition> partitions =
          Collections.nCopies(metadata.getPartitionCount(), Partition.UNSTARTED);
      return key.withRekeyState(
          0,
          MaintenanceJob.findConflict(MaintenanceJob.Kind.REKEY, metadata) != null
              ? null
              : new RekeyProgress(version, partitions, Phase.COPYING, version));
    }
    RekeyProgress merged = progress.withPartitions(mergeReports(stream, key, progress));
    KeyBinding checkpoint =
        nowNanos >= checkpointDeadlineNanos ? key.withRekeyState(0, merged) : key;
    if (!progress.isHistoryCopied()) {
      return merged.isHistoryCopied() ? key.withRekeyState(0, merged) : checkpoint;
    }
    HoldSchedule schedule = schedules.computeIfAbsent(id, _ -> new HoldSchedule(nowNanos));
    long timeoutNanos = schedule.computeTimeoutNanos(metadata.getPartitionCount(), nowNanos);
    long passNanos = findMaxPassNanos(stream, key, progress, nowNanos);
    if (progress.isHandover()) {
      if (progress.phase() == Phase.CONFIRMING && passNanos < Long.MAX_VALUE && timeMillis != 0) {
        LOGGER.info(
            "Rekeyed {} events of stream {} by {}",
            merged.countEvents(),
            stream.name(),
            key.entity());
        schedules.remove(id);
        return key.withRekeyState(timeMillis, null);
      }
      Phase next =
          findNextHandoverPhase(
              progress, metadata, nowNanos - schedule.holdStartNanos, passNanos < Long.MAX_VALUE);
      return next == null ? key : key.withRekeyState(0, merged.withPhase(next, version));
    }
    if (!progress.holdsWrites()) {
      boolean canHandOver = metadata.featureLevel() >= FeatureLevels.FIFTH;
      long maxPassNanos =
          canHandOver ? MIN_PASS_LIMIT_NANOS * schedule.computeFactor(nowNanos) : timeoutNanos / 2;
      if (passNanos > maxPassNanos
          || nowNanos < schedule.retryDeadlineNanos
          || timeMillis == 0
          || hasHandover
          || stream.keys().get(stream.keys().indexOf(key) - 1).isRekeying()) {
        return checkpoint;
      }
      schedule.holdStartNanos = nowNanos;
      hasHandover = canHandOver;
      Phase phase = hasHandover ? Phase.OFFERING : Phase.FENCING;
      return key.withRekeyState(0, merged.withPhase(phase, version));
    }
    long heldMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - schedule.holdStartNanos);
    if (progress.phase() == Phase.FINISHING && passNanos < Long.MAX_VALUE && timeMillis != 0) {
      LOGGER.info(
          "Rekeyed {} events of stream {} by {}; its writes were held for {} ms",
          merged.countEvents(),
          stream.name(),
          key.entity(),
          heldMillis);
      schedules.remove(id);
      return key.withRekeyState(timeMillis, null);
    }
    if (nowNanos - schedule.holdStartNanos > timeoutNanos) {
      LOGGER.warn(
          "The last copies of stream {} by {} took over {} ms, so its writes continue without the key",
          stream.name(),
          key.entity(),
          heldMillis);
      schedule.recordTimeout(nowNanos);
      return key.withRekeyState(0, merged.withPhase(Phase.COPYING, version));
    }
    return progress.phase() == Phase.FENCING && isFenced(metadata, progress.phaseVersion())
        ? key.withRekeyState(0, merged.withPhase(Phase.FINISHING, version))
        : key;
  }

  /**
   * Returns null unless the current phase is complete. A handover never returns to an earlier one.
   */
  private @Nullable Phase findNextHandoverPhase(
      RekeyProgress progress, ClusterMetadata metadata, long elapsedNanos, boolean hasAllPasses) {
    return switch (Objects.requireNonNull(progress.phase())) {
      case OFFERING -> elapsedNanos >= OFFER_NANOS ? Phase.REQUIRING : null;
      case REQUIRING -> isFenced(metadata, progress.phaseVersion()) ? Phase.COMPLETING : null;
      case COMPLETING -> hasAllPasses ? Phase.RELEASING : null;
      case RELEASING -> isFenced(metadata, progress.phaseVersion()) ? Phase.CONFIRMING : null;
      case COPYING, FENCING, FINISHING, CONFIRMING -> null;
    };
  }

  /**
   * Returns the longest last pass of any partition, or {@code Long.MAX_VALUE} if one has no report
   * from the current phase.
   */
  private long findMaxPassNanos(
      StreamSchema stream, KeyBinding key, RekeyProgress progress, long nowNanos) {
    long[] durations = new long[progress.partitions().size()];
    Arrays.fill(durations, Long.MAX_VALUE);
    tracker
        .getReports()
        .forEach(
            (nodeId, nodeReport) -> {
              // Only a node that has missed its messages is assumed to have fallen behind since.
              long silenceNanos = tracker.getSilenceNanos(nodeId, nowNanos);
              long ageNanos = silenceNanos > MIN_HOLD_TIMEOUT_NANOS ? silenceNanos : 0;
              for (RekeyReport report : nodeReport.getReport().health().rekeys()) {
                if (report.describesKey(stream, key)
                    && report.phaseVersion() == progress.phaseVersion()) {
                  report
                      .passMillis()
                      .forEach(
                          (partition, millis) ->
                              durations[partition] =
                                  Math.min(
                                      durations[partition],
                                      TimeUnit.MILLISECONDS.toNanos(millis) + ageNanos));
                }
              }
            });
    return Arrays.stream(durations).max().orElse(0);
  }

  /**
   * Returns whether every new leader learns of {@code version} from a voter, before it appends. The
   * present leaders have it before they copy.
   */
  private boolean isFenced(ClusterMetadata metadata, long version) {
    return IntStream.range(0, metadata.getPartitionCount())
        .allMatch(
            partition ->
                tracker.findHostsBelowStoredVersion(metadata, partition, version).size() <= 1);
  }

  private List<Partition> mergeReports(
      StreamSchema stream, KeyBinding key, RekeyProgress progress) {
    List<Partition> partitions = new ArrayList<>(progress.partitions());
    tracker.getReports().values().stream()
        .flatMap(report -> report.getReport().health().rekeys().stream())
        .filter(report -> report.describesKey(stream, key))
        .forEach(
            report ->
                report
                    .partitions()
                    .forEach(
                        (index, reported) ->
                            partitions.set(index, partitions.get(index).mergeWith(reported))));
    return List.copyOf(partitions);
  }
}

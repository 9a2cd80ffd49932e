package io.freshpipe.core.controller;

import static io.freshpipe.core.consensus.transport.ClusterClock.CLOCK_ERROR_MILLIS;

import io.freshpipe.core.compute.pipeline.LimitedWindows;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RetentionSuspension;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.MetadataVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Raises the streams' retention horizons, on the metadata leader. A horizon is committed in order
 * with every {@code apply}, and is the only way in which a clock deletes events. See
 * journal/outdated-catalogs.md.
 */
final class RetentionHorizons {
  // Each step is a metadata version, which every node and client fetches.
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_STEP_MILLIS = TimeUnit.MINUTES.toMillis(30);
  private static final int STEPS_PER_RETENTION = 240;

  /** Relative to the monotonic clock, so that wall clocks that all jump ahead delete slowly. */
  private static final int MAX_SPEED = 10;

  // After the restore of a cold copy, the horizon waits for one retention, within these limits.
  private static final long MIN_SUSPENSION_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final long MAX_SUSPENSION_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final Map<Integer, Long> raisedNanosByStreamId = new HashMap<>();
  private final Set<Integer> prematureStreamIds = new HashSet<>();
  private final MinEventTimeRepair minEventTimeRepair = new MinEventTimeRepair();
  private long scanDeadlineNanos = Long.MIN_VALUE;

  /**
   * Returns {@code applied} with the earliest event time of each stream that {@code previous}
   * lacks. No restore has preceded such a stream, so it needs no suspension.
   */
  static Catalog recordNewStreams(ClusterMetadata previous, Catalog applied, long timeMillis) {
    int epoch = MetadataVersions.getRestoreEpoch(previous.version());
    return applied.withStreams(
        applied.streams().stream()
            .map(
                stream ->
                    previous.catalog().findStream(stream.id()) == null
                        ? stream
                            .withMinAcceptedTime(
                                stream.computeExpiryTime(timeMillis) - CLOCK_ERROR_MILLIS)
                            .withRetentionSuspension(
                                epoch == 0 ? null : new RetentionSuspension(epoch, 0, false))
                        : stream)
            .toList());
  }

  /** Like the other overload, but first suspends the horizons of a newly restored cold copy. */
  @Nullable Catalog raiseHorizons(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    Catalog catalog = metadata.catalog();
    int epoch = MetadataVersions.getRestoreEpoch(metadata.version());
    if (epoch == 0
        || timeMillis == 0
        || catalog.streams().stream().allMatch(stream -> hasSuspension(stream, epoch))) {
      return raiseHorizons(catalog, timeMillis, nowNanos);
    }
    // The copy may precede a longer retention, and the operator needs time to apply that again.
    return catalog.withStreams(
        catalog.streams().stream()
            .map(
                stream ->
                    hasSuspension(stream, epoch)
                        ? stream
                        : stream.withRetentionSuspension(
                            new RetentionSuspension(epoch, timeMillis, isPending(stream))))
            .toList());
  }

  private static boolean hasSuspension(StreamSchema stream, int restoreEpoch) {
    RetentionSuspension suspension = stream.retentionSuspension();
    return suspension != null && suspension.restoreEpoch() == restoreEpoch;
  }

  /** Marks the streams of a cold copy that has just been restored. */
  static Catalog recordRestore(Catalog restored) {
    return restored.withStreams(
        restored.streams().stream()
            .map(stream -> stream.withRetentionSuspension(RetentionSuspension.PENDING))
            .toList());
  }

  /** Returns whether an {@code apply} may repeat one that the restore of a cold copy has lost. */
  static boolean holdsTopics(StreamSchema stream, long timeMillis) {
    RetentionSuspension suspension = stream.retentionSuspension();
    return suspension != null
        && suspension.holdsTopics()
        && (isPending(stream) || isSuspendedByRestore(stream, timeMillis));
  }

  private static boolean isPending(StreamSchema stream) {
    return RetentionSuspension.PENDING.equals(stream.retentionSuspension());
  }

  private static boolean isSuspendedByRestore(StreamSchema stream, long timeMillis) {
    RetentionSuspension suspension = stream.retentionSuspension();
    return suspension != null
        && Math.abs(timeMillis - suspension.startTime())
            < Math.clamp(stream.retentionMillis(), MIN_SUSPENSION_MILLIS, MAX_SUSPENSION_MILLIS);
  }

  /**
   * Returns {@code catalog} with the horizons that are due at {@code timeMillis}, or null if none
   * is. A time of 0 is unknown.
   */
  @Nullable Catalog raiseHorizons(Catalog catalog, long timeMillis, long nowNanos) {
    if (nowNanos < scanDeadlineNanos || timeMillis == 0) {
      return null;
    }
    scanDeadlineNanos = nowNanos + SCAN_INTERVAL_NANOS;
    raisedNanosByStreamId.keySet().removeIf(catalog::isStreamDropped);
    prematureStreamIds.removeIf(catalog::isStreamDropped);
    List<StreamSchema> streams = new ArrayList<>();
    for (StreamSchema stream : catalog.streams()) {
      long elapsedMillis =
          TimeUnit.NANOSECONDS.toMillis(
              nowNanos - raisedNanosByStreamId.computeIfAbsent(stream.id(), _ -> nowNanos));
      long stepMillis =
          Math.clamp(stream.retentionMillis() / STEPS_PER_RETENTION, 1, MAX_STEP_MILLIS);
      long horizon = computeHorizon(catalog, stream, timeMillis);
      if (stream.retentionHorizon() != 0) {
        horizon =
            Math.min(
                horizon,
                Math.max(stream.retentionHorizon(), stream.firstHorizon())
                    + MAX_SPEED * Math.min(elapsedMillis, MAX_STEP_MILLIS));
      }
      boolean isDue =
          horizon >= stream.retentionHorizon() + stepMillis
              && !isRetentionSuspended(catalog, stream)
              && !isSuspendedByRestore(stream, timeMillis);
      if (isDue || checkPremature(stream, timeMillis)) {
        raisedNanosByStreamId.put(stream.id(), nowNanos);
        streams.add(isDue ? stream.withRetentionHorizon(horizon) : stream.lowerHorizon(horizon));
      } else {
        streams.add(stream);
      }
    }
    Catalog raised = streams.equals(catalog.streams()) ? catalog : catalog.withStreams(streams);
    Catalog result = minEventTimeRepair.replaceGroups(raised, timeMillis);
    return Objects.equals(result, catalog) ? null : result;
  }

  /**
   * Returns whether a windowless feature reads a key that is being rekeyed. Retention would keep
   * that key's newest values, but its events are stored only under other keys so far.
   */
  private static boolean isRetentionSuspended(Catalog catalog, StreamSchema stream) {
    return stream.keys().stream()
        .filter(StreamSchema.KeyBinding::isRekeying)
        .flatMap(
            key ->
                catalog.views().stream()
                    .filter(
                        view ->
                            view.state() != ViewState.FAILED
                                && view.definition().entityId() == key.entityId()))
        .flatMap(view -> view.definition().features().stream())
        .anyMatch(
            feature ->
                feature.streamId() == stream.id()
                    && feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW);
  }

  /**
   * Returns whether this scan and the previous one found the horizon within the retention. Clocks
   * that were ahead have then set it, and it must fall, or it would delete new events too. One scan
   * is not enough, since this node's time lags briefly after a suspension.
   */
  private boolean checkPremature(StreamSchema stream, long timeMillis) {
    if (stream.retentionHorizon() > Math.max(0, stream.computeExpiryTime(timeMillis))) {
      return !prematureStreamIds.add(stream.id());
    }
    prematureStreamIds.remove(stream.id());
    return false;
  }

  /** Returns an event time before every window's oldest bucket at {@code timeMillis}. */
  private static long computeHorizon(Catalog catalog, StreamSchema stream, long timeMillis) {
    if (stream.computeExpiryTime(timeMillis) <= 0) {
      return 0;
    }
    List<ViewDefinition.Feature> features =
        catalog.views().stream()
            .flatMap(view -> view.definition().features().stream())
            .filter(feature -> feature.streamId() == stream.id())
            .toList();
    long marginMillis =
        features.stream()
            .mapToLong(ViewDefinition.Feature::resolutionMillis)
            .reduce(stream.computeHorizonMarginMillis(), Math::max);
    // Under a limited extension, a window can start before the expiry time.
    return features.stream()
        .mapToLong(
            feature -> LimitedWindows.computeMaxHorizon(feature, timeMillis - CLOCK_ERROR_MILLIS))
        .reduce(
            stream.computeExpiryTime(timeMillis) - CLOCK_ERROR_MILLIS - marginMillis, Math::min);
  }
}

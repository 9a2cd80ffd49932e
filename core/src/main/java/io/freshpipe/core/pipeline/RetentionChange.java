package io.freshpipe.core.pipeline;

import io.freshpipe.core.control.FeatureLevels;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.RetentionGrowth;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Changes the retention of an existing stream. */
final class RetentionChange {
  private RetentionChange() {}

  /** Returns {@code stream} with the retention of {@code value}. */
  static StreamSchema applyRetention(
      StreamSchema stream, YamlValue value, Catalog catalog, ApplyOptions options) {
    long retentionMillis = value.readDurationMillis();
    RetentionGrowth growth = stream.retentionGrowth();
    if (retentionMillis == stream.retentionMillis()) {
      if (growth == null) {
        return stream;
      }
      // The reason for which an earlier extension was limited may have ended.
      StreamSchema extended =
          extendRetention(stream, retentionMillis, growth.formerMillis(), catalog, options);
      long timeMillis = options.timeMillis();
      return extended.computeExpiryTime(timeMillis) < stream.computeExpiryTime(timeMillis)
          ? extended
          : stream;
    }
    if (retentionMillis > stream.retentionMillis()) {
      Set<Long> formerMillis = new TreeSet<>(growth == null ? List.of() : growth.formerMillis());
      formerMillis.add(stream.retentionMillis());
      if (stream.retainsAllEventsAt(options.timeMillis()) && !hasMinEventTime(stream, catalog)) {
        long startTime = options.timeMillis() - retentionMillis;
        return stream
            .withRetention(
                retentionMillis, new RetentionGrowth(startTime, List.copyOf(formerMillis)))
            .restartRetention(Math.min(stream.minAcceptedTime(), startTime));
      }
      return extendRetention(stream, retentionMillis, List.copyOf(formerMillis), catalog, options);
    }
    requireWindowsWithin(retentionMillis, stream, value, catalog);
    if (!options.force()) {
      throw value.createError(
          "a retention below the current "
              + PipelineCompiler.formatDuration(stream.retentionMillis())
              + " deletes events; apply with --force");
    }
    // Otherwise the horizon rises at a limited speed. This step leaves room for any window's oldest
    // bucket, and fast clocks cannot make it larger than the change.
    long horizon =
        Math.clamp(
            options.timeMillis() - 2 * retentionMillis,
            stream.retentionHorizon(),
            stream.retentionHorizon()
                + stream.retentionMillis()
                + stream.computeHorizonMarginMillis()
                - retentionMillis);
    return stream
        .withRetention(retentionMillis, growth)
        .withRetentionHorizon(stream.retentionHorizon() == 0 ? 0 : horizon);
  }

  /** Extends the retention of a stream that may have expired events. */
  private static StreamSchema extendRetention(
      StreamSchema stream,
      long retentionMillis,
      List<Long> formerMillis,
      Catalog catalog,
      ApplyOptions options) {
    long timeMillis = options.timeMillis();
    long startTime = stream.computeExpiryTime(timeMillis);
    // The horizon is above the expiry time only if it was set by clocks that were ahead.
    boolean mayLowerStart =
        options.featureLevel() >= FeatureLevels.FOURTH && stream.retentionHorizon() <= startTime;
    if (mayLowerStart) {
      startTime =
          Math.min(
              startTime,
              Math.max(
                  timeMillis - retentionMillis, findMinStartTime(stream, catalog, timeMillis)));
    }
    if (!mayLowerStart || startTime >= stream.retentionHorizon()) {
      RetentionGrowth growth = stream.retentionGrowth();
      return stream.withRetention(
          retentionMillis,
          new RetentionGrowth(
              startTime, formerMillis, growth == null ? null : growth.expiredRecords()));
    }
    // Replicas delete expired events at different times, so none may count, or match a resend.
    ExpiredRecords.Range range =
        new ExpiredRecords.Range(
            roundUpToSecond(stream.retentionHorizon()), roundUpToSecond(timeMillis));
    return stream
        .withRetention(
            retentionMillis,
            new RetentionGrowth(
                startTime, formerMillis, stream.getExpiredRecords().withRange(range)))
        .restartRetention(0);
  }

  /**
   * Returns the earliest event time that no feature would ignore, and that no erasure can cover
   * without being in the catalog.
   */
  private static long findMinStartTime(StreamSchema stream, Catalog catalog, long timeMillis) {
    return catalog.groups().stream()
        .flatMap(group -> group.definition().features().stream())
        .filter(feature -> feature.streamId() == stream.id())
        .filter(
            feature ->
                feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW
                    || feature.minEventTime()
                        > timeMillis - feature.windowMillis() - feature.resolutionMillis())
        .mapToLong(ViewDefinition.Feature::minEventTime)
        .reduce(catalog.getErasureProgress().computeExpiredEndTime(), Math::max);
  }

  private static long roundUpToSecond(long timeMillis) {
    return Math.ceilDiv(timeMillis, 1000) * 1000;
  }

  /** Returns whether a feature ignores early events, as after an apply under fast clocks. */
  private static boolean hasMinEventTime(StreamSchema stream, Catalog catalog) {
    return catalog.groups().stream()
        .flatMap(group -> group.definition().features().stream())
        .anyMatch(feature -> feature.streamId() == stream.id() && feature.minEventTime() > 0);
  }

  private static void requireWindowsWithin(
      long retentionMillis, StreamSchema stream, YamlValue value, Catalog catalog) {
    for (ViewEntry entry : catalog.views()) {
      ViewDefinition view = entry.definition();
      for (ViewDefinition.Feature feature : view.features()) {
        if (feature.streamId() == stream.id()
            && feature.windowMillis() != ViewDefinition.UNBOUNDED_WINDOW
            && feature.windowMillis() > retentionMillis) {
          throw value.createError(
              "feature %s of view %s version %d has the longer window %s; drop that version first"
                  .formatted(
                      feature.name(),
                      view.name(),
                      view.version(),
                      PipelineCompiler.formatDuration(feature.windowMillis())));
        }
      }
    }
  }
}

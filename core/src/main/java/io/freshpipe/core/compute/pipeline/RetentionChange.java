package io.freshpipe.core.compute.pipeline;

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
public final class RetentionChange {
  /** Requests a retention that accepts event times from {@code startTime} on. */
  private record ExtensionOptions(long retentionMillis, long startTime, long timeMillis) {}

  private RetentionChange() {}

  /** Returns {@code stream} with the retention of {@code value}. */
  static StreamSchema applyRetention(
      StreamSchema stream, YamlValue value, Catalog catalog, ApplyOptions options) {
    long retentionMillis = value.readDurationMillis();
    RetentionGrowth growth = stream.retentionGrowth();
    long timeMillis = options.timeMillis();
    ExtensionOptions extension =
        new ExtensionOptions(retentionMillis, timeMillis - retentionMillis, timeMillis);
    if (retentionMillis == stream.retentionMillis()) {
      if (growth == null) {
        return stream;
      }
      // The reason for which an earlier extension was limited may have ended.
      StreamSchema extended = extendRetention(stream, extension, growth.formerMillis(), catalog);
      return extended.computeExpiryTime(timeMillis) < stream.computeExpiryTime(timeMillis)
          ? extended
          : stream;
    }
    if (retentionMillis > stream.retentionMillis()) {
      return extendStream(stream, extension, List.of(), catalog);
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

  /**
   * Returns {@code stream}, of a backup's {@code catalog}, with the retention of {@code later} if
   * that retains more. The extension is computed as of the backup's {@code completeTime}, since the
   * expired records and limits of {@code later} describe other data and other features.
   */
  public static StreamSchema adoptRetention(
      StreamSchema stream, StreamSchema later, Catalog catalog, long completeTime) {
    // A continuous upload's catalog can be newer than its logs.
    long timeMillis =
        completeTime
            + Math.max(0, stream.retentionHorizon() - stream.computeExpiryTime(completeTime));
    long expiryTime = stream.computeExpiryTime(timeMillis);
    long laterExpiryTime = later.computeExpiryTime(timeMillis);
    RetentionGrowth laterGrowth = later.retentionGrowth();
    if (laterGrowth == null
        || (later.retentionMillis() <= stream.retentionMillis() && laterExpiryTime >= expiryTime)) {
      return stream;
    }
    ExtensionOptions extension =
        new ExtensionOptions(
            Math.max(stream.retentionMillis(), later.retentionMillis()),
            Math.min(expiryTime, laterExpiryTime),
            timeMillis);
    return extendStream(stream, extension, laterGrowth.formerMillis(), catalog);
  }

  /** {@code otherFormerMillis} are recorded beside the stream's own former retentions. */
  private static StreamSchema extendStream(
      StreamSchema stream,
      ExtensionOptions options,
      List<Long> otherFormerMillis,
      Catalog catalog) {
    RetentionGrowth growth = stream.retentionGrowth();
    Set<Long> formerMillis = new TreeSet<>(growth == null ? List.of() : growth.formerMillis());
    formerMillis.addAll(otherFormerMillis);
    formerMillis.add(stream.retentionMillis());
    if (stream.retainsAllEventsAt(options.timeMillis()) && !hasMinEventTime(stream, catalog)) {
      return stream
          .withRetention(
              options.retentionMillis(),
              new RetentionGrowth(options.startTime(), List.copyOf(formerMillis)))
          .restartRetention(Math.min(stream.minAcceptedTime(), options.startTime()));
    }
    return extendRetention(stream, options, List.copyOf(formerMillis), catalog);
  }

  /** Extends the retention of a stream that may have expired events. */
  private static StreamSchema extendRetention(
      StreamSchema stream, ExtensionOptions options, List<Long> formerMillis, Catalog catalog) {
    long retentionMillis = options.retentionMillis();
    long timeMillis = options.timeMillis();
    long startTime = stream.computeExpiryTime(timeMillis);
    // The horizon is above the expiry time only if it was set by clocks that were ahead.
    boolean mayLowerStart = stream.retentionHorizon() <= startTime;
    if (mayLowerStart) {
      startTime =
          Math.min(
              startTime,
              Math.max(options.startTime(), findMinStartTime(stream, catalog, timeMillis)));
    }
    if (!mayLowerStart || startTime >= stream.retentionHorizon()) {
      RetentionGrowth growth = stream.retentionGrowth();
      return stream.withRetention(
          retentionMillis,
          new RetentionGrowth(
              startTime, formerMillis, growth == null ? null : growth.expiredRecords()));
    }
    // Replicas delete expired events at different times, so none may count, or match a resend.
    ExpiredRecords.Range range = createRange(stream.retentionHorizon(), timeMillis);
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
        .mapToLong(feature -> findMinCountedTime(feature, timeMillis))
        .reduce(catalog.getErasureProgress().computeExpiredEndTime(), Math::max);
  }

  /** Returns the event time from which {@code feature} ignores no event that is appended later. */
  private static long findMinCountedTime(ViewDefinition.Feature feature, long timeMillis) {
    // A range ends in the future only if clocks that were ahead have set it.
    long minTime =
        feature.getExpiredRecords().ranges().stream()
            .filter(range -> range.logAppendEndTime() > roundUpToSecond(timeMillis))
            .mapToLong(ExpiredRecords.Range::endTime)
            .reduce(feature.minEventTime(), Math::max);
    if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW) {
      return minTime;
    }
    // The range that may replace the feature's time ends on a whole second.
    return minTime > timeMillis - feature.windowMillis() - feature.resolutionMillis()
        ? roundUpToSecond(minTime)
        : Long.MIN_VALUE;
  }

  /** Returns the range of the records that have expired under {@code horizon}. */
  static ExpiredRecords.Range createRange(long horizon, long timeMillis) {
    return new ExpiredRecords.Range(roundUpToSecond(horizon), roundUpToSecond(timeMillis));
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

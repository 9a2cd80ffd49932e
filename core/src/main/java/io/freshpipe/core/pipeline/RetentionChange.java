package io.freshpipe.core.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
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
      return stream;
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
      // Replicas delete expired events at different times, so none may count, or match a resend.
      return stream.withRetention(
          retentionMillis,
          new RetentionGrowth(
              stream.computeExpiryTime(options.timeMillis()), List.copyOf(formerMillis)));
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

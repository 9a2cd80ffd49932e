package io.freshpipe.bench.workload;

import java.time.Duration;
import java.util.List;

/** A feature that counts all of a stream's events in the history's length. */
public record TotalFeature(String name, StreamModel stream, Duration window) {
  private static final int BUCKET_COUNT = 30;

  /**
   * Throws {@link IllegalArgumentException} if {@code view} has none, unless it has groups, which
   * are not read back.
   */
  public static List<TotalFeature> findAll(Workload workload, ViewModel view) {
    if (view.spec().hasGroups()) {
      return List.of();
    }
    Duration window = workload.getFile().load().computeHistoryLength();
    List<TotalFeature> totals =
        view.spec().features().entrySet().stream()
            .filter(feature -> countsAllEvents(feature.getValue(), window))
            .map(
                feature ->
                    new TotalFeature(
                        feature.getKey(), workload.getStream(feature.getValue().stream()), window))
            .toList();
    if (totals.isEmpty()) {
      throw new IllegalArgumentException(
          "view "
              + view.name()
              + " needs a count feature with a 30d window (or expiry_window) and no where, value or resolution, for the read-back");
    }
    return totals;
  }

  private static boolean countsAllEvents(WorkloadFile.FeatureSpec spec, Duration window) {
    return spec.function().equals("count")
        && spec.where() == null
        && spec.value() == null
        && spec.window() != null
        && spec.resolution() == null
        && Durations.parse(spec.window()).equals(window);
  }

  /** Returns the start of the bucket of {@code window} that holds {@code timeMillis}. */
  public static long computeBucketStart(Duration window, long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, window.toMillis() / BUCKET_COUNT);
  }

  public long computeWindowStart(long evaluatedAt) {
    return computeBucketStart(window, evaluatedAt - window.toMillis() + 1);
  }
}

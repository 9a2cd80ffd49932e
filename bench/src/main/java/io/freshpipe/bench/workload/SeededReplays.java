package io.freshpipe.bench.workload;

import java.util.List;

/**
 * The paused replays that a seeded cluster starts with. Their finished partitions have rows under
 * the live keys, like those of {@link SeededKeys#SEEDED_VERSION}.
 *
 * @param percents the share of the partitions in which each view's replay has finished. The list
 *     repeats over the workload's views. If it is empty, there are no such replays
 */
public record SeededReplays(List<Double> percents) {
  public static final SeededReplays NONE = new SeededReplays(List.of());
  public static final int VERSION = SeededKeys.SEEDED_VERSION + 1;

  /** Returns whether a partition of a view's {@code version} has seeded rows under live keys. */
  public boolean hasLiveKeys(
      WorkloadFile file, String view, int version, int partition, int partitionCount) {
    if (version != VERSION || percents.isEmpty()) {
      return version == SeededKeys.SEEDED_VERSION;
    }
    int viewIndex = List.copyOf(file.pipeline().views().keySet()).indexOf(view);
    return 100.0 * partition / partitionCount < percents.get(viewIndex % percents.size());
  }
}

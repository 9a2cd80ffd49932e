package io.freshpipe.core.control;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sampled live writes of the partitions that a node leads, and its open scans of history.
 *
 * @param scanCounts by a description of the job
 */
public record NodeActivity(
    double eventsPerSecond,
    List<Load> busiestPartitions,
    List<Load> busiestKeys,
    Map<String, Integer> scanCounts) {
  public static final NodeActivity NONE = new NodeActivity(0, List.of(), List.of(), Map.of());
  private static final int MAX_LISTED_COUNT = 5;

  /** The load of a partition, or of one of its keys, which is given as {@code ENTITY=KEY}. */
  public record Load(int partition, @Nullable String key, double recordsPerSecond) {}

  public NodeActivity {
    busiestPartitions = selectBusiest(busiestPartitions);
    busiestKeys = selectBusiest(busiestKeys);
  }

  /** Adds the activities of several shards or nodes. */
  public static NodeActivity merge(List<NodeActivity> parts) {
    Map<String, Integer> scanCounts = new TreeMap<>();
    parts.forEach(
        part ->
            part.scanCounts.forEach((job, count) -> scanCounts.merge(job, count, Integer::sum)));
    return new NodeActivity(
        parts.stream().mapToDouble(NodeActivity::eventsPerSecond).sum(),
        parts.stream().flatMap(part -> part.busiestPartitions.stream()).toList(),
        parts.stream().flatMap(part -> part.busiestKeys.stream()).toList(),
        scanCounts);
  }

  private static List<Load> selectBusiest(List<Load> loads) {
    return loads.stream()
        .sorted(Comparator.comparingDouble(Load::recordsPerSecond).reversed())
        .limit(MAX_LISTED_COUNT)
        .toList();
  }
}

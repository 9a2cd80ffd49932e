package io.freshpipe.core.metadata.report;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sampled live writes of the partitions that a node leads, its open scans of history, and its
 * recent reads.
 *
 * @param scanCounts by a description of the job
 * @param scanPartitions by that description, the lowest partition that the job is scanning
 * @param httpReads the results that HTTP callers got
 * @param replicaReads the responses of replicas, of which a client may need only one of several
 */
public record NodeActivity(
    double eventsPerSecond,
    List<Load> busiestPartitions,
    List<Load> busiestKeys,
    Map<String, Integer> scanCounts,
    Map<String, Integer> scanPartitions,
    @Nullable ReadCounts httpReads,
    @Nullable ReadCounts replicaReads) {
  public static final NodeActivity NONE =
      new NodeActivity(0, List.of(), List.of(), Map.of(), Map.of(), null, null);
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
    Map<String, Integer> scanPartitions = new TreeMap<>();
    parts.forEach(
        part -> part.scanPartitions.forEach((job, id) -> scanPartitions.merge(job, id, Math::min)));
    return new NodeActivity(
        parts.stream().mapToDouble(NodeActivity::eventsPerSecond).sum(),
        parts.stream().flatMap(part -> part.busiestPartitions.stream()).toList(),
        parts.stream().flatMap(part -> part.busiestKeys.stream()).toList(),
        scanCounts,
        scanPartitions,
        sumCounts(parts.stream().map(NodeActivity::httpReads)),
        sumCounts(parts.stream().map(NodeActivity::replicaReads)));
  }

  private static ReadCounts sumCounts(Stream<@Nullable ReadCounts> counts) {
    return counts.filter(Objects::nonNull).reduce(ReadCounts.NONE, ReadCounts::addCounts);
  }

  private static List<Load> selectBusiest(List<Load> loads) {
    return loads.stream()
        .sorted(Comparator.comparingDouble(Load::recordsPerSecond).reversed())
        .limit(MAX_LISTED_COUNT)
        .toList();
  }
}

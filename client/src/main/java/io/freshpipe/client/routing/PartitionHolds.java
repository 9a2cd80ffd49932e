package io.freshpipe.client.routing;

import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The values at which unacknowledged records hold their partitions, as one multiset for each. */
final class PartitionHolds<T extends Comparable<T>> {
  private final Map<PartitionKeys, TreeMap<T, Integer>> countsByPartition = new HashMap<>();

  void addCount(PartitionKeys partition, T value, int delta) {
    TreeMap<T, Integer> counts =
        countsByPartition.computeIfAbsent(partition, key -> new TreeMap<>());
    counts.merge(value, delta, (count, added) -> count + added == 0 ? null : count + added);
    if (counts.isEmpty()) {
      countsByPartition.remove(partition);
    }
  }

  /**
   * Returns {@code value}, lowered in each partition to its holds. Only partitions below {@code
   * listingThreshold} are listed, and the others lower the common value.
   */
  PartitionedWatermark<T> limitValue(T value, T listingThreshold) {
    T commonValue = value;
    Map<Integer, T> listedValues = new HashMap<>();
    List<Map.Entry<Integer, T>> holds = new ArrayList<>();
    countsByPartition.forEach(
        (partition, counts) -> holds.add(Map.entry(partition.partition(), counts.firstKey())));
    holds.sort(Map.Entry.comparingByValue());
    for (Map.Entry<Integer, T> hold : holds) {
      if (hold.getValue().compareTo(listingThreshold) < 0
          && listedValues.size() < PartitionedWatermark.MAX_LISTED_PARTITIONS) {
        listedValues.putIfAbsent(hold.getKey(), hold.getValue());
      } else if (hold.getValue().compareTo(commonValue) < 0) {
        commonValue = hold.getValue();
      }
    }
    // A hold from before a split applies to both halves.
    int partitionCount =
        countsByPartition.keySet().stream().mapToInt(PartitionKeys::partitionCount).min().orElse(0);
    return new PartitionedWatermark<>(commonValue, listedValues, partitionCount);
  }
}

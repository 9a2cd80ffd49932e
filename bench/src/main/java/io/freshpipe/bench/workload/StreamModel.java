package io.freshpipe.bench.workload;

import java.util.List;

/**
 * A stream with its names resolved.
 *
 * @param keySpaces the entities that each event names
 * @param keyFieldIndexes for each of {@code keySpaces}, the index of its field
 * @param filledIndexes the fields that the cluster fills in a live event
 * @param eventIdIndex the field with the event id, or -1
 * @param windowTimeIndex the {@code window_time_field}, or -1
 */
public record StreamModel(
    int id,
    String name,
    List<String> fieldNames,
    List<KeySpace> keySpaces,
    List<Integer> keyFieldIndexes,
    WorkloadFile.StreamSpec spec,
    List<Integer> filledIndexes,
    int eventIdIndex,
    int windowTimeIndex) {}

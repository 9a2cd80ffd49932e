package io.freshpipe.bench.workload;

import java.util.List;

/**
 * A stream with its names resolved.
 *
 * @param keySpaces the entities that each event names
 * @param keyFieldIndexes for each of {@code keySpaces}, the index of its field
 */
public record StreamModel(
    int id,
    String name,
    List<String> fieldNames,
    List<KeySpace> keySpaces,
    List<Integer> keyFieldIndexes) {}

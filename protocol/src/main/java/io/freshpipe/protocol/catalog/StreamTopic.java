package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * A stream's Kafka settings.
 *
 * @param cluster a key of the nodes' {@code kafka_clusters}, or empty
 * @param name the topic that the nodes read, or empty if they read none
 * @param format that of the topic's records, and of those sent to a node's Kafka port
 * @param generation counts the topics that the stream has read. Each has its own positions.
 * @param loads the initial loads of all generations, from feature level 4 on
 * @param lastEndTime when a topic was last replaced or removed, from feature level 4 on; or 0
 * @param ignoreEndTime when the stream last stopped ignoring the unknown fields of a topic's
 *     records, from feature level 4 on; or 0
 */
public record StreamTopic(
    String cluster,
    String name,
    Format format,
    Start start,
    int generation,
    List<Load> loads,
    long lastEndTime,
    long ignoreEndTime) {
  public static final StreamTopic NONE = new StreamTopic("", "", Format.JSON, Start.EARLIEST, 0);

  public StreamTopic(String cluster, String name, Format format, Start start, int generation) {
    this(cluster, name, format, start, generation, List.of(), 0, 0);
  }

  /** The log append times of an initial load, inclusive. Only the last load can be open. */
  public record Load(long startTime, long endTime) {
    private static final long OPEN_END_TIME = Long.MAX_VALUE;
  }

  /** The encoding of a record's value. */
  public enum Format {
    JSON,
    AVRO,
    PROTOBUF
  }

  /** Where a generation starts to read. */
  public enum Start {
    EARLIEST,
    LATEST
  }

  public boolean hasOpenLoad() {
    return !loads.isEmpty() && loads.get(loads.size() - 1).endTime() == Load.OPEN_END_TIME;
  }

  /** Returns whether an event with {@code logAppendTime} was accepted during an initial load. */
  public boolean isInLoad(long logAppendTime) {
    for (Load load : loads) {
      if (logAppendTime >= load.startTime() && logAppendTime <= load.endTime()) {
        return true;
      }
    }
    return false;
  }

  public StreamTopic withLoads(List<Load> newLoads) {
    return new StreamTopic(
        cluster,
        name,
        format,
        start,
        generation,
        List.copyOf(newLoads),
        lastEndTime,
        ignoreEndTime);
  }

  public StreamTopic withEndTimes(long newLastEndTime, long newIgnoreEndTime) {
    return new StreamTopic(
        cluster, name, format, start, generation, loads, newLastEndTime, newIgnoreEndTime);
  }

  public StreamTopic openLoad(long startTime) {
    List<Load> newLoads = new ArrayList<>(loads);
    newLoads.add(new Load(startTime, Load.OPEN_END_TIME));
    return withLoads(newLoads);
  }

  /** Ends the open load, if any. One that ends before its start had no record, and is removed. */
  public StreamTopic endLoad(long minStartTime, long endTime) {
    if (!hasOpenLoad()) {
      return this;
    }
    List<Load> newLoads = new ArrayList<>(loads);
    long startTime = Math.max(minStartTime, newLoads.remove(loads.size() - 1).startTime());
    if (startTime <= endTime) {
      newLoads.add(new Load(startTime, endTime));
    }
    return withLoads(newLoads);
  }

  public boolean hasReader() {
    return !name.isEmpty();
  }

  /** Returns the topic's entry in {@link StreamSchema#sources}. No declared name has a colon. */
  public String getSourceName() {
    return "kafka:" + name + (generation > 1 ? ":" + generation : "");
  }
}

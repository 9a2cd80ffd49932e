package io.freshpipe.protocol.catalog;

/**
 * A stream's Kafka settings.
 *
 * @param cluster a key of the nodes' {@code kafka_clusters}, or empty
 * @param name the topic that the nodes read, or empty if they read none
 * @param format that of the topic's records, and of those sent to a node's Kafka port
 * @param generation counts the topics that the stream has read. Each has its own positions.
 */
public record StreamTopic(String cluster, String name, Format format, Start start, int generation) {
  public static final StreamTopic NONE = new StreamTopic("", "", Format.JSON, Start.EARLIEST, 0);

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

  public boolean hasReader() {
    return !name.isEmpty();
  }

  /** Returns the topic's entry in {@link StreamSchema#sources}. No declared name has a colon. */
  public String getSourceName() {
    return "kafka:" + name + (generation > 1 ? ":" + generation : "");
  }
}

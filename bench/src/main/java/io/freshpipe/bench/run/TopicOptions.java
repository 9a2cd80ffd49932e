package io.freshpipe.bench.run;

/**
 * A Kafka cluster whose topics carry a run's live events.
 *
 * @param cluster its name in the nodes' {@code kafka_clusters}
 */
public record TopicOptions(String cluster, String bootstrapServers) {
  public static TopicOptions parse(String text) {
    int separator = text.indexOf('=');
    if (separator < 1) {
      throw new IllegalArgumentException(
          "expected CLUSTER=SERVERS, such as main=127.0.0.1:9092, but found '" + text + "'");
    }
    return new TopicOptions(text.substring(0, separator), text.substring(separator + 1));
  }
}

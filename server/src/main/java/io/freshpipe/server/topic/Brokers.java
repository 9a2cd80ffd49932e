package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicState.LoadRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;

/**
 * Requests about one topic to single brokers. Each future completes in time, on the reader's
 * thread.
 */
interface Brokers {
  /** A partition's leader. {@code brokerId} is negative if it has none. */
  record Leader(int brokerId, int epoch) {}

  /**
   * What one broker knows.
   *
   * @param topicId empty if it knows no such topic
   * @param brokers those that it considers to be up
   */
  record View(String topicId, Map<Integer, Leader> leaders, List<Node> brokers) {
    /** Returns whether a leader epoch shows that the broker's metadata precedes {@code other}'s. */
    boolean isOlderThan(View other) {
      return topicId.equals(other.topicId)
          && leaders.entrySet().stream()
              .anyMatch(
                  entry ->
                      entry.getValue().epoch()
                          < other.leaders.getOrDefault(entry.getKey(), entry.getValue()).epoch());
    }
  }

  /** Asks the next of the bootstrap servers. */
  CompletableFuture<View> fetchBootstrapView();

  CompletableFuture<View> fetchView(Node broker);

  /**
   * Returns the high watermarks, or fails unless {@code broker} leads each partition in that epoch.
   */
  CompletableFuture<Map<Integer, Long>> fetchEndOffsets(
      Node broker, Map<Integer, Integer> epochsByPartition);

  /** Returns the committed offsets that are readable, or fails as {@link #fetchEndOffsets} does. */
  CompletableFuture<Map<Integer, LoadRange>> fetchRanges(
      Node broker, Map<Integer, Integer> epochsByPartition);

  /** Returns the topic's {@code delete.retention.ms}, or Kafka's default if that is hidden. */
  CompletableFuture<Long> fetchDeleteRetentionMillis(Node broker);

  /** Returns the offset at which each partition's given leader epoch ends in its leader's log. */
  CompletableFuture<Map<Integer, Long>> fetchEpochEndOffsets(
      Node broker, Map<Integer, Integer> epochsByPartition);
}

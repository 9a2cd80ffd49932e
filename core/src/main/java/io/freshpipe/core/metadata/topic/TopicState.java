package io.freshpipe.core.metadata.topic;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster stores about a stream's topic.
 *
 * @param topicId Kafka's id of the topic, or empty if the topic did not yet exist
 * @param loadRanges by Kafka partition, the records of the initial load
 * @param positions by Kafka partition, for those that have advanced
 * @param loss which records Kafka deleted before they were stored, until an operator accepts that
 * @param acceptedSchemaIds an operator has accepted that records are invalid while these schemas
 *     are missing or unusable
 * @param loadEndTime the latest cluster time at which a reader finished its share of the initial
 *     load
 * @param loadStartTime a cluster time before every write of the initial load, or 0
 */
public record TopicState(
    TopicKey key,
    String topicId,
    Map<Integer, LoadRange> loadRanges,
    Map<Integer, TopicPosition> positions,
    @Nullable String loss,
    List<Integer> acceptedSchemaIds,
    long loadEndTime,
    long loadStartTime) {
  // No Kafka topic has this id.
  private static final String UNKNOWN_START_ID = "unknown";
  private static final String UNKNOWN_START_LOSS =
      "the restored backup lacks the offsets at which 'start: latest' began, so the records from before the restore were skipped";

  static final String OTHER_LOSSES_SUFFIX = ", among other losses";

  /**
   * Returns {@code loss}, with a note if it replaces another. Repeating the call changes nothing.
   */
  public static String mergeLosses(@Nullable String earlierLoss, String loss) {
    return earlierLoss == null || earlierLoss.equals(loss) || loss.endsWith(OTHER_LOSSES_SUFFIX)
        ? loss
        : loss + OTHER_LOSSES_SUFFIX;
  }

  /** The offsets from {@code start} to before {@code end}. */
  public record LoadRange(long start, long end) {
    public long countOffsetsBelow(long offset) {
      return Math.max(0, Math.min(end, offset) - start);
    }
  }

  public TopicState(
      TopicKey key,
      String topicId,
      Map<Integer, LoadRange> loadRanges,
      Map<Integer, TopicPosition> positions,
      @Nullable String loss) {
    this(key, topicId, loadRanges, positions, loss, List.of(), 0, 0);
  }

  /** Returns the state of a topic that may have started at offsets which a backup lacks. */
  public static TopicState createUnknownStart(TopicKey key) {
    return new TopicState(key, UNKNOWN_START_ID, Map.of(), Map.of(), UNKNOWN_START_LOSS);
  }

  /** Returns the state of a topic that starts at offset 0, so that a deleted record is a loss. */
  public static TopicState createUnread(TopicKey key) {
    return new TopicState(key, "", Map.of(), Map.of(), null);
  }

  public boolean hasUnknownStart() {
    return topicId.equals(UNKNOWN_START_ID);
  }

  /** Returns what a reader may miss when it replaces this state, or null. */
  public @Nullable String describeReplacementLoss() {
    if (hasUnknownStart()) {
      return UNKNOWN_START_LOSS;
    }
    return topicId.isEmpty()
        ? null
        : mergeLosses(
            loss, "the topic with id " + topicId + " was deleted, perhaps with unread records");
  }

  /** A partition that was added later has an empty range at offset 0. */
  public LoadRange getLoadRange(int partition) {
    return loadRanges.getOrDefault(partition, new LoadRange(0, 0));
  }

  public TopicPosition getPosition(int partition) {
    return positions.getOrDefault(
        partition,
        new TopicPosition(getLoadRange(partition).start(), TopicPosition.NO_EPOCH, 0, 0));
  }

  TopicState mergePositions(Map<Integer, TopicPosition> newPositions) {
    Map<Integer, TopicPosition> merged = new HashMap<>(positions);
    newPositions.forEach(
        (partition, position) -> {
          TopicPosition stored = getPosition(partition);
          // A reset position has no leader epoch, without which a truncation would go unnoticed.
          TopicPosition newest =
              stored.compareTo(position) == 0
                  ? stored.withDefaultEpoch(position.leaderEpoch())
                  : Collections.max(List.of(stored, position));
          merged.put(partition, newest.raiseMinSendTime(position.minSendTime()));
        });
    return new TopicState(
        key, topicId, loadRanges, merged, loss, acceptedSchemaIds, loadEndTime, loadStartTime);
  }

  TopicState withLoss(@Nullable String newLoss) {
    return new TopicState(
        key,
        topicId,
        loadRanges,
        positions,
        newLoss,
        acceptedSchemaIds,
        loadEndTime,
        loadStartTime);
  }

  TopicState withoutPartitions() {
    return new TopicState(
        key, topicId, Map.of(), Map.of(), loss, acceptedSchemaIds, loadEndTime, loadStartTime);
  }

  TopicState acceptSchemaIds(List<Integer> ids) {
    return new TopicState(
        key,
        topicId,
        loadRanges,
        positions,
        loss,
        Stream.concat(acceptedSchemaIds.stream(), ids.stream()).distinct().toList(),
        loadEndTime,
        loadStartTime);
  }

  TopicState raiseLoadEndTime(long timeMillis) {
    return new TopicState(
        key,
        topicId,
        loadRanges,
        positions,
        loss,
        acceptedSchemaIds,
        Math.max(loadEndTime, timeMillis),
        loadStartTime);
  }

  public TopicState withLoadStartTime(long timeMillis) {
    return new TopicState(
        key, topicId, loadRanges, positions, loss, acceptedSchemaIds, loadEndTime, timeMillis);
  }

  /** Returns whether every record of the initial load is stored. */
  public boolean isLoaded() {
    return loadRanges.entrySet().stream()
        .allMatch(range -> getPosition(range.getKey()).offset() >= range.getValue().end());
  }
}

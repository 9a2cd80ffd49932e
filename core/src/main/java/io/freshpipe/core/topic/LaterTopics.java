package io.freshpipe.core.topic;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records what a restored cluster skips when an operator repeats a change of topic from after the
 * backup. A <em>marker</em> is a {@link TopicState} with the losses of a stream's next topic. Its
 * key depends only on the stream's name, since a repeated {@code apply} can assign another id.
 */
public final class LaterTopics {
  private static final String FORMER_TOPIC_LOSS =
      "the stream had another topic in the restored backup, whose later records were skipped unless its lag was 0";
  private static final String REMOVED_TOPIC_LOSS =
      "the stream stopped reading this topic after the restored backup, and 'topic: none' skips its later records until the lag is 0";

  /** No catalog reaches the stream ids that have this bit. */
  private static final int MARKER_ID_BIT = 1 << 30;

  private LaterTopics() {}

  /** Names with one hash share a marker, which can only report a loss needlessly. */
  public static TopicKey createMarkerKey(String streamName) {
    return new TopicKey(MARKER_ID_BIT | (streamName.hashCode() & (MARKER_ID_BIT - 1)), 1);
  }

  /**
   * Returns the marker for {@code laterStreams}, which have one name, or null if none is needed.
   *
   * @param stream the restored one with that name
   */
  public static @Nullable TopicState createMarker(
      @Nullable StreamSchema stream, List<StreamSchema> laterStreams) {
    TopicKey key = createMarkerKey(laterStreams.getFirst().name());
    List<StreamSchema> changedStreams =
        laterStreams.stream()
            .filter(later -> later.getTopic().hasReader())
            .filter(later -> stream == null || !TopicKey.of(later).equals(TopicKey.of(stream)))
            .toList();
    List<String> losses = new ArrayList<>();
    if (stream != null
        && stream.getTopic().hasReader()
        && changedStreams.stream().anyMatch(later -> later.id() == stream.id())) {
      losses.add(FORMER_TOPIC_LOSS);
    }
    if (changedStreams.stream()
        .anyMatch(later -> later.getTopic().start() == StreamTopic.Start.LATEST)) {
      losses.add(TopicState.UNKNOWN_START_LOSS);
    }
    return losses.isEmpty()
        ? null
        : new TopicState(
            key, "", Map.of(), Map.of(), String.join(RestoredTopicHold.SEPARATOR, losses));
  }

  /** Returns the losses of {@code marker} that apply to a topic with {@code start}, or null. */
  public static @Nullable String selectLoss(TopicState marker, StreamTopic.Start start) {
    if (start == StreamTopic.Start.LATEST) {
      return marker.loss();
    }
    return RestoredTopicHold.listLosses(marker).contains(FORMER_TOPIC_LOSS)
        ? FORMER_TOPIC_LOSS
        : null;
  }

  /** Adds a loss if one of {@code laterStreams} reads no topic, since no next one can report it. */
  public static TopicState markRemoval(TopicState state, List<StreamSchema> laterStreams) {
    if (laterStreams.stream().allMatch(later -> later.getTopic().hasReader())) {
      return state;
    }
    return state.withLoss(
        state.loss() == null
            ? REMOVED_TOPIC_LOSS
            : state.loss() + RestoredTopicHold.SEPARATOR + REMOVED_TOPIC_LOSS);
  }

  /**
   * Returns why the topic of {@code state} must not be removed from {@code stream}, the result of a
   * command, or null.
   */
  public static @Nullable String findRefusal(TopicState state, StreamSchema stream) {
    return state.key().equals(TopicKey.of(stream))
            && !stream.getTopic().hasReader()
            && RestoredTopicHold.listLosses(state).contains(REMOVED_TOPIC_LOSS)
        ? "stream %s: %s; apply the other changes, wait for that lag in 'freshpipe status', and run 'freshpipe accept-loss %s' first"
            .formatted(stream.name(), REMOVED_TOPIC_LOSS, stream.name())
        : null;
  }
}

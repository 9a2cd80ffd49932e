package io.freshpipe.core.metadata.topic;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent operation on the {@link TopicStore}. Any number of readers may send them in any
 * order. The result is the new state, or none if the key has not started.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface TopicCommand {
  TopicKey key();

  record Load(TopicKey key) implements TopicCommand {}

  /**
   * Stores {@code state} if the stored topic id is {@code replacedTopicId}; null means no state.
   */
  record Start(TopicState state, @Nullable String replacedTopicId) implements TopicCommand {
    @Override
    public TopicKey key() {
      return state.key();
    }
  }

  /**
   * Raises positions, and records any {@code loss} below them. The result omits the partitions,
   * since every reader sends one each second.
   *
   * @param loadEndTime see {@link TopicState#loadEndTime}; 0 unless the catalog has an open load
   */
  record Advance(
      TopicKey key,
      String topicId,
      Map<Integer, TopicPosition> positions,
      @Nullable String loss,
      long loadEndTime)
      implements TopicCommand {
    public Advance(
        TopicKey key,
        String topicId,
        Map<Integer, TopicPosition> positions,
        @Nullable String loss) {
      this(key, topicId, positions, loss, 0);
    }
  }

  /**
   * Moves each partition that Kafka cannot serve at its {@code failedPositions} to its {@code
   * newOffsets}, and records a loss. It ignores a partition that another reader has taken further.
   */
  record Reset(
      TopicKey key,
      String topicId,
      Map<Integer, TopicPosition> failedPositions,
      Map<Integer, Long> newOffsets)
      implements TopicCommand {}

  /**
   * Clears the state's loss if it equals {@code loss}, and adds {@code schemaIds} to its {@code
   * acceptedSchemaIds}. Release 0.3.0 ignores {@code schemaIds}. If its replica later leads, the
   * records wait for another acceptance.
   */
  record AcceptLoss(TopicKey key, String loss, List<Integer> schemaIds) implements TopicCommand {
    public AcceptLoss(TopicKey key, String loss) {
      this(key, loss, List.of());
    }
  }
}

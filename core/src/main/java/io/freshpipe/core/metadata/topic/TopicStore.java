package io.freshpipe.core.metadata.topic;

import io.freshpipe.core.base.runtime.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deterministic state machine that holds the newest {@link TopicState} of each stream. */
public final class TopicStore {
  /** The first byte of entries and snapshots, distinct from those of the group's other contents. */
  public static final int FORMAT_VERSION = 0x54;

  private static final RecordCodec<Snapshot> SNAPSHOTS =
      new RecordCodec<>("topic snapshot", FORMAT_VERSION, Snapshot.class);

  private final Map<Integer, TopicState> statesByStream = new TreeMap<>();

  // A restore's states for topics that are yet to replace the current ones.
  private final Map<Integer, TopicState> nextStatesByStream = new TreeMap<>();

  /** The state of a snapshot of the metadata group's log. */
  @SuppressWarnings("ArrayRecordComponent") // The bytes are handed over, not copied or compared.
  public record Snapshot(List<TopicState> states, byte[] otherState) {}

  /** A stream's last state in {@code states} is its current one. */
  public TopicStore(List<TopicState> states) {
    for (TopicState state : states) {
      TopicState next = statesByStream.put(state.key().streamId(), state);
      if (next != null) {
        nextStatesByStream.put(state.key().streamId(), next);
      }
    }
  }

  public List<TopicState> listStates() {
    return Stream.concat(nextStatesByStream.values().stream(), statesByStream.values().stream())
        .toList();
  }

  public @Nullable TopicState applyCommand(TopicCommand command) {
    TopicState next = nextStatesByStream.get(command.key().streamId());
    if (next != null && next.key().generation() <= command.key().generation()) {
      nextStatesByStream.remove(command.key().streamId());
      statesByStream.put(command.key().streamId(), next);
    }
    TopicState state = statesByStream.get(command.key().streamId());
    if (state == null || state.key().generation() < command.key().generation()) {
      if (!(command instanceof TopicCommand.Start start) || start.replacedTopicId() != null) {
        return null;
      }
      state = start.state();
    } else if (state.key().equals(command.key())) {
      state = updateState(state, command);
    } else {
      return null;
    }
    statesByStream.put(command.key().streamId(), state);
    return command instanceof TopicCommand.Advance ? state.withoutPartitions() : state;
  }

  private static TopicState updateState(TopicState state, TopicCommand command) {
    return switch (command) {
      case TopicCommand.Start start when state.topicId().equals(start.replacedTopicId()) ->
          start.state();
      case TopicCommand.Advance advance when state.topicId().equals(advance.topicId()) ->
          state
              .mergePositions(advance.positions())
              .raiseLoadEndTime(advance.loadEndTime())
              .withLoss(
                  advance.loss() == null
                      ? state.loss()
                      : TopicState.mergeLosses(state.loss(), advance.loss()));
      case TopicCommand.Reset reset when state.topicId().equals(reset.topicId()) ->
          resetPositions(state, reset);
      case TopicCommand.AcceptLoss accept ->
          state
              .withLoss(isAccepted(state.loss(), accept.loss()) ? null : state.loss())
              .acceptSchemaIds(accept.schemaIds());
      default -> state;
    };
  }

  /**
   * An acceptance from release 0.3.0 lacks the suffix of a loss that an {@code Advance} replaced.
   */
  private static boolean isAccepted(@Nullable String loss, String acceptedLoss) {
    return acceptedLoss.equals(loss)
        || (acceptedLoss + TopicState.OTHER_LOSSES_SUFFIX).equals(loss);
  }

  private static TopicState resetPositions(TopicState state, TopicCommand.Reset reset) {
    TreeMap<Integer, TopicPosition> moved = new TreeMap<>();
    reset
        .failedPositions()
        .forEach(
            (partition, failed) -> {
              TopicPosition stored = state.getPosition(partition);
              if (stored.compareTo(failed) <= 0) {
                long offset = Objects.requireNonNull(reset.newOffsets().get(partition));
                moved.put(
                    partition,
                    new TopicPosition(
                        offset,
                        TopicPosition.NO_EPOCH,
                        stored.resetCount() + 1,
                        stored.expiredCount()));
              }
            });
    if (moved.isEmpty()) {
      return state;
    }
    int partition = moved.firstKey();
    long oldOffset = state.getPosition(partition).offset();
    long newOffset = moved.firstEntry().getValue().offset();
    String loss =
        newOffset > oldOffset
            ? "offsets %d to %d of Kafka partition %d expired unread"
                .formatted(oldOffset, newOffset - 1, partition)
            : "Kafka partition %d was truncated, and is read again from offset %d"
                .formatted(partition, newOffset);
    return state
        .mergePositions(moved)
        .withLoss(
            moved.size() > 1 || state.loss() != null
                ? loss + TopicState.OTHER_LOSSES_SUFFIX
                : loss);
  }

  public static byte[] encodeSnapshot(List<TopicState> states, byte[] otherState) {
    return SNAPSHOTS.encodeValue(new Snapshot(states, otherState));
  }

  /** Also accepts a snapshot of release 0.2.0, which has only the other state. */
  public static Snapshot decodeSnapshot(byte[] state) {
    return state.length > 0 && state[0] == FORMAT_VERSION
        ? SNAPSHOTS.decodeValue(state)
        : new Snapshot(List.of(), state);
  }
}

package io.freshpipe.core.controller;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.NodeAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message between two control planes. It travels in an {@link Envelope}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
sealed interface ControlMessage {
  /** A message with its sender's cluster id and metadata version (0 if it has no metadata). */
  record Envelope(String clusterId, long senderVersion, ControlMessage message) {}

  /** A message that only the metadata leader handles. Any other node answers with a hint. */
  sealed interface LeaderRequest extends ControlMessage {}

  /** A request that every node repeats, and that a relay may carry in a large cluster. */
  sealed interface PeriodicRequest extends LeaderRequest {}

  /** Asks for the leader, and asks the leader to register the sender or its new addresses. */
  record Registration(NodeInfo node) implements PeriodicRequest {}

  /**
   * A node's state.
   *
   * @param term the term of the latest heartbeat received before the report was collected
   * @param round that heartbeat's round
   * @param storedVersion the metadata version on the sender's disk
   * @param featureLevels those of the sender's release, which it may not have registered yet
   */
  record Report(
      long term, long round, long storedVersion, VersionRange featureLevels, NodeReport report)
      implements PeriodicRequest {}

  /**
   * Tells the leader the sender's metadata versions, in memory and on disk, and that it is running.
   */
  record VersionAck(long storedVersion) implements PeriodicRequest {}

  record HistoryReport(LocalHistory.Report report) implements PeriodicRequest {}

  /**
   * An admin command.
   *
   * @param baseVersion the sender's metadata version when it first sent the command
   */
  record AdminRequest(long requestId, long baseVersion, AdminCommand command)
      implements LeaderRequest {}

  record StatusRequest(long requestId, ClusterStatus.Detail detail) implements LeaderRequest {}

  /**
   * Announces the leader. A node answers a new term or round with a report at once.
   *
   * @param replayedEventCounts by view id, so that a later leader never shows a lower count
   * @param totalEventCounts by view id, once every partition has reported; they divide a rate cap
   * @param stalledPartitions the recipient's {@link StalledPartitions}; null in a broadcast
   */
  record Heartbeat(
      long term,
      long round,
      Map<Integer, Long> replayedEventCounts,
      Map<Integer, Long> totalEventCounts,
      @Nullable List<Integer> stalledPartitions)
      implements ControlMessage {}

  /**
   * Names the node that the sender believes to lead, or {@link NodeAddress#NO_NODE}.
   *
   * @param pendingAddresses of moved nodes, which may need each other to elect the leader that
   *     registers them
   */
  record LeaderHint(int leaderId, List<NodeAddress> pendingAddresses) implements ControlMessage {}

  record AdminReply(long requestId, AdminResult result) implements ControlMessage {}

  record RejectedRequest(long requestId, RejectedCommand command) implements ControlMessage {}

  record RejectedReply(long requestId, RejectedResult result) implements ControlMessage {}

  record TopicRequest(long requestId, TopicCommand command) implements ControlMessage {}

  record TopicReply(long requestId, @Nullable TopicState state) implements ControlMessage {}

  /** A status without nodes and partitions, and those encoded, if the request asked for them. */
  record StatusReply(long requestId, ClusterStatus summary, @Nullable ByteBuffer topology)
      implements ControlMessage {}

  /** Asks any node for the metadata after the envelope's version. */
  record Fetch() implements ControlMessage {}

  /** Committed deltas with consecutive versions, and the history that they lead to. */
  record Deltas(List<MetadataDelta> deltas, ClusterHistory history) implements ControlMessage {}

  /**
   * Committed metadata, for a node that is too far behind for deltas.
   *
   * @param voterIds the metadata group's voters, or none if the sender has no replica of it
   */
  record Snapshot(ClusterMetadata metadata, List<Integer> voterIds) implements ControlMessage {
    Snapshot(ClusterMetadata metadata) {
      this(metadata, List.of());
    }
  }

  /** Asks a relay to pass a message on. */
  record RelayRequest(List<Integer> recipientIds, ControlMessage message)
      implements ControlMessage {
    public RelayRequest {
      checkRelayable(message);
    }
  }

  /** A message that a relay passes on, with the id and metadata version of its origin. */
  record Relayed(int originId, long originVersion, ControlMessage message)
      implements ControlMessage {
    public Relayed {
      checkRelayable(message);
    }
  }

  /** Answers a message from a different cluster. */
  record Refusal() implements ControlMessage {}

  private static void checkRelayable(ControlMessage message) {
    if (message instanceof RelayRequest || message instanceof Relayed) {
      throw new IllegalArgumentException(
          "a relayed control message has the type " + message.getClass().getSimpleName());
    }
  }
}

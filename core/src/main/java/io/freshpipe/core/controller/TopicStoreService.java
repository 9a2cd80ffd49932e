package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.metadata.topic.TopicStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the {@link TopicStore} in the metadata group's log, so that a backup has it. It
 * changes no metadata version. A read is an entry too, so a deposed leader answers none.
 */
public final class TopicStoreService {
  private static final RecordCodec<Proposal> PROPOSALS =
      new RecordCodec<>("topic command", TopicStore.FORMAT_VERSION, Proposal.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ControlHost host;
  private final NodeRuntime runtime;
  private final LeaderRoute route;
  private final RequestForwarder<Result> requests;
  private TopicStore store = new TopicStore(List.of());
  private int leaderId = NodeAddress.NO_NODE;

  /**
   * A command's result. Unless {@code isCommitted}, it has timed out, and may still take effect.
   */
  public record Result(boolean isCommitted, @Nullable TopicState state) {}

  record Proposal(int originId, long requestId, TopicCommand command) {}

  TopicStoreService(ControlChannel channel, ControlHost host, NodeRuntime runtime) {
    this.host = host;
    this.runtime = runtime;
    route = new LeaderRoute(channel, runtime.random());
    requests = new RequestForwarder<>(route::sendRequest, TIMEOUT_NANOS);
  }

  /** Runs a command at the metadata leader, perhaps repeatedly. {@code callback} runs once. */
  public void submitCommand(TopicCommand command, Consumer<Result> callback) {
    long requestId = runtime.random().nextLong();
    long nowNanos = runtime.clock().getMonotonicNanos();
    requests.addRequest(
        requestId,
        new ControlMessage.TopicRequest(requestId, command),
        callback,
        () -> new Result(false, null),
        nowNanos);
    requests.onTick(leaderId, nowNanos);
  }

  /** Proposes a command, or drops it for its origin to resend. */
  void onRequest(int originId, int hopId, ControlMessage.TopicRequest request) {
    route.recordReturnHop(originId, hopId);
    RaftGroup group = host.getMetadataGroup();
    if (group != null) {
      group.propose(
          PROPOSALS.encodeValue(new Proposal(originId, request.requestId(), request.command())));
    }
  }

  void onReply(ControlMessage.TopicReply reply) {
    requests.completeRequest(reply.requestId(), new Result(true, reply.state()));
  }

  void onTick(@Nullable ClusterMetadata metadata, int newLeaderId, long nowNanos) {
    leaderId = newLeaderId;
    route.updateRelays(metadata, leaderId);
    requests.onTick(leaderId, nowNanos);
  }

  /** Applies a committed entry, and returns false if it is not a topic command. */
  boolean tryApplyEntry(RaftGroup group, LogEntry entry) {
    if (entry.payload()[0] != TopicStore.FORMAT_VERSION) {
      return false;
    }
    Proposal proposal = PROPOSALS.decodeValue(entry.payload());
    TopicState state = store.applyCommand(proposal.command());
    if (group.isLeader() && entry.term() == group.getTerm()) {
      route.sendReply(
          proposal.originId(), new ControlMessage.TopicReply(proposal.requestId(), state));
    }
    return true;
  }

  /**
   * Returns the state of a log snapshot: the store without dropped streams, and {@code otherState}.
   */
  byte[] encodeSnapshot(byte[] otherState, Catalog catalog) {
    return TopicStore.encodeSnapshot(
        store.listStates().stream()
            .filter(state -> !catalog.isStreamDropped(state.key().streamId()))
            .toList(),
        otherState);
  }

  /** Restores the store, and returns the other state. */
  byte[] installSnapshot(byte[] state) {
    TopicStore.Snapshot snapshot = TopicStore.decodeSnapshot(state);
    store = new TopicStore(snapshot.states());
    return snapshot.otherState();
  }
}

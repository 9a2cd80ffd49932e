package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the {@link RejectedStore} in the metadata group's log. Only that group's replicas hold
 * it, and it changes no metadata version. A read is an entry too, so a deposed leader answers none.
 */
public final class RejectedStoreService {
  private static final RecordCodec<Proposal> PROPOSALS =
      new RecordCodec<>("rejected-record command", RejectedStore.FORMAT_VERSION, Proposal.class);
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int TIMEOUT_SECONDS = 5;

  private final ControlChannel channel;
  private final ControlHost host;
  private final NodeRuntime runtime;
  private final RequestForwarder<RejectedResult> requests;
  private final LeaderRoute route;
  private final InvalidRecordPurger purger;
  private RejectedStore store = new RejectedStore();
  private int leaderId = NodeAddress.NO_NODE;
  private long expiryDeadlineNanos;

  /** The payload of a log entry. */
  record Proposal(int originId, long requestId, long timeMillis, RejectedCommand command) {}

  RejectedStoreService(
      ControlChannel channel, ControlHost host, NodeRuntime runtime, TaskExecutor executor) {
    purger = new InvalidRecordPurger(host, executor, this::appendLogEntry);
    this.channel = channel;
    this.host = host;
    this.runtime = runtime;
    route = new LeaderRoute(channel, runtime.random());
    requests =
        new RequestForwarder<>(route::sendRequest, TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS));
  }

  /** Returns what this node's replica holds, or nothing if it has none. */
  public List<RejectedStore.Usage> listUsages() {
    return host.getMetadataGroup() == null ? List.of() : store.listUsages();
  }

  /** Runs a command at the metadata leader, perhaps repeatedly. {@code callback} runs once. */
  public void submitCommand(RejectedCommand command, Consumer<RejectedResult> callback) {
    long requestId = runtime.random().nextLong();
    long nowNanos = runtime.clock().getMonotonicNanos();
    requests.addRequest(
        requestId,
        new ControlMessage.RejectedRequest(requestId, command),
        callback,
        () ->
            new RejectedResult.Unavailable(
                "no leader of the metadata group answered within " + TIMEOUT_SECONDS + " s"),
        nowNanos);
    requests.onTick(leaderId, nowNanos);
  }

  /** See {@link InvalidRecordPurger#pollReport}. */
  public PurgeReport pollPurgeReport(SharedWal wal) {
    return purger.pollReport(wal);
  }

  InvalidRecordPurger getPurger() {
    return purger;
  }

  void onRequest(int originId, int hopId, ControlMessage.RejectedRequest request) {
    route.recordReturnHop(originId, hopId);
    proposeCommand(originId, request.requestId(), request.command());
  }

  void onReply(ControlMessage.RejectedReply reply) {
    requests.completeRequest(reply.requestId(), reply.result());
  }

  void onTick(@Nullable ClusterMetadata metadata, int newLeaderId, long nowNanos) {
    leaderId = newLeaderId;
    route.updateRelays(metadata, leaderId);
    requests.onTick(leaderId, nowNanos);
    if (metadata != null) {
      purger.onTick(metadata, store, nowNanos);
    }
    if (metadata != null && leaderId == channel.getNodeId() && nowNanos >= expiryDeadlineNanos) {
      expiryDeadlineNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
      store
          .planExpiry(metadata.catalog(), host.getTrustedTimeMillis())
          .forEach(command -> proposeCommand(NodeAddress.NO_NODE, 0, command));
    }
  }

  /** Applies a committed entry, and returns false if it is a metadata delta instead. */
  boolean tryApplyEntry(RaftGroup group, LogEntry entry) {
    if (entry.payload()[0] != RejectedStore.FORMAT_VERSION) {
      return false;
    }
    Proposal proposal = PROPOSALS.decodeValue(entry.payload());
    RejectedResult result = store.applyCommand(proposal.command(), proposal.timeMillis());
    if (proposal.command() instanceof RejectedCommand.AddBatches) {
      purger.restartPurge();
    }
    if (group.isLeader() && entry.term() == group.getTerm()) {
      route.sendReply(
          proposal.originId(), new ControlMessage.RejectedReply(proposal.requestId(), result));
    }
    return true;
  }

  /** Returns the state of a log snapshot: the encoded metadata, and the store. */
  byte[] encodeSnapshot(byte[] encodedMetadata) {
    return store.encodeSnapshot(encodedMetadata);
  }

  /** Restores the store, and returns the encoded metadata, which is all that 0.1.0 wrote. */
  byte[] installSnapshot(byte[] state) {
    purger.restartPurge();
    ByteReader reader = new ByteReader(state);
    if (!reader.hasRemaining() || reader.readByte() != RejectedStore.FORMAT_VERSION) {
      store = new RejectedStore();
      return state;
    }
    byte[] encodedMetadata = reader.readBytes();
    store = RejectedStore.readSnapshot(reader);
    return encodedMetadata;
  }

  private void appendLogEntry() {
    submitCommand(new RejectedCommand.ListEntries(0, 0), _ -> {});
  }

  /** Proposes a command, or drops it for its origin to resend. */
  private void proposeCommand(int originId, long requestId, RejectedCommand command) {
    RaftGroup group = host.getMetadataGroup();
    long timeMillis = host.getTrustedTimeMillis();
    if (group != null
        && timeMillis > 0
        && group.getBytesBetween(group.getCommitIndex(), group.getLastIndex())
            < RejectedStore.MAX_STREAM_BYTES) {
      group.propose(PROPOSALS.encodeValue(new Proposal(originId, requestId, timeMillis, command)));
    }
  }
}

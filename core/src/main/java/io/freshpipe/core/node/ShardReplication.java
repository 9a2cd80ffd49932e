package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.DecisionMetrics;
import io.freshpipe.core.base.runtime.DecisionMetrics.Wait;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.LoopLoad;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.CatchUpBudget;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.Heartbeats;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.RaftHost;
import io.freshpipe.core.consensus.raft.RaftMessage;
import io.freshpipe.core.consensus.raft.RaftMessageCodec;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The WAL batches and peer frames of one shard's Raft groups. See {@link FlushPacer}. */
final class ShardReplication implements RaftHost {
  /** A flush is cheap beside this much data, and a backfill's rate depends on its round trip. */
  private static final int UNPACED_BATCH_BYTES = 128 << 10;

  /** Just above the load at which the pacing interval is longest. */
  private static final double BUSY_LOAD = 0.7;

  private static final long NO_FLUSH = Long.MIN_VALUE;

  private final NodeServices services;
  private final NodeRuntime runtime;
  private final PeerNetwork network;
  private final SharedWal wal;
  private final CatchUpBudget catchUpBudget;
  private final Heartbeats heartbeats;
  private final RecoveryMonitor recoveryMonitor = new RecoveryMonitor();
  private final Map<TransferReason, Long> transferCounts = new EnumMap<>(TransferReason.class);
  private final List<RaftGroup> unflushedGroups = new ArrayList<>();
  private final Queue<Runnable> stagedAppends = new ArrayDeque<>();
  private final Queue<Runnable> urgentAppends = new ArrayDeque<>();
  private final Set<Integer> urgentPeerIds = new HashSet<>();
  private final FlushPacer pacer;
  private final PacingInterval pacingInterval = new PacingInterval();
  private final PacingInterval loadInterval = new PacingInterval();
  private final LoopLoad loopLoad;
  private final DecisionMetrics metrics = new DecisionMetrics();
  // When each unanswered urgent frame arrived: those that no WAL batch has yet, and synced ones.
  private final List<Long> unsyncedFrameNanos = new ArrayList<>();
  private final List<Long> syncedFrameNanos = new ArrayList<>();
  private boolean canFollowersCommit;
  // When the last two WAL batches with a decision's entry were submitted.
  private long lastUrgentSyncNanos = Long.MIN_VALUE;
  private long previousUrgentSyncNanos = Long.MIN_VALUE;
  private long urgentFlushNanos = NO_FLUSH;

  ShardReplication(NodeServices services, NodeRuntime runtime, PeerNetwork network) {
    this.services = services;
    this.runtime = runtime;
    heartbeats = new Heartbeats(runtime.transport()::isLosingPackets);
    this.network = network;
    pacer = new FlushPacer(services.getNodeId());
    loopLoad = new LoopLoad(runtime.clock());
    wal = services.getWal().openWal(runtime.clock(), runtime.eventLoop());
    catchUpBudget = new CatchUpBudget(runtime.clock().getMonotonicNanos());
  }

  @Override
  public int getNodeId() {
    return services.getNodeId();
  }

  @Override
  public long getNowNanos() {
    return runtime.clock().getMonotonicNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return runtime.random();
  }

  @Override
  public Heartbeats getHeartbeats() {
    return heartbeats;
  }

  @Override
  public CatchUpBudget getCatchUpBudget() {
    return catchUpBudget;
  }

  @Override
  public SharedWal getWal() {
    return wal;
  }

  @Override
  public void sendMessage(int peerId, int groupId, RaftMessage message) {
    ByteWriter writer = network.beginMessage(peerId, PeerChannel.REPLICATION);
    writer.writeSignedVarLong(groupId);
    RaftMessageCodec.writeMessage(message, writer);
    heartbeats.scheduleHeartbeat(peerId);
  }

  @Override
  public boolean canSendEntries(int peerId) {
    return network.canSendEntries(peerId);
  }

  @Override
  public boolean isRefusingConnections(int peerId) {
    return runtime.transport().isRefusingConnections(peerId);
  }

  @Override
  public boolean isRevokedSinceRestore(int peerId) {
    return services.isRevokedSinceRestore(peerId);
  }

  @Override
  public Map<Integer, Long> getIncarnations(List<Integer> nodeIds) {
    return network.getIncarnations(nodeIds);
  }

  @Override
  public void requestFrame(int peerId) {
    network.requestFrame(peerId);
  }

  @Override
  public boolean hasAnsweredSince(int peerId, long sinceNanos) {
    return network.getReceivedEchoNanos(peerId) > sinceNanos;
  }

  @Override
  public long getMaxAppendBytes() {
    return services.getSettings().tuning().maxAppendBytes();
  }

  @Override
  public void scheduleFlush(RaftGroup group) {
    unflushedGroups.add(group);
  }

  @Override
  public void requestUnpacedFlush() {
    pacer.requestUnpacedFlush();
  }

  @Override
  public void countTransfer(TransferReason reason) {
    transferCounts.merge(reason, 1L, Long::sum);
  }

  @Override
  public boolean canFollowersCommit() {
    return canFollowersCommit;
  }

  void applyMetadata(ClusterMetadata metadata) {
    pacer.setNodeCount(metadata.nodes().size());
    canFollowersCommit = metadata.featureLevel() >= FeatureLevels.FIFTH;
  }

  Map<TransferReason, Long> copyTransferCounts() {
    return Map.copyOf(transferCounts);
  }

  void scheduleAppend(Runnable append) {
    stagedAppends.add(append);
  }

  void scheduleUrgentAppend(Runnable append, List<Integer> followerIds) {
    urgentAppends.add(append);
    urgentPeerIds.addAll(followerIds);
    pacer.requestUrgentFlush();
  }

  /** Called for a frame with an entry for whose commit a decision waits. */
  void onUrgentFrame(FrameStamp stamp) {
    unsyncedFrameNanos.add(stamp.receivedNanos());
    pacer.requestUrgentFlush();
  }

  /**
   * Adds a message to the next urgent flush, and returns true, if the loop is short of time and
   * decisions cause such flushes anyway. A frame of its own would add to the overload.
   */
  boolean tryAddToUrgentFlush(int peerId, PeerChannel channel, Consumer<ByteWriter> bodyWriter) {
    if (loopLoad.getLoad() < BUSY_LOAD
        || previousUrgentSyncNanos < getNowNanos() - 3 * FlushPacer.MAX_URGENT_INTERVAL_NANOS) {
      return false;
    }
    bodyWriter.accept(network.beginMessage(peerId, channel));
    pacer.requestUrgentFlush();
    return true;
  }

  DecisionMetrics getDecisionMetrics() {
    return metrics;
  }

  LoopLoad getLoopLoad() {
    return loopLoad;
  }

  FlushPacer getPacer() {
    return pacer;
  }

  long getPacingIntervalNanos() {
    return pacingInterval.getNanos();
  }

  /** Samples the loop's load, and adjusts the interval. Called at each tick. */
  void updatePacing(PacingInterval.RecordRates rates, long nowNanos) {
    loopLoad.updateLoad(nowNanos);
    pacingInterval.updateInterval(loopLoad.getLoad(), rates, nowNanos);
    pacer.setInterval(pacingInterval.getNanos(), network.getClusterClock().getOffsetMillis());
    loadInterval.updateInterval(
        loopLoad.getLoad(), new PacingInterval.RecordRates(0, rates.nodeRate()), nowNanos);
    pacer.setLoadInterval(loadInterval.getNanos());
    catchUpBudget.setFlushInterval(pacer.getRegularIntervalNanos());
    heartbeats.setPacing(pacer.getRegularIntervalNanos(), loopLoad.getLoad());
  }

  /** Returns the age that a proof reaches because this shard or a peer is paced. */
  long computePacingAgeNanos(long nowNanos) {
    return FlushPacer.FLUSHES_PER_INTERVAL
        * Math.max(pacer.getRegularIntervalNanos(), heartbeats.getMaxPeerIntervalNanos(nowNanos));
  }

  long updateFlushDeadline(long nowNanos) {
    if (pacingInterval.getNanos() > 0 && wal.getUnflushedBytes() >= UNPACED_BATCH_BYTES) {
      pacer.requestUnpacedFlush();
    }
    return pacer.updateDeadline(hasUnflushedWork(), nowNanos);
  }

  private boolean hasUnflushedWork() {
    return !stagedAppends.isEmpty()
        || !urgentAppends.isEmpty()
        || !unflushedGroups.isEmpty()
        || wal.hasUnflushedWork()
        || heartbeats.hasDueHeartbeats()
        || network.hasScheduledFrames();
  }

  /** Returns when {@link #runFlush} has work, which the end of a sync can make earlier. */
  long getUrgentDeadlineNanos(long nowNanos) {
    return isSendDue(nowNanos) || hasLateReplies() ? Long.MIN_VALUE : updateFlushDeadline(nowNanos);
  }

  private boolean isSendDue(long nowNanos) {
    return pacer.isSendDue(wal.getLatency().getPendingBatchCount(), nowNanos);
  }

  /** Returns whether replies to urgent frames have missed the frames of their flush. */
  private boolean hasLateReplies() {
    return !syncedFrameNanos.isEmpty() && !pacer.isFlushing();
  }

  /** Starts a flush if one is due, and sends its frames once those are. */
  void runFlush(Supplier<MetadataStamp> stamp, long nowNanos) {
    startDueFlush(nowNanos);
    if (isSendDue(nowNanos)) {
      // The next flush syncs these entries, while the followers do.
      boolean hasUnsyncedAppends = canFollowersCommit && runUrgentAppends();
      pacer.finishFlush(sendFrames(stamp.get()));
      if (hasUnsyncedAppends) {
        pacer.requestUrgentFlush();
      }
      if (urgentFlushNanos != NO_FLUSH) {
        metrics.recordWait(Wait.SEND, getNowNanos() - urgentFlushNanos);
      }
    } else if (hasLateReplies()) {
      sendFrames(stamp.get());
    }
  }

  /** Appends the staged writes, and hands all new entries to the WAL as one batch. */
  private void startDueFlush(long nowNanos) {
    if (pacer.isFlushing() || nowNanos < updateFlushDeadline(nowNanos)) {
      return;
    }
    if (pacer.isRegularFlushDue(nowNanos) && !runStagedAppends()) {
      return;
    }
    boolean appendsAllWrites = pacer.startFlush(nowNanos);
    boolean hasUrgentAppends = runUrgentAppends();
    urgentFlushNanos = hasUrgentAppends ? nowNanos : NO_FLUSH;
    unflushedGroups.forEach(RaftGroup::requestSync);
    if (hasUrgentAppends && canFollowersCommit && unsyncedFrameNanos.isEmpty()) {
      pacer.skipSyncWait();
    }
    if (hasUrgentAppends || !unsyncedFrameNanos.isEmpty()) {
      observeUrgentSync();
    }
    if (appendsAllWrites || !wal.hasOnlyCommits()) {
      wal.flush();
    }
  }

  /** Returns whether there was one. */
  private boolean runUrgentAppends() {
    boolean hasAppends = !urgentAppends.isEmpty();
    for (Runnable append = urgentAppends.poll(); append != null; append = urgentAppends.poll()) {
      append.run();
    }
    urgentPeerIds.forEach(peerId -> network.beginMessage(peerId, PeerChannel.URGENT_FLUSH));
    urgentPeerIds.clear();
    return hasAppends;
  }

  private void observeUrgentSync() {
    long submittedNanos = getNowNanos();
    previousUrgentSyncNanos = lastUrgentSyncNanos;
    lastUrgentSyncNanos = submittedNanos;
    List<Long> frameNanos = List.copyOf(unsyncedFrameNanos);
    unsyncedFrameNanos.clear();
    wal.runWhenDurable(
        () -> {
          metrics.recordWait(Wait.SYNC, getNowNanos() - submittedNanos);
          syncedFrameNanos.addAll(frameNanos);
        });
  }

  /** Returns the number of frames. */
  private int sendFrames(MetadataStamp stamp) {
    writeMessages();
    int frameCount = network.sendFrames(stamp);
    long nowNanos = getNowNanos();
    syncedFrameNanos.forEach(nanos -> metrics.recordWait(Wait.FOLLOWER, nowNanos - nanos));
    syncedFrameNanos.clear();
    return frameCount;
  }

  /** Returns whether all have run. A round's appends take several slices, with reads between. */
  private boolean runStagedAppends() {
    long endNanos = getNowNanos() + LoopScheduler.SLICE_NANOS;
    for (Runnable append = stagedAppends.poll(); append != null; append = stagedAppends.poll()) {
      append.run();
      if (getNowNanos() >= endNanos) {
        break;
      }
    }
    return stagedAppends.isEmpty();
  }

  /** Adds the groups' appends and replies, and then the heartbeats, to the next frames. */
  private void writeMessages() {
    unflushedGroups.forEach(RaftGroup::flush);
    unflushedGroups.clear();
    long nowNanos = getNowNanos();
    heartbeats.sendHeartbeats(
        recoveryMonitor.checkRecovering(
            services.getScheduler().getUsedNanos(WorkClass.RECOVERY), nowNanos),
        nowNanos,
        (heartbeat, peerId) ->
            heartbeat.writeTo(network.beginMessage(peerId, PeerChannel.HEARTBEAT)));
  }
}

package io.freshpipe.core.view;

import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.core.view.BuildStatus.Phase;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in folding a partition's history only once: it exchanges {@link BuildStatus}es
 * with its peers, says whether to fold or to wait, and copies their checkpoints. No replica holds a
 * lock on the work, so each can always fold by itself. See journal/fold-once.md.
 */
final class SharedBuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedBuild.class);
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(190);

  /** How long a new version waits for the first status of a partition's leader. */
  private static final long LEADER_START_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final PartitionHost host;
  private final PartitionLog log;
  private final ReplayJob job;
  private final BuildStatus.Sender sender;
  private final CopyListener copyListener;
  private final Map<Integer, PeerBuild> peers = new TreeMap<>();
  private final long createdNanos;
  private Phase sentPhase = Phase.WAITING;
  private long statusDeadlineNanos;
  private long rejectedOffset;
  private @Nullable Copy copy;

  private record Copy(int peerId, TaskExecutor.Handle task) {}

  @FunctionalInterface
  interface CopyListener {
    /** Receives the offset of the copied checkpoint, or 0 after a failure. */
    void onCopyEnded(long offset, boolean isTransient);
  }

  SharedBuild(
      PartitionHost host,
      PartitionLog log,
      ReplayJob job,
      BuildStatus.Sender sender,
      CopyListener copyListener) {
    this.host = host;
    this.log = log;
    this.job = job;
    this.sender = sender;
    this.copyListener = copyListener;
    createdNanos = host.getNowNanos();
  }

  /** Records a peer's status, and returns whether its phase is new. */
  boolean receiveStatus(int peerId, BuildStatus status) {
    PeerBuild peer = peers.get(peerId);
    boolean isNewPhase = peer == null || !peer.isInPhase(status.phase());
    if (peer != null) {
      peer.setStatus(status, host.getNowNanos());
    } else if (log.getGroup().getHostPeerIds().contains(peerId)) {
      peers.put(peerId, new PeerBuild(peerId, status, host.getNowNanos()));
    }
    return isNewPhase;
  }

  boolean isStatusDue(Phase phase) {
    return phase != sentPhase || host.getNowNanos() >= statusDeadlineNanos;
  }

  void sendStatus(BuildStatus status) {
    sentPhase = status.phase();
    statusDeadlineNanos = host.getNowNanos() + STATUS_INTERVAL_NANOS;
    log.getGroup().getHostPeerIds().forEach(peerId -> sender.sendStatus(peerId, status));
  }

  /** Forgets silent peers, and judges the speed of the others; see {@link PeerBuild}. */
  void measurePeers(long totalCount, long remainingCount) {
    long nowNanos = host.getNowNanos();
    peers.values().removeIf(peer -> peer.isExpired(nowNanos));
    if (copy != null && !peers.containsKey(copy.peerId())) {
      cancelCopy();
    }
    for (PeerBuild peer : peers.values()) {
      if (job.isPaused()) {
        peer.resetSample(nowNanos);
      } else {
        peer.measureSpeed(totalCount, job.estimateFoldNanos(remainingCount), nowNanos);
      }
    }
  }

  /** Returns how a fold after {@code checkpointOffset} ranks, or null to wait for a peer. */
  @Nullable BuildPriority selectPriority(long checkpointOffset) {
    Predicate<PeerBuild> isOffering =
        peer -> peer.isInPhase(Phase.BUILT) && hasNewerCheckpoint(peer, checkpointOffset);
    if (hasPeer(peer -> peer.isInPhase(Phase.BUILT)) && !hasPeer(isOffering)) {
      return BuildPriority.LOCAL;
    }
    Predicate<PeerBuild> isSupplier =
        isOffering
            .or(peer -> peer.isInPhase(Phase.FOLDING))
            .or(peer -> copy != null && copy.peerId() == peer.getPeerId());
    if (!hasPeer(isSupplier)) {
      if (log.getGroup().isLeader()) {
        return BuildPriority.LEADING;
      }
      boolean isLeaderStarting =
          !peers.containsKey(log.getGroup().getLeaderId())
              && host.getNowNanos() - createdNanos < LEADER_START_TIMEOUT_NANOS;
      return isLeaderStarting ? null : BuildPriority.UNCLAIMED;
    }
    return hasPeer(isSupplier.and(peer -> !peer.isSlow())) ? null : BuildPriority.TAKEOVER;
  }

  /**
   * Returns whether a peer's fold makes a local one of {@code foldedCount} records redundant. A
   * status is never ahead of its sender, so two replicas do not yield to each other.
   */
  boolean isPeerAhead(long foldedCount) {
    int nodeId = host.getRaftHost().getNodeId();
    return hasPeer(
        peer ->
            peer.isInPhase(Phase.FOLDING)
                && !peer.isSlow()
                && peer.getStatus().foldedCount()
                    >= foldedCount + (peer.getPeerId() < nodeId ? 0 : 1));
  }

  /** Returns the most records that a peer has folded for this replica. */
  long getSuppliedCount() {
    long count = 0;
    for (PeerBuild peer : peers.values()) {
      boolean isSupplier =
          peer.isInPhase(Phase.FOLDING)
              ? job.isShipping()
              : peer.getStatus().checkpointOffset() > 0;
      count = isSupplier ? Math.max(count, peer.getStatus().foldedCount()) : count;
    }
    return count;
  }

  /**
   * Returns how many times a record that is folded for the peers counts against the node's share of
   * the rate cap. A peer that folds nothing leaves its share to the others.
   */
  int computeCapWeight() {
    return 1 + (int) peers.values().stream().filter(p -> p.getStatus().isNodeFolding()).count();
  }

  boolean hasFoldingPeer() {
    return hasPeer(peer -> peer.isInPhase(Phase.FOLDING));
  }

  /**
   * Starts to copy a peer's checkpoint, if one saves enough work.
   *
   * @param checkpointOffset that of the newest local checkpoint
   * @param appliedOffset the local index's offset; only a part of the local log is ever copied
   * @param totalCount the estimated number of the view's input records in the partition
   * @param runningBuild the local fold that the copy would replace, if any
   */
  void startCopyIfCheaper(
      long checkpointOffset,
      long appliedOffset,
      long totalCount,
      @Nullable ViewBuild runningBuild) {
    if (job.isPaused() || !job.hasSlack()) {
      return;
    }
    double recordsPerOffset = (double) totalCount / Math.max(1, appliedOffset);
    long localCount =
        Math.max(
            (long) (checkpointOffset * recordsPerOffset),
            runningBuild == null ? 0 : runningBuild.getFoldedCount());
    for (PeerBuild peer : peers.values()) {
      long offset = peer.getStatus().checkpointOffset();
      if (copy == null
          && offset <= appliedOffset
          && hasNewerCheckpoint(peer, checkpointOffset)
          && job.canStartCopy(peer.getPeerId())
          && shouldCopy(
              peer, (long) (offset * recordsPerOffset) - localCount, runningBuild != null)) {
        startCopy(peer, checkpointOffset == 0 && !shouldKeep(peer.getStatus()));
      }
    }
  }

  /** Copies no further checkpoint up to {@code offset}, since one could not be loaded. */
  void rejectCheckpoint(long offset) {
    rejectedOffset = Math.max(rejectedOffset, offset);
  }

  void cancelCopy() {
    if (copy != null) {
      copy.task().cancel();
      endCopy();
    }
  }

  /** Ends the cooperation with the peers. */
  void reset() {
    cancelCopy();
    peers.clear();
  }

  private boolean hasNewerCheckpoint(PeerBuild peer, long checkpointOffset) {
    return peer.hasCheckpointAfter(Math.max(checkpointOffset, rejectedOffset), host.getNowNanos());
  }

  private boolean shouldCopy(PeerBuild peer, long gainedCount, boolean isFolding) {
    long minRecords = host.getLimits().getTuning().minCheckpointRecords();
    long rowBytes = peer.getStatus().rowBytes();
    if (peer.isInPhase(Phase.BUILT)) {
      return !isFolding
          || CheckpointCosts.shouldTransferCheckpoint(gainedCount, rowBytes, minRecords);
    }
    return !isFolding && CheckpointCosts.shouldCopyAsStandby(gainedCount, rowBytes, minRecords);
  }

  private boolean shouldKeep(BuildStatus status) {
    return job.isCapped()
        || CheckpointCosts.shouldWrite(
            status.checkpointOffset(),
            status.rowBytes(),
            host.getLimits().getTuning().minCheckpointRecords());
  }

  private void startCopy(PeerBuild peer, boolean isTransient) {
    long offset = peer.getStatus().checkpointOffset();
    CheckpointFile file = new CheckpointFile(log.getGroup().getGroupId(), job.getViewId(), offset);
    if (!peer.isInPhase(Phase.FOLDING)) {
      peer.resetSample(host.getNowNanos());
    }
    job.addCopies(peer.getPeerId(), 1);
    // A slice waits for the peer, which must not hold a replay worker.
    TaskExecutor.Handle task =
        host.getScheduler()
            .submitTask(
                WorkClass.REPLAY_COPY,
                job.getViewId(),
                new CopyCheckpointTask(host.getRuntime(), peer.getPeerId(), file, isTransient),
                _ -> {
                  endCopy();
                  copyListener.onCopyEnded(offset, isTransient);
                },
                failure -> {
                  LOGGER.info(
                      "could not copy {} from node {}: {}",
                      file.getName(),
                      peer.getPeerId(),
                      failure.toString());
                  peer.recordCopyFailure(offset, host.getNowNanos());
                  endCopy();
                  copyListener.onCopyEnded(0, false);
                });
    copy = new Copy(peer.getPeerId(), task);
  }

  private void endCopy() {
    if (copy != null) {
      job.addCopies(copy.peerId(), -1);
      copy = null;
    }
  }

  private boolean hasPeer(Predicate<PeerBuild> condition) {
    for (PeerBuild peer : peers.values()) {
      if (condition.test(peer)) {
        return true;
      }
    }
    return false;
  }
}

package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.view.BuildStatus.Phase;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.CopyBaseTask;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in folding a partition's history only once: it exchanges {@link BuildStatus}es
 * with its peers, says whether to fold or to wait, and copies their bases. No replica holds a lock
 * on the work, so each can always fold by itself. See journal/fold-once.md.
 */
final class SharedBuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedBuild.class);
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(190);

  /** How long a new version waits for the first status of a partition's leader. */
  private static final long LEADER_START_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A node leaves a fold to a peer with this many times its slack, and only copies the result. */
  private static final int STARVATION_RATIO = 3;

  private final ViewHost host;
  private final PartitionLog log;
  private final ReplayJob job;
  private final BuildStatus.Sender sender;
  private final CopyListener copyListener;
  private final Map<Integer, PeerBuild> peers = new TreeMap<>();
  private final long createdNanos;
  private Phase sentPhase = Phase.WAITING;
  private long statusDeadlineNanos;

  private @Nullable Copy copy;
  private boolean wasCopyRefused;
  private int offeredMilliWorkers;

  private record Copy(int peerId, TaskExecutor.Handle task) {}

  @FunctionalInterface
  interface CopyListener {
    /** Takes over the copied base, or receives null after a failure. */
    void onCopyEnded(@Nullable RowBase base);
  }

  SharedBuild(
      ViewHost host,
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
    // Each region has the history, so a replay's bases need not cross the link between them.
    if (job.getState() != ViewState.READY && host.getZones().areRemote(host.getNodeId(), peerId)) {
      return false;
    }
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

  /** Removes unresponsive peers, and measures the speed of the others; see {@link PeerBuild}. */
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

  /** Returns how a fold after {@code baseOffset} ranks, or null to wait for a peer. */
  @Nullable BuildPriority selectPriority(long baseOffset) {
    Predicate<PeerBuild> isOffering =
        peer -> peer.isInPhase(Phase.BUILT) && hasNewerBase(peer, baseOffset);
    if (hasPeer(peer -> peer.isInPhase(Phase.BUILT)) && !hasPeer(isOffering)) {
      return BuildPriority.LOCAL;
    }
    Predicate<PeerBuild> isSupplier =
        isOffering
            .or(peer -> peer.isInPhase(Phase.FOLDING))
            .or(peer -> copy != null && copy.peerId() == peer.getPeerId());
    if (!hasPeer(isSupplier)) {
      offeredMilliWorkers = (int) Math.round(job.getMeanAllowedWorkers() * 1000);
      if (hasPeer(this::offersFarMoreSlack)) {
        return null;
      }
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

  /** Returns the node's slack if the last {@link #selectPriority} found no supplier, or else 0. */
  int getOfferedMilliWorkers() {
    return offeredMilliWorkers;
  }

  void withdrawOffer() {
    offeredMilliWorkers = 0;
  }

  private boolean offersFarMoreSlack(PeerBuild peer) {
    return peer.isInPhase(Phase.WAITING)
        && peer.getStatus().offeredMilliWorkers() > STARVATION_RATIO * offeredMilliWorkers;
  }

  /**
   * Returns whether a peer's fold makes a local one of {@code foldedCount} records redundant. A
   * status is never ahead of its sender, so two replicas do not yield to each other.
   */
  boolean isPeerAhead(long foldedCount) {
    int nodeId = host.getNodeId();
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
          peer.isInPhase(Phase.FOLDING) ? job.isShipping() : peer.getStatus().baseOffset() > 0;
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
   * Starts to copy a peer's base, if one saves enough work.
   *
   * @param isFolding whether the copy would replace a running fold
   * @param appliedOffset the local index's offset; only a part of the local log is ever copied
   * @param totalCount the estimated number of the view's input records in the partition
   */
  void startCopyIfCheaper(
      ViewBuild.Progress local, boolean isFolding, long appliedOffset, long totalCount) {
    if (job.isPaused()
        || !job.hasSlack()
        || !BaseDirectory.hasSpaceForReplay(host.getRuntime().files())) {
      return;
    }
    double recordsPerOffset = (double) totalCount / Math.max(1, appliedOffset);
    long baseOffset = local.baseOffset();
    long localCount = Math.max((long) (baseOffset * recordsPerOffset), local.foldedCount());
    for (PeerBuild peer : peers.values()) {
      long offset = peer.getStatus().baseOffset();
      if (copy == null
          && offset <= appliedOffset
          && hasNewerBase(peer, baseOffset)
          && shouldCopy(peer, (long) (offset * recordsPerOffset) - localCount, isFolding)) {
        if (job.canStartCopy(peer.getPeerId())) {
          startCopy(peer);
        } else {
          wasCopyRefused = true;
        }
      }
    }
  }

  boolean takeCopyRefusal() {
    boolean wasRefused = wasCopyRefused;
    wasCopyRefused = false;
    return wasRefused;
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

  private boolean hasNewerBase(PeerBuild peer, long baseOffset) {
    return peer.hasBaseAfter(baseOffset, host.getNowNanos());
  }

  private boolean shouldCopy(PeerBuild peer, long gainedCount, boolean isFolding) {
    long minRecords = host.getLimits().getTuning().minCopiedRecords();
    long baseBytes = peer.getStatus().baseBytes();
    if (peer.isInPhase(Phase.BUILT)) {
      return !isFolding || BaseCosts.shouldTransferBase(gainedCount, baseBytes, minRecords);
    }
    return !isFolding
        && BaseCosts.shouldCopyAsStandby(gainedCount, baseBytes, minRecords, job.isCapped());
  }

  private void startCopy(PeerBuild peer) {
    long offset = peer.getStatus().baseOffset();
    BaseDirectory directory =
        BaseDirectory.forReplica(host.getRuntime().files(), log.getGroup().getGroupId())
            .withKeys(host.supplyStoredKeys(log.getGroup().getGroupId()));
    CopyBaseTask work =
        new CopyBaseTask(
            host.getRuntime().remoteFiles(),
            peer.getPeerId(),
            directory,
            job.getViewId(),
            offset,
            host.getRowStores().getMemory());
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
                work,
                base -> {
                  endCopy();
                  copyListener.onCopyEnded(base);
                },
                failure -> {
                  LOGGER.info(
                      "could not copy {} from node {}: {}",
                      directory.getFileName(job.getViewId(), offset),
                      peer.getPeerId(),
                      failure.toString());
                  peer.recordCopyFailure(offset, host.getNowNanos());
                  endCopy();
                  copyListener.onCopyEnded(null);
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

package io.freshpipe.core.controller;

import static io.freshpipe.core.consensus.transport.PeerIdentity.UNKNOWN_EPOCH;

import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.MetadataVersions;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a peer whose formats this node cannot read, or whose data has another partition count or
 * is from the other side of a restore. The latter's logs have other entries under the same terms
 * and indexes. Thread-safe.
 */
public final class PeerGate {
  private static final Logger LOG = LoggerFactory.getLogger(PeerGate.class);

  private final NodeInfo self;
  private final Map<Integer, String> refusalsByPeer = new ConcurrentSkipListMap<>();
  // A refused process can share its node id with an admitted one, whose frames clear the refusal.
  private final Map<Integer, String> loggedRefusals = new ConcurrentHashMap<>();
  private volatile int ownEpoch;
  private volatile @Nullable ClusterMetadata ownMetadata;

  /** {@code storedEpoch} is the restore epoch of the node's disk, or {@code UNKNOWN_EPOCH}. */
  public PeerGate(NodeInfo self, int storedEpoch) {
    this.self = self;
    ownEpoch = storedEpoch;
  }

  public void applyMetadata(ClusterMetadata metadata) {
    ownEpoch = MetadataVersions.getRestoreEpoch(metadata.version());
    ownMetadata = metadata;
  }

  public PeerIdentity createIdentity(long incarnation) {
    ClusterMetadata metadata = ownMetadata;
    return metadata == null
        ? new PeerIdentity(incarnation, ownEpoch, 0, 0, HistoryId.INITIAL)
        : new PeerIdentity(
            incarnation,
            ownEpoch,
            metadata.getSplit().initialCount(),
            metadata.version(),
            metadata.history().getCurrentId());
  }

  /** Returns why a connection is refused, or null. */
  public @Nullable String findRefusal(int peerId, PeerIdentity identity) {
    // A node without metadata has no history yet, and a restored one lacks the initial id.
    String refusal =
        identity.metadataVersion() == 0
            ? findEpochMismatch(peerId, identity.restoreEpoch())
            : findHistoryMismatch(
                peerId, identity.restoreEpoch(), identity.metadataVersion(), identity.historyId());
    if (refusal == null) {
      refusal = findPartitionMismatch(peerId, identity.partitionCount());
    }
    if (refusal != null) {
      recordRefusal(peerId, refusal);
    }
    return refusal;
  }

  /** Returns whether to accept a frame. */
  public boolean admitFrame(int peerId, MetadataStamp stamp) {
    String refusal = stamp.version() == 0 ? null : findFrameRefusal(peerId, stamp);
    if (refusal == null) {
      refusalsByPeer.remove(peerId);
    } else {
      recordRefusal(peerId, refusal);
    }
    return refusal == null;
  }

  /** Returns why some peer's latest frame or connection was refused, or null. */
  @Nullable String findAnyRefusal() {
    return refusalsByPeer.values().stream().findFirst().orElse(null);
  }

  /** Returns why a node that the cluster counts as down is refused, or null. */
  @Nullable String findDownNodeRefusal(ClusterMetadata metadata) {
    return metadata.nodes().stream()
        .filter(node -> node.state() == NodeState.DOWN)
        .map(node -> refusalsByPeer.get(node.id()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void recordRefusal(int peerId, String refusal) {
    refusalsByPeer.put(peerId, refusal);
    if (!refusal.equals(loggedRefusals.put(peerId, refusal))) {
      LOG.error("Refusing the frames of node {}: {}", peerId, refusal);
    }
  }

  private @Nullable String findFrameRefusal(int peerId, MetadataStamp stamp) {
    String mismatch =
        findHistoryMismatch(
            peerId,
            MetadataVersions.getRestoreEpoch(stamp.version()),
            stamp.version(),
            stamp.historyId());
    return mismatch != null
        ? mismatch
        : FeatureLevelNegotiation.findIncompatibility(self, stamp.featureLevel());
  }

  /**
   * An id that is newer than this node's metadata cannot be checked here. The peer then decides.
   */
  private @Nullable String findHistoryMismatch(
      int peerId, int peerEpoch, long peerVersion, HistoryId historyId) {
    String mismatch = findEpochMismatch(peerId, peerEpoch);
    ClusterMetadata metadata = ownMetadata;
    if (mismatch == null
        && metadata != null
        && !historyId.followsVersion(metadata.version())
        && !metadata.history().containsVersion(peerVersion, historyId)) {
      return "nodes %d and %d have different histories, since one of them missed a restore, or a disk is from before a recover. Each may have the only copy of acknowledged events, so delete neither data_dir; see 'Two histories' in the runbook"
          .formatted(peerId, self.id());
    }
    return mismatch;
  }

  private @Nullable String findEpochMismatch(int peerId, int peerEpoch) {
    int epoch = ownEpoch;
    if (epoch == UNKNOWN_EPOCH || peerEpoch == UNKNOWN_EPOCH || peerEpoch == epoch) {
      return null;
    }
    return "node %d was %s, but node %d was %s; restore both from the same backup with the same --time, or move the outdated node's data_dir aside and start it on an empty one"
        .formatted(peerId, describeRestore(peerEpoch), self.id(), describeRestore(epoch));
  }

  private @Nullable String findPartitionMismatch(int peerId, int peerCount) {
    ClusterMetadata metadata = ownMetadata;
    int count = metadata == null ? 0 : metadata.getSplit().initialCount();
    if (count == 0 || peerCount == 0 || peerCount == count) {
      return null;
    }
    return "node %d was formatted for %d partitions, but node %d for %d; empty the data_dir of the node that was formatted later"
        .formatted(peerId, peerCount, self.id(), count);
  }

  private static String describeRestore(int epoch) {
    return MetadataVersions.findRestoreTime(MetadataVersions.withRestoreEpoch(0, epoch))
        .map(time -> "restored at " + time)
        .orElse("never restored");
  }
}

package io.freshpipe.core.control;

import io.freshpipe.protocol.message.MetadataVersions;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the frames of a peer whose formats this node cannot read, or whose data is from the other
 * side of a restore. The latter's logs have other entries under the same terms and indexes.
 */
final class PeerGate {
  private static final Logger LOG = LoggerFactory.getLogger(PeerGate.class);

  private final NodeInfo self;
  private final Map<Integer, String> refusalsByPeer = new TreeMap<>();

  PeerGate(NodeInfo self) {
    this.self = self;
  }

  /** Returns whether to accept a frame. {@code peerVersion} is 0 if the peer has no metadata. */
  boolean admitFrame(int peerId, long peerVersion, int peerFeatureLevel, long ownVersion) {
    String refusal =
        peerVersion == 0 ? null : findRefusal(peerId, peerVersion, peerFeatureLevel, ownVersion);
    if (refusal == null) {
      refusalsByPeer.remove(peerId);
    } else if (!refusal.equals(refusalsByPeer.put(peerId, refusal))) {
      LOG.error("Refusing the frames of node {}: {}", peerId, refusal);
    }
    return refusal == null;
  }

  /** Returns why some peer's latest frame was refused, or null. */
  @Nullable String findAnyRefusal() {
    return refusalsByPeer.values().stream().findFirst().orElse(null);
  }

  private @Nullable String findRefusal(
      int peerId, long peerVersion, int peerFeatureLevel, long ownVersion) {
    if (ownVersion != 0
        && MetadataVersions.getRestoreEpoch(peerVersion)
            != MetadataVersions.getRestoreEpoch(ownVersion)) {
      return "node %d was %s, but node %d was %s; restore both from the same backup with the same --time, or empty the outdated node's data_dir"
          .formatted(peerId, describeRestore(peerVersion), self.id(), describeRestore(ownVersion));
    }
    return FeatureLevels.findIncompatibility(self, peerFeatureLevel);
  }

  private static String describeRestore(long version) {
    return MetadataVersions.findRestoreTime(version)
        .map(time -> "restored at " + time)
        .orElse("never restored");
  }
}

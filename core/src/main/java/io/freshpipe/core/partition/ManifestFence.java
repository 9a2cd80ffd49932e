package io.freshpipe.core.partition;

import io.freshpipe.core.objects.ObjectKey;
import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.protocol.message.ClusterHistory;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader from writing or deleting objects while its history includes a manifest that its
 * log does not continue. Such a log is from an old disk. The recorded loss invalidates the
 * manifest's history id, which protects its objects.
 */
final class ManifestFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestFence.class);

  private final RaftGroup group;
  private final PartitionHost host;
  private long listedTerm;
  private long listedNanos;
  private @Nullable ObjectKey conflict;
  private boolean isLossReported;

  ManifestFence(RaftGroup group, PartitionHost host) {
    this.group = group;
    this.host = host;
  }

  boolean needsListing() {
    return listedTerm != group.getTerm();
  }

  /** Takes the manifests that were listed before the leader of {@code term} stored one. */
  void recordListing(long term, Set<ObjectKey> manifests, ClusterHistory history) {
    if (term != group.getTerm() || !group.isLeader()) {
      return;
    }
    listedTerm = term;
    listedNanos = host.getNowNanos();
    isLossReported = false;
    ObjectKey newest = ObjectKey.findNewest(manifests, history);
    // An unlisted child has only copies, and may replace a discarded one.
    boolean isContinued =
        newest == null
            || group.getGroupId() >= host.getSplit().getPartitionCount()
            || (newest.term() < term && newest.sequence() < group.getTermStartIndex());
    conflict = isContinued ? null : newest;
  }

  /** Returns whether the leader may change the store. Otherwise, it reports the loss. */
  boolean tryPass(ClusterHistory history) {
    if (conflict == null || !history.isValid(conflict.owner())) {
      return true;
    }
    // Without a later proof, the manifest could be that of a newer leader.
    if (!isLossReported && group.getProofNanos() > listedNanos) {
      isLossReported = true;
      LOGGER.warn(
          "The log of partition {} is older than {} in the object store",
          group.getGroupId(),
          conflict.format());
      host.getLocalHistory().reportLoss(group.getGroupId());
    }
    return false;
  }
}

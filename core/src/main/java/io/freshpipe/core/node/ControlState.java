package io.freshpipe.core.node;

import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.restore.LocalHistory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the control plane publishes to the shards. It is immutable.
 *
 * @param earlierMetadata the recent versions before {@code metadata}
 * @param isSynchronized see {@link ControlPlane#isSynchronized}
 * @param addressProblem see {@link ControlPlane#findAddressProblem}
 * @param replayTotals see {@link ControlPlane#getReplayTotals}
 * @param confirmationRoundCount the rounds so far in which a view version may have become {@code
 *     READY}
 */
record ControlState(
    @Nullable ClusterMetadata metadata,
    List<ClusterMetadata> earlierMetadata,
    LocalHistory.State history,
    boolean isSynchronized,
    boolean hasLeaderContact,
    @Nullable String addressProblem,
    Map<Integer, Long> replayTotals,
    long confirmationRoundCount) {}

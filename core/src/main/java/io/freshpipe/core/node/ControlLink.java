package io.freshpipe.core.node;

import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's end of the {@link ControlService}, on the shard's loop.
 *
 * <p>The shard calls {@link #applyState} before each request, frame and duty cycle. So once the
 * control plane has acknowledged a version, no shard serves a new request without it, even one that
 * was stalled meanwhile.
 */
final class ControlLink {
  private final ControlService service;
  private final ShardContext context;
  private final Consumer<ClusterMetadata> onMetadataChanged;
  private @Nullable ControlState state;

  ControlLink(
      ControlService service, ShardContext context, Consumer<ClusterMetadata> onMetadataChanged) {
    this.service = service;
    this.context = context;
    this.onMetadataChanged = onMetadataChanged;
  }

  @SuppressWarnings("ReferenceEquality") // Only a changed state is published.
  void applyState() {
    ControlState published = service.getState();
    if (published == state) {
      return;
    }
    long roundCount = state == null ? 0 : state.confirmationRoundCount();
    state = published;
    context.getLocalHistory().applyState(published.history());
    ClusterMetadata metadata = published.metadata();
    if (metadata != null && metadata.version() > context.getMetadataVersion()) {
      onMetadataChanged.accept(metadata);
    }
    if (published.confirmationRoundCount() > roundCount) {
      context.recordConfirmationRound();
    }
  }

  void onTick() {
    LocalHistory.Report report = context.getLocalHistory().takeReport();
    if (report != null) {
      runOnControlLoop(() -> service.getLocalHistory().addReport(report));
    }
    if (context.getShardId().hasControlPlane()) {
      service.onTick();
    }
  }

  /** Passes a frame's stamp to the control plane, if it has anything that this node lacks. */
  void onPeerMetadata(FrameStamp frame, MetadataStamp stamp) {
    if (stamp.isHistoryOpen()) {
      context.getLocalHistory().recordOpenPeer(stamp.historyId());
    }
    if (context.getMetadata() == null
        || stamp.version() > context.getMetadataVersion()
        || (stamp.isHistoryOpen() && !getState().history().isOpen())) {
      runOnControlLoop(() -> service.onPeerMetadata(frame, stamp));
    }
  }

  void reportLoss(int partition) {
    runOnControlLoop(() -> service.getLocalHistory().reportLoss(partition));
  }

  boolean isSynchronized() {
    return getState().isSynchronized();
  }

  boolean hasLeaderContact() {
    return getState().hasLeaderContact();
  }

  @Nullable String findAddressProblem() {
    return getState().addressProblem();
  }

  Map<Integer, Long> getReplayTotals() {
    return getState().replayTotals();
  }

  /** Returns an earlier version, or null unless it is recent and has {@code historyId}. */
  @Nullable ClusterMetadata findEarlierMetadata(long version, @Nullable HistoryId historyId) {
    return getState().earlierMetadata().stream()
        .filter(
            base -> base.version() == version && base.history().getCurrentId().equals(historyId))
        .findFirst()
        .orElse(null);
  }

  private ControlState getState() {
    return Objects.requireNonNull(state);
  }

  private void runOnControlLoop(Runnable action) {
    if (context.getShardId().hasControlPlane()) {
      action.run();
    } else {
      service.getEventLoop().execute(action);
    }
  }
}

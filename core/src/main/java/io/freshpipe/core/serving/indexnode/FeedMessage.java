package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.serving.index.IndexBatch;
import java.util.List;

/** A message between an index node and a replica. Messages arrive in order, with losses. */
public sealed interface FeedMessage {
  /** A message from an index node to a replica. */
  sealed interface Upstream extends FeedMessage {}

  /** A message from a replica to an index node. */
  sealed interface Downstream extends FeedMessage {
    int partition();
  }

  /**
   * A committed log entry. Every replica has the same one at {@code mark.index()}, unless an
   * operator has accepted a loss of data, which a different {@code term} reveals.
   *
   * @param mark its proof instant is a reading of the index node's clock
   */
  record Position(IndexedWatermark mark, long term) {}

  /** A group whose rows are at {@code offset}, and have yet to reach the index. */
  record JoiningView(int viewId, long offset) {}

  /**
   * Asks for the batches after {@code position}, and replaces the sender's earlier subscription.
   *
   * @param laggingViews the attached views that are behind {@code position}
   */
  record Subscribe(
      int partition,
      long subscriptionId,
      Position position,
      List<Integer> attachedViewIds,
      List<JoiningView> laggingViews,
      List<JoiningView> joiningViews)
      implements Upstream {}

  /**
   * Sent at every tick. Its frame's clock reading is the claim that later batches prove.
   *
   * @param delayNanos the worst index watermark age among the copies that the receiver feeds, with
   *     the sender's queueing delay, capped at the budget
   * @param acknowledgments one for each subscription at the receiver; the others of the sending
   *     shard have ended
   */
  record Progress(long delayNanos, List<Acknowledgment> acknowledgments) implements Upstream {}

  /** The log index through which a copy has committed. */
  record Acknowledgment(int partition, long committedIndex) {}

  /** Asks for a quorum round now, because a {@code latest} read waits. */
  record ProofRequest(int partition) implements Upstream {}

  /** Asks for a {@link BaseStatus}. It is repeated until the version is on the live path. */
  record BaseRequest(int partition, int viewId, boolean hasLoadFailed, boolean isWaitingForSpace)
      implements Upstream {}

  /** Asks for an {@link ErasedRow}. */
  record ErasedRowRequest(int partition, long requestId, ErasedRowSource.Query query)
      implements Upstream {}

  /** The answer to an {@link ErasedRowRequest}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record ErasedRow(int partition, long requestId, byte[] state) implements Downstream {}

  /** The answer to a {@link BaseRequest}. */
  record BaseStatus(int partition, int viewId, BaseOffer offer) implements Downstream {}

  /** One element of a subscription. {@code sequence} counts from 1, so a loss shows as a gap. */
  record Delivery(int partition, long subscriptionId, long sequence, Payload payload)
      implements Downstream {}

  /** What a {@link Delivery} carries. */
  sealed interface Payload {}

  /**
   * The updates of all attached views up to {@code position}.
   *
   * @param logWatermark the feeder's log stage, on the index node's clock
   * @param minPartitionCount that of the log's last split, or 0
   * @param laggingViews the attached views whose updates end at an earlier offset
   */
  record Batch(
      Position position,
      Watermark logWatermark,
      int leaderId,
      int minPartitionCount,
      int recordCount,
      List<IndexBatch.ViewUpdates> views,
      List<JoiningView> laggingViews)
      implements Payload {}

  /**
   * A joining view's updates up to {@code offset}.
   *
   * @param isJoined whether that is the last batch's offset, and further batches include the view
   */
  record CatchUp(int viewId, long offset, int inputCount, boolean isJoined, UpdateBatch updates)
      implements Payload {}

  /** The feed cannot continue a view's rows, so it needs a newer base. */
  record ViewBehind(int viewId) implements Payload {}

  /** The log does not continue the copy, which must start over at {@code position}. */
  record Restart(Position position) implements Payload {}
}

package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.function.Consumer;

/**
 * Advances or reads a Kafka producer's sequence on the nodes of the partition that its id selects.
 * An advance ends when a majority has the position. A read waits for every node, or the timeout.
 */
public final class SequenceQuorum {
  private static final long READ_TIMEOUT_NANOS = 500 * Scheduler.MILLISECOND;
  private static final long ADVANCE_TIMEOUT_NANOS = 5 * Scheduler.SECOND;

  private final int nodeCount;
  private final boolean isRead;
  private final Consumer<Result> callback;
  private final Scheduler.Timer timeoutTimer;
  private int position = ProducerSequence.UNKNOWN_POSITION;
  private int responseCount;
  private int knownPositionCount;
  private boolean isComplete;

  /**
   * The latest position that a node reported.
   *
   * @param hasQuorum whether a majority reported one, so that no completed advance is later
   */
  public record Result(int position, boolean hasQuorum) {}

  private SequenceQuorum(
      Scheduler scheduler, int nodeCount, boolean isRead, Consumer<Result> callback) {
    this.nodeCount = nodeCount;
    this.isRead = isRead;
    this.callback = callback;
    timeoutTimer = scheduler.createTimeout(this::complete);
  }

  static void start(
      CoreContext context, ProducerSequence sequence, int position, Consumer<Result> callback) {
    int partition =
        Math.floorMod(sequence.producerId(), context.routing().getTable().replicas().size());
    List<Integer> nodeIds = context.routing().getReplicas(partition);
    SequenceQuorum quorum =
        new SequenceQuorum(
            context.scheduler(),
            nodeIds.size(),
            position == ProducerSequence.UNKNOWN_POSITION,
            callback);
    quorum.timeoutTimer.scheduleAfter(quorum.isRead ? READ_TIMEOUT_NANOS : ADVANCE_TIMEOUT_NANOS);
    for (int nodeId : nodeIds) {
      context
          .pool()
          .getEndpoint(nodeId)
          .send(id -> new Request.AdvanceSequence(id, sequence, position), quorum::onResponse);
    }
  }

  private void onResponse(Response response) {
    if (response instanceof Response.SequencePosition reported
        && reported.position() != ProducerSequence.UNKNOWN_POSITION) {
      knownPositionCount++;
      position = ProducerSequence.selectLaterPosition(position, reported.position());
    }
    if ((++responseCount == nodeCount || (!isRead && hasQuorum())) && !isComplete) {
      complete();
    }
  }

  private boolean hasQuorum() {
    return knownPositionCount > nodeCount / 2;
  }

  private void complete() {
    isComplete = true;
    timeoutTimer.cancel();
    callback.accept(new Result(position, hasQuorum()));
  }
}

package io.freshpipe.client.routing;

import io.freshpipe.client.FreshpipeException;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Fetches the pages of one partition's scan, and continues at another replica after a failure. */
public final class ScanCursor {
  /** How long all replicas may fail. Waiting for slack or for other scans does not count. */
  private static final long TIMEOUT_NANOS = 60_000 * Scheduler.MILLISECOND;

  private static final long MIN_DELAY_NANOS = 2 * Scheduler.MILLISECOND;
  private static final long MAX_DELAY_NANOS = 200 * Scheduler.MILLISECOND;
  private static final byte[] NO_BYTES = new byte[0];

  private final CoreContext context;
  private final RandomGenerator random;
  private final int partition;
  private final int partitionCount;
  private final byte[] query;
  private final HistoryId historyId;
  private final Scheduler.Timer pollTimer;
  // Scheduled while a page is awaited, and due only when the client closes.
  private final Scheduler.Timer closeTimer;
  private CompletableFuture<Response> result = new CompletableFuture<>();
  private byte[] position;
  private int replicaIndex;
  private int nodeId = NodeAddress.NO_NODE;
  private long scanId;
  private long startNanos;
  private long successNanos;

  ScanCursor(
      CoreContext context,
      RandomGenerator random,
      PartitionKeys keys,
      byte[] query,
      byte[] position) {
    this.context = context;
    this.random = random;
    partition = keys.partition();
    partitionCount = keys.partitionCount();
    this.query = query;
    this.position = position;
    historyId = context.routing().getTable().history().getCurrentId();
    pollTimer = context.scheduler().createTimer(this::sendPoll);
    closeTimer = context.scheduler().createTimeout(this::failAfterClose);
    replicaIndex = random.nextInt(context.routing().getReplicas(partition).size());
  }

  /**
   * Polls until {@code newResult} is cancelled, or has a {@link Response.ScanPage} or a {@link
   * Response.Failure}. It fails with {@link FreshpipeException} if the client closes.
   */
  public void fetchPage(CompletableFuture<Response> newResult) {
    result = newResult;
    startNanos = context.scheduler().getNow();
    successNanos = startNanos;
    if (context.scheduler().isClosed()) {
      failAfterClose();
    } else {
      closeTimer.scheduleAt(-Scheduler.DISTANT_PAST);
      sendPoll();
    }
  }

  private void failAfterClose() {
    result.completeExceptionally(new FreshpipeException("the client is closed"));
  }

  private void completePage(Response response) {
    closeTimer.cancel();
    result.complete(response);
  }

  private void sendPoll() {
    if (result.isDone()) {
      closeTimer.cancel();
      return;
    }
    boolean isOpen = nodeId != NodeAddress.NO_NODE;
    if (!isOpen) {
      List<Integer> nodeIds = context.routing().getReplicas(partition);
      replicaIndex = (replicaIndex + 1) % nodeIds.size();
      nodeId = nodeIds.get(replicaIndex);
      scanId = random.nextLong();
    }
    long version = context.routing().getTable().metadataVersion();
    context
        .pool()
        .getEndpoint(nodeId)
        .send(
            id ->
                new Request.Scan(
                    id,
                    partition,
                    partitionCount,
                    scanId,
                    version,
                    historyId,
                    isOpen ? NO_BYTES : query,
                    isOpen ? NO_BYTES : position),
            this::onResponse);
  }

  private void onResponse(Response response) {
    long nowNanos = context.scheduler().getNow();
    if (response instanceof Response.Failure failure) {
      context.routing().observeVersion(nodeId, failure.metadataVersion());
      ErrorCode code = failure.code();
      boolean isOpen = code == ErrorCode.THROTTLED || code == ErrorCode.BEHIND;
      boolean isHealthy = code == ErrorCode.THROTTLED || code == ErrorCode.OVERLOADED;
      nodeId = isOpen ? nodeId : NodeAddress.NO_NODE;
      successNanos = isHealthy ? nowNanos : successNanos;
      if (code == ErrorCode.INVALID_REQUEST
          || code == ErrorCode.FORBIDDEN
          || nowNanos - successNanos > TIMEOUT_NANOS) {
        completePage(failure);
        return;
      }
    } else {
      position = ((Response.ScanPage) response).position();
      completePage(response);
      return;
    }
    pollTimer.scheduleAfter(
        Math.min(MAX_DELAY_NANOS, MIN_DELAY_NANOS + (nowNanos - startNanos) / 4));
  }
}

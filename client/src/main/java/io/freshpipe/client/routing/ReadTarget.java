package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.ReadEvent.Position;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.ViewFingerprint;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link PendingRead} asks for. It creates the requests, and verifies their answers. */
final class ReadTarget {
  private static final int MAX_SESSION_WAIT_MILLIS = 50;
  private static final int MAX_LATEST_WAIT_MILLIS = 500;

  // How a restored node, whose metadata version may be lower than the client's, can refuse a read.
  private static final Set<ErrorCode> REFRESH_ERROR_CODES =
      Set.of(ErrorCode.BEHIND, ErrorCode.NOT_REPLICA, ErrorCode.UNKNOWN_VIEW);

  private final CoreContext context;
  private final ReplicaSelector selector;
  private final KeyRead read;
  private final ReadOptions options;
  private final int entityId;
  private final byte[] key;
  private final int rank;
  private final ReadFailures failures = new ReadFailures();
  private BoundArguments arguments;
  private int partitionCount;
  private int partition;
  private DecisionWrite.@Nullable EventRecord eventRecord;

  ReadTarget(
      CoreContext context,
      ReplicaSelector selector,
      KeyRead read,
      ReadOptions options,
      int entityId,
      String storedKey,
      BoundArguments arguments,
      int rank) {
    this.context = context;
    this.selector = selector;
    this.read = read;
    this.options = options;
    this.entityId = entityId;
    this.arguments = arguments;
    this.rank = rank;
    key = storedKey.getBytes(StandardCharsets.UTF_8);
    tryFollowSplit();
  }

  int getEntityId() {
    return entityId;
  }

  int getPartition() {
    return partition;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  BoundArguments getArguments() {
    return arguments;
  }

  ReadFailures getFailures() {
    return failures;
  }

  void setEventRecord(DecisionWrite.EventRecord record) {
    eventRecord = record;
  }

  int computePartition(int count) {
    return count == partitionCount ? partition : Partitioner.computePartition(entityId, key, count);
  }

  /** Takes the routing table's partition count, and returns whether that has changed. */
  boolean tryFollowSplit() {
    int tableCount = context.routing().getPartitionCount();
    if (tableCount == partitionCount) {
      return false;
    }
    partition = computePartition(tableCount);
    partitionCount = tableCount;
    return true;
  }

  Request.Read createRequest(
      long requestId,
      ReadArguments values,
      Position position,
      long minOffset,
      long deadline,
      boolean readsLatest,
      boolean isFallback) {
    long remainingNanos = Math.max(0, deadline - context.scheduler().getNow());
    long maxWaitMillis = readsLatest ? MAX_LATEST_WAIT_MILLIS : MAX_SESSION_WAIT_MILLIS;
    int waitMillis =
        (int)
            (Math.min(
                    remainingNanos,
                    isFallback ? PendingRead.BUDGET_NANOS : maxWaitMillis * MILLISECOND)
                / MILLISECOND);
    return new Request.Read(
        requestId,
        partition,
        read.view(),
        read.version(),
        key,
        minOffset,
        readsLatest || isFallback,
        waitMillis,
        values,
        eventRecord == null ? null : new ReadEvent(eventRecord.getBytes(), position),
        rank,
        (int) Math.min(Integer.MAX_VALUE, remainingNanos / MILLISECOND + 1));
  }

  /** Returns null if the response is not an answer to this read in the client's catalog. */
  @Nullable Answer verifyAnswer(
      int nodeId,
      BoundArguments sentArguments,
      Response.Context response,
      ReadAttempt attempt,
      long now) {
    if (!response.historyId().equals(context.routing().getTable().history().getCurrentId())) {
      context.routing().requestRefresh(nodeId);
      failures.recordError(nodeId, "its history id differs from the client's");
      selector.recordFailure(nodeId, partition, now);
      return null;
    }
    long sentAt = attempt.getSentAt();
    long nodeBound =
        response.boundNanos() < 0
            ? Answer.MAX_BOUND_NANOS
            : Math.min(response.boundNanos(), Answer.MAX_BOUND_NANOS);
    long summedBound = nodeBound + attempt.getPeerElapsedNanos();
    ViewEntry view = context.routing().getViews().findView(response.viewId());
    if (view == null
        || view.definition().entityId() != entityId
        || !view.definition().name().equals(read.view())) {
      failures.recordError(
          nodeId, "view id " + response.viewId() + " does not match the client's catalog");
      return null;
    }
    if (!matchesFingerprint(response, view)) {
      failures.recordError(
          nodeId,
          "its view definition or partition count differs from the client's;"
              + " create a new client after a cluster is rebuilt");
      return null;
    }
    if (!sentArguments.matchesView(view.definition())) {
      bindArgumentsAgain(nodeId, view.definition());
      return null;
    }
    if (eventRecord != null
        && eventRecord.mayLackFields(view.definition(), response.metadataVersion(), sentAt)) {
      failures.recordError(nodeId, "its catalog is newer than the one that encoded the event");
      return null;
    }
    return new Answer(nodeId, view.definition(), response, summedBound, sentAt, now);
  }

  /** Records what a node's refusal shows, and returns the code as which it counts. */
  ErrorCode classifyFailure(int nodeId, Response.Failure failure) {
    context.routing().observeVersion(nodeId, failure.metadataVersion());
    if (REFRESH_ERROR_CODES.contains(failure.code())) {
      context.routing().requestRefresh(nodeId);
    }
    // A node whose metadata is older than the client's cannot show that a view is unknown.
    boolean isOutdated =
        failure.code() == ErrorCode.UNKNOWN_VIEW
            && failure.metadataVersion() < context.routing().getTable().metadataVersion();
    if (failure.code() == ErrorCode.NULL_GROUP) {
      failures.recordNullGroup(failure);
    }
    return isOutdated ? ErrorCode.UNAVAILABLE : failure.code();
  }

  /** Prepares the next attempts for a version that was promoted with other request fields. */
  private void bindArgumentsAgain(int nodeId, ViewDefinition view) {
    try {
      BoundArguments bound = new BoundArguments(view, read, options);
      arguments = eventRecord == null ? bound : eventRecord.addUnstoredFields(bound, view);
      failures.recordError(nodeId, "its version " + view.version() + " has other request fields");
    } catch (IllegalArgumentException e) {
      failures.recordError(nodeId, String.valueOf(e.getMessage()));
      failures.recordCode(ErrorCode.INVALID_REQUEST);
    }
  }

  private boolean matchesFingerprint(Response.Context response, ViewEntry view) {
    return response.viewFingerprint() == ViewFingerprint.NONE
        || response.viewFingerprint()
            == context.routing().getFingerprint(view.definition(), partitionCount);
  }
}

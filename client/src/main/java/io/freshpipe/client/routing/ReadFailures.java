package io.freshpipe.client.routing;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Why the nodes have given one {@link PendingRead} no usable answer. */
final class ReadFailures {
  // Most reads have none.
  private Map<Integer, String> errorsByNode = Map.of();
  private ReadCause cause = ReadCause.UNAVAILABLE;
  private boolean isRowTooLarge;
  private boolean hasNullGroup;
  private @Nullable String groupError;

  /** The message of a null group is empty, unless one of its parts failed. */
  static boolean hasGroupError(Response.Failure failure) {
    return failure.code() == ErrorCode.NULL_GROUP && !failure.message().isEmpty();
  }

  ReadCause getCause() {
    return cause;
  }

  boolean isRowTooLarge() {
    return isRowTooLarge;
  }

  boolean hasNullGroup() {
    return hasNullGroup;
  }

  void recordError(int nodeId, String error) {
    errorsByNode = errorsByNode.isEmpty() ? new HashMap<>() : errorsByNode;
    errorsByNode.put(nodeId, error);
  }

  void recordNullGroup(Response.Failure failure) {
    hasNullGroup = true;
    groupError = hasGroupError(failure) ? failure.message() : null;
  }

  /** Records a node's refusal, and returns whether it shows that the replica is unhealthy. */
  boolean recordCode(ErrorCode code) {
    switch (code) {
      case FORBIDDEN -> cause = ReadCause.FORBIDDEN;
      case INVALID_REQUEST -> cause = ReadCause.INVALID_REQUEST;
      case UNKNOWN_VIEW -> cause = ReadCause.UNKNOWN_VIEW;
      case VIEW_NOT_READY -> cause = ReadCause.VIEW_NOT_READY;
      case ROW_TOO_LARGE -> isRowTooLarge = true;
      case THROTTLED, NULL_GROUP, BEHIND -> {
        // A throttling node answers the reads of lower ranks, and their delay shows its load. An
        // offset may come from a forged token, and other sessions share the ranking.
      }
      default -> {
        return true;
      }
    }
    return false;
  }

  ReadResult createSkippedResult(KeyRead read) {
    return ReadResults.createSkippedResult(read, groupError);
  }

  /** {@code requirement} describes what an unavailable partition did not meet. */
  ReadResult createRefusal(
      KeyRead read, int partition, List<Integer> replicaIds, String requirement) {
    StringBuilder error =
        new StringBuilder(
            "no replica of partition " + partition + " served view '" + read.view() + "'");
    if (cause == ReadCause.UNAVAILABLE) {
      error.append(' ').append(requirement);
    }
    for (int nodeId : replicaIds) {
      error
          .append("; node ")
          .append(nodeId)
          .append(": ")
          .append(errorsByNode.getOrDefault(nodeId, "no response"));
    }
    return ReadResults.createRefusal(read, partition, cause, error.toString());
  }
}

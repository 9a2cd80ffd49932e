package io.freshpipe.protocol.message;

import io.freshpipe.protocol.CodedEnum;
import org.jspecify.annotations.Nullable;

/**
 * Why a node did not serve a request. Every client knows the codes up to 9. A higher code names one
 * of those as its {@code generalError}.
 */
public enum ErrorCode implements CodedEnum {
  /** Resend to the leader. The write may still commit. */
  NOT_LEADER(0),
  /** The node has no replica of the partition. Refresh the routing table. */
  NOT_REPLICA(1),
  /** The replica is starting, or lacks metadata, history or the view. Try again or elsewhere. */
  UNAVAILABLE(2),
  /** The replica did not reach the read's offset or proof instant in time. */
  BEHIND(3),
  /** A bounded queue or the disk is full. Nothing was appended; resend after a delay. */
  OVERLOADED(4),
  /**
   * Backfill, many late events or a read past capacity must wait. Nothing was appended; resend
   * after a pause.
   */
  THROTTLED(5),
  /** The node's catalog has no such view or version. */
  UNKNOWN_VIEW(6),
  /** The view version is not {@code READY}. */
  VIEW_NOT_READY(7),
  /** The request is malformed, and nothing was appended. Do not resend it. */
  INVALID_REQUEST(8),
  /** The connection's token lacks the role that the request needs. */
  FORBIDDEN(9),
  /** The replica does not lead, and appended nothing. Resend to the leader. */
  REDIRECTED(30, NOT_LEADER),
  /** The key's row has exceeded the size limit, and lacks events. Other keys are not affected. */
  ROW_TOO_LARGE(20, BEHIND),
  /** The replica cannot answer at the position before the read's event. */
  POSITION_UNAVAILABLE(21, UNAVAILABLE),
  /**
   * The read's event has no group. The message is empty if a part is null, and otherwise names the
   * error.
   */
  NULL_GROUP(22, INVALID_REQUEST),
  /** The request's {@link HistoryId} is not the node's. It had no effect; refresh the table. */
  OTHER_HISTORY(40, UNAVAILABLE),
  /**
   * A newer catalog may have a field for a property that the write dropped, or lacks one of its
   * streams. Nothing was appended; refresh the routing table, and encode the events again.
   */
  STALE_CATALOG(10, UNAVAILABLE);

  private final int code;
  private final @Nullable ErrorCode generalError;

  ErrorCode(int code) {
    this(code, null);
  }

  ErrorCode(int code, @Nullable ErrorCode generalError) {
    this.code = code;
    this.generalError = generalError;
  }

  /** Returns the error that a client sees if it does not know this one. */
  ErrorCode getGeneralError() {
    return generalError == null ? this : generalError;
  }

  @Override
  public int getCode() {
    return code;
  }
}

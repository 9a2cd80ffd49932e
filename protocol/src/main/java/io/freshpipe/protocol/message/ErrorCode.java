package io.freshpipe.protocol.message;

/** Why a node did not serve a request. */
public enum ErrorCode {
  /** Resend to the leader. The write may still commit. */
  NOT_LEADER,
  /** The node has no replica of the partition. Refresh the routing table. */
  NOT_REPLICA,
  /** The replica is starting, or lacks metadata, history or the view. Try again or elsewhere. */
  UNAVAILABLE,
  /** The replica did not reach the read's offset or proof instant in time. */
  BEHIND,
  /** A bounded queue or the disk is full. Nothing was appended; resend after a delay. */
  OVERLOADED,
  /** A backfill write was not admitted. Nothing was appended; resend without a deadline. */
  THROTTLED,
  /** The node's catalog has no such view or version. */
  UNKNOWN_VIEW,
  /** The view version is not {@code READY}. */
  VIEW_NOT_READY,
  /** The request is malformed, and nothing was appended. Do not resend it. */
  INVALID_REQUEST,
  /** The connection's token lacks the role that the request needs. */
  FORBIDDEN
}

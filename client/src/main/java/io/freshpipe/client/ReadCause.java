package io.freshpipe.client;

/** Why a result is not {@code FRESH}. */
public enum ReadCause {
  /** The lowest bound of any replica is above the maximum staleness. */
  BOUND_EXCEEDED,
  /** No replica gave a usable answer before the timeout. */
  UNAVAILABLE,
  /** The catalog has no such view or version. */
  UNKNOWN_VIEW,
  /** The view version is not {@code READY}. */
  VIEW_NOT_READY,
  /** A node refused the request as malformed. */
  INVALID_REQUEST,
  /** The client's token does not permit reads. */
  FORBIDDEN,
  /**
   * The cluster was restored from a backup, or a partition was recovered, so events that the
   * session observed may be lost. This occurs once; the session then continues on the restored
   * data.
   */
  CLUSTER_RESTORED
}

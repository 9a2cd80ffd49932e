package io.freshpipe.core.base.runtime;

/** The kind of a background task. Up to {@link #REPLAY}, priorities are in descending order. */
public enum WorkClass {
  /** A live request waits for it, such as a duplicate lookup. Needs no permit. */
  LIVE,
  /** A read waits for it: loading a row that is not in memory. Needs no permit. */
  ROW_LOAD,
  /** A replica needs it before it can serve, such as loading a base. Needs no permit. */
  RECOVERY,
  /** Sealing, merging of rows, and other work that frees memory. Needs no permit. */
  SEALING,
  /** Copying history that no read waits for from a peer. It has a guaranteed minimum byte rate. */
  REPAIR,
  /** Merging, retention and scrubbing of history. It has a guaranteed minimum share. */
  MAINTENANCE,
  /** Copying a replay's base from a peer. Its slices block, so it has its own workers. */
  REPLAY_COPY,
  /** Replay and backfill, which run only on slack. */
  REPLAY,
  /**
   * A request to the object store for which a write, a replica or a backup waits. Needs no permit.
   */
  STORE_REQUEST,
  /** Uploads, evictions and the collection of objects. It has a guaranteed minimum byte rate. */
  STORE_TRANSFER
}

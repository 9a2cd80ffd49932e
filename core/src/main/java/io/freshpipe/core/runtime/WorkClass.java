package io.freshpipe.core.runtime;

/** The priority of a background task, from highest to lowest. */
public enum WorkClass {
  /** A live request waits for it, such as a duplicate lookup. Needs no permit. */
  LIVE,
  /** A replica needs it before it can serve, such as loading a checkpoint. Needs no permit. */
  RECOVERY,
  /** Sealing and other work whose delay would block live writes. Needs no permit. */
  SEALING,
  /** Copying history that no read waits for from a peer. It has a guaranteed minimum byte rate. */
  REPAIR,
  /** Merging, retention, scrubbing and checkpoints. It has a guaranteed minimum share. */
  MAINTENANCE,
  /** Copying a replay's checkpoint from a peer. Its slices block, so it has its own workers. */
  REPLAY_COPY,
  /** Replay and backfill, which run only on slack. */
  REPLAY
}

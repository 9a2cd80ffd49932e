package io.freshpipe.core.transport;

/** The kinds of message in a peer frame. The ordinal is the wire code. */
public enum PeerChannel {
  /** A group id and a {@code RaftMessage}. */
  REPLICATION,
  /** A length and a control plane message. */
  CONTROL,
  /** A declared source's claim. */
  SOURCE,
  /** A {@code FeedMessage}, between a replica and an index node. */
  FEED,
  /** A {@code BuildStatus}, between the replicas of a partition. */
  BUILD
}

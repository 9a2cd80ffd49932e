package io.freshpipe.core.consensus.transport;

import io.freshpipe.protocol.CodedEnum;

/** The kinds of message in a peer frame. */
public enum PeerChannel implements CodedEnum {
  /** A group id and a {@code RaftMessage}. */
  REPLICATION(0),
  /** A length and a control plane message. */
  CONTROL(1),
  /** A declared source's claim. */
  SOURCE(2),
  /** A {@code FeedMessage}, between a replica and an index node. */
  FEED(3),
  /** A {@code BuildStatus}, between the replicas of a partition. */
  BUILD(4),
  /** A {@code Heartbeat} for all Raft groups. */
  HEARTBEAT(5),
  /** A poll's number, and the partitions whose commit indexes the sender needs. */
  COMMIT_POLL(6),
  /** A poll's number, and a {@code CommitReport} for each partition that can give one. */
  COMMIT_REPORTS(7),
  /** The sender's trusted cluster time, as offsets from its monotonic clock. */
  CLUSTER_TIME(8),

  /** No body. A decision waits for the commit of an entry in this frame. */
  URGENT_FLUSH(15);

  private final int code;

  PeerChannel(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}

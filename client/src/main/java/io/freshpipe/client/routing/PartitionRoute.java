package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.NodeAddress;

/** What the concurrent writers of a partition have last learned. */
final class PartitionRoute {
  final int partition;
  int leaderId;
  // The follower through which the last batch was acknowledged.
  int forwarderId = NodeAddress.NO_NODE;
  long acknowledgedAt = Scheduler.DISTANT_PAST;

  PartitionRoute(int partition, int leaderId) {
    this.partition = partition;
    this.leaderId = leaderId;
  }
}

package io.freshpipe.core.serving;

import io.freshpipe.core.index.UpdateBatchPool;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.peer.PeerChannel;
import io.freshpipe.core.peer.PeerNetwork;

/** What a node provides to either end of the hop from replicas to index nodes. */
public interface ServingHost extends PartitionHost {
  PeerNetwork getNetwork();

  UpdateBatchPool getUpdatePool();

  default void sendFeedMessage(int peerId, FeedMessage message) {
    FeedMessageCodec.writeMessage(message, getNetwork().beginMessage(peerId, PeerChannel.FEED));
  }
}

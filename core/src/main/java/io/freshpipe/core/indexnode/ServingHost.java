package io.freshpipe.core.indexnode;

import io.freshpipe.core.processor.ProjectionWorkers;
import io.freshpipe.core.runtime.ShardId;
import io.freshpipe.core.serving.UpdateBatchPool;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.core.transport.PeerNetwork;
import io.freshpipe.core.view.ViewHost;

/** What a shard provides to either end of the hop from replicas to index nodes. */
public interface ServingHost extends ViewHost {
  ShardId getShardId();

  PeerNetwork getNetwork();

  UpdateBatchPool getUpdatePool();

  ProjectionWorkers getProjectionWorkers();

  default void sendFeedMessage(int peerId, FeedMessage message) {
    FeedMessageCodec.writeMessage(message, getNetwork().beginMessage(peerId, PeerChannel.FEED));
  }
}

package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.serving.index.UpdateBatchPool;
import io.freshpipe.core.serving.processor.ProjectionWorkers;
import io.freshpipe.core.serving.view.ViewHost;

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

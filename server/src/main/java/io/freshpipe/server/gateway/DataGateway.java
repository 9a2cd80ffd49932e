package io.freshpipe.server.gateway;

import io.freshpipe.client.Session;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the routes of reads and writes need from their process, which is a node or a sidecar. Every
 * method is thread-safe and does not block.
 */
public interface DataGateway {
  /** Returns whether the process knows of a drop that its client's catalog may lack. */
  boolean isStreamDropped(int streamId);

  /** Returns the one session of a sidecar's callers. A node's callers are unrelated. */
  default @Nullable Session findSharedSession() {
    return null;
  }

  /** Returns the highest watermark that a declared source has reported, if the node knows one. */
  CompletableFuture<Optional<PartitionedWatermark<Long>>> findSourceWatermark(
      int streamId, String source);

  /** Shows a producer in the status and the metrics for a few seconds. */
  void recordBlockedProducer(BlockedProducer producer);

  /** Removes a blocked producer from the status. */
  void recordResumedProducer(BlockedProducer.Protocol protocol, String name, String stream);

  /** Counts the results of a request for the status. */
  void recordReads(ReadCounts counts);
}

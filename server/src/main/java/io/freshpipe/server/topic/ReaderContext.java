package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.message.SourcePart;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * What one reader works with.
 *
 * @param part its Kafka partitions are those whose remainder by the part count is the part's index
 * @param gapCursor reads the records that stalled partitions have dropped
 * @param thread runs a task on the reader's thread, and then a step of the reader
 * @param bufferBytes the heap for records that are not yet acknowledged
 */
record ReaderContext(
    TopicKey key,
    StreamTopic.Start start,
    SourcePart part,
    ReaderHost host,
    TopicCursor cursor,
    TopicCursor gapCursor,
    Executor thread,
    LongSupplier bufferBytes) {
  /** Returns the command's result, or fails if it has timed out. */
  CompletableFuture<Optional<TopicState>> submitCommand(TopicCommand command) {
    return host.submitCommand(command)
        .thenApplyAsync(
            result -> {
              if (!result.isCommitted()) {
                throw new IllegalStateException(
                    "the positions are unavailable, since no leader of the metadata group answers");
              }
              return Optional.ofNullable(result.state());
            },
            thread);
  }
}

package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.RestoredTopicHold;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.metadata.topic.TopicState.LoadRange;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamTopic;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads a topic's stored state, and creates it if the topic is new to the stream. */
final class ReaderStartup {
  private ReaderStartup() {}

  /** Kafka is asked after the store, so an outdated topic id never replaces a newer one. */
  static CompletableFuture<TopicState> loadState(
      ReaderContext context, EndOffsetProber prober, long nowNanos) {
    return context
        .submitCommand(new TopicCommand.Load(context.key()))
        .thenComposeAsync(
            stored ->
                prober
                    .fetchEndOffsets(nowNanos)
                    .thenComposeAsync(
                        ends -> selectState(context, prober, stored.orElse(null), ends),
                        context.thread()),
            context.thread())
        .thenComposeAsync(state -> checkHold(context).thenApply(_ -> state), context.thread());
  }

  /**
   * Fails while a restored stream would lose values or events of the topic's unread records. The
   * start is stored by then, so {@code start: latest} skips no record during the hold.
   */
  private static CompletableFuture<?> checkHold(ReaderContext context) {
    PostBackupChanges changes = context.host().findPostBackupChanges();
    if (changes == null) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .host()
        .fetchBarrier()
        .thenAcceptAsync(
            barrier -> {
              String waitReason =
                  RestoredTopicHold.findWaitReason(
                      changes, context.host().getCurrentStream(), barrier.clusterMillis());
              if (waitReason != null) {
                throw new IllegalStateException(waitReason);
              }
            },
            context.thread());
  }

  private static CompletableFuture<TopicState> selectState(
      ReaderContext context,
      EndOffsetProber prober,
      @Nullable TopicState stored,
      EndOffsetProber.EndOffsets ends) {
    if (stored != null && (stored.topicId().equals(ends.topicId()) || ends.topicId().isEmpty())) {
      return CompletableFuture.completedFuture(stored);
    }
    return prober
        .fetchRanges()
        .thenComposeAsync(ranges -> startTopic(context, stored, ends, ranges), context.thread());
  }

  private static CompletableFuture<TopicState> startTopic(
      ReaderContext context,
      @Nullable TopicState stored,
      EndOffsetProber.EndOffsets ends,
      Map<Integer, LoadRange> ranges) {
    if (stored != null && !stored.hasUnknownStart()) {
      // All records of a topic that was created after the start belong to the stream.
      ranges.replaceAll((_, range) -> new LoadRange(0, range.end()));
    } else if (context.start() == StreamTopic.Start.LATEST) {
      ranges.replaceAll((_, range) -> new LoadRange(range.end(), range.end()));
    }
    // Without an epoch, no consumer would notice a truncation below the start.
    Map<Integer, TopicPosition> positions = new HashMap<>();
    ranges.forEach(
        (partition, range) -> {
          if (range.start() > 0) {
            positions.put(
                partition,
                new TopicPosition(
                    range.start(),
                    ends.leaderEpochs().getOrDefault(partition, TopicPosition.NO_EPOCH),
                    0,
                    0));
          }
        });
    // A restore cannot know which start a repeated apply has.
    boolean isComplete =
        stored != null && stored.hasUnknownStart() && context.start() == StreamTopic.Start.EARLIEST;
    String loss = null;
    if (stored != null && !isComplete) {
      loss = stored.topicId().isEmpty() ? stored.loss() : stored.describeReplacementLoss();
    }
    TopicState state = new TopicState(context.key(), ends.topicId(), ranges, positions, loss);
    if (stored != null) {
      return submitStart(
          context, state.withLoadStartTime(stored.loadStartTime()), stored.topicId());
    } else if (!context.host().hasOpenLoad()) {
      return submitStart(context, state, null);
    }
    // No reader writes before a state is stored, so the barrier precedes the whole load.
    return context
        .host()
        .fetchBarrier()
        .thenComposeAsync(
            barrier -> submitStart(context, state.withLoadStartTime(barrier.clusterMillis()), null),
            context.thread());
  }

  private static CompletableFuture<TopicState> submitStart(
      ReaderContext context, TopicState newState, @Nullable String replacedTopicId) {
    return context
        .submitCommand(new TopicCommand.Start(newState, replacedTopicId))
        .thenApply(
            state ->
                state.orElseThrow(
                    () -> new IllegalStateException("the stream now reads another topic")));
  }
}

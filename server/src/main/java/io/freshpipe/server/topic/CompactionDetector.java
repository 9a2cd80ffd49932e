package io.freshpipe.server.topic;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Separates compacted records from transactions' markers and aborted records. Kafka's consumer
 * skips the offsets of both, but only the latter are still in the broker's batches.
 */
final class CompactionDetector implements AutoCloseable {
  /** The offsets from {@code start} to before {@code end}, which precede one polled entry. */
  record SkippedRange(int entryIndex, int partition, long start, long end) {}

  private final KafkaBrokers brokers;
  private Brokers.@Nullable View cachedView;

  CompactionDetector(KafkaBrokers brokers) {
    this.brokers = brokers;
  }

  /** Returns the {@code entryIndex} of each range of which Kafka lacks an offset, blocking. */
  List<Integer> findCompactedRanges(List<SkippedRange> ranges) {
    if (cachedView != null) {
      try {
        return inspectRanges(ranges, cachedView);
      } catch (CompletionException | KafkaException _) {
        // A leader may have changed.
      }
    }
    cachedView = brokers.awaitResult(brokers.fetchBootstrapView());
    return inspectRanges(ranges, cachedView);
  }

  @Override
  public void close() {
    brokers.close();
  }

  private List<Integer> inspectRanges(List<SkippedRange> ranges, Brokers.View view) {
    Map<Integer, Deque<SkippedRange>> pendingRanges = new HashMap<>();
    for (SkippedRange range : ranges) {
      pendingRanges.computeIfAbsent(range.partition(), _ -> new ArrayDeque<>()).add(range);
    }
    List<Integer> compactedIndexes = new ArrayList<>();
    while (!pendingRanges.isEmpty()) {
      List<KafkaBrokers.StoredBatch> batches = fetchBatches(pendingRanges, view);
      if (batches.isEmpty()) {
        throw new KafkaException(
            "no leader returns the skipped offsets of Kafka partitions " + pendingRanges.keySet());
      }
      for (KafkaBrokers.StoredBatch batch : batches) {
        Deque<SkippedRange> queue = Objects.requireNonNull(pendingRanges.get(batch.partition()));
        while (!queue.isEmpty() && queue.getFirst().start() < batch.end()) {
          SkippedRange range = queue.removeFirst();
          if (range.start() < batch.start() || !batch.isComplete()) {
            compactedIndexes.add(range.entryIndex());
          } else if (range.end() > batch.end()) {
            queue.addFirst(
                new SkippedRange(range.entryIndex(), range.partition(), batch.end(), range.end()));
          }
        }
      }
      pendingRanges.values().removeIf(Deque::isEmpty);
    }
    return compactedIndexes;
  }

  private List<KafkaBrokers.StoredBatch> fetchBatches(
      Map<Integer, Deque<SkippedRange>> pendingRanges, Brokers.View view) {
    List<CompletableFuture<List<KafkaBrokers.StoredBatch>>> responses = new ArrayList<>();
    for (Node broker : view.brokers()) {
      Map<Integer, Long> offsets = new HashMap<>();
      pendingRanges.forEach(
          (partition, queue) -> {
            Brokers.Leader leader = view.leaders().get(partition);
            if (leader != null && leader.brokerId() == broker.id()) {
              offsets.put(partition, queue.getFirst().start());
            }
          });
      if (!offsets.isEmpty()) {
        responses.add(brokers.fetchBatches(broker, view.topicId(), offsets));
      }
    }
    return responses.stream().flatMap(response -> brokers.awaitResult(response).stream()).toList();
  }
}

package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicState.LoadRange;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.server.topic.Brokers.Leader;
import io.freshpipe.server.topic.Brokers.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/**
 * Finds offsets that are above every record that Kafka had committed before the call.
 *
 * <p>A leader's end offset alone proves nothing: the leader may be deposed without knowing it, and
 * the topic may have a new partition. But a broker knows its own leaderships before it acknowledges
 * a record. So the offsets count only if every broker that any broker considers to be up answers,
 * and none knows a newer leader or partition. A fenced broker's view never changes, so the brokers
 * of a view that a leader epoch shows to be older than another are ignored.
 */
final class EndOffsetProber {
  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Comparator<Leader> LEADER_ORDER =
      Comparator.comparingInt(Leader::epoch).thenComparingInt(Leader::brokerId);

  private final Brokers brokers;
  private final SourcePart part;
  private final Map<Integer, Node> knownBrokers = new TreeMap<>();
  private final Map<Integer, Leader> leaders = new TreeMap<>();
  private final Map<Integer, Long> truncatedEnds = new TreeMap<>();
  private EndOffsets lastEnds = new EndOffsets("", 0, Map.of(), Map.of());
  private String topicId = "";
  private CompletableFuture<View> discovery = new CompletableFuture<>();
  private long discoveryNanos;

  /**
   * The end offsets of the part's partitions.
   *
   * @param topicId empty if the topic does not exist
   * @param partitionCount that of the whole topic
   * @param leaderEpochs those of all partitions
   */
  record EndOffsets(
      String topicId,
      int partitionCount,
      Map<Integer, Long> offsets,
      Map<Integer, Integer> leaderEpochs) {}

  EndOffsetProber(Brokers brokers, SourcePart part) {
    this.brokers = brokers;
    this.part = part;
  }

  /** Fails with a {@link KafkaException} that names the cause. Calls must not overlap. */
  CompletableFuture<EndOffsets> fetchEndOffsets(long nowNanos) {
    if (knownBrokers.isEmpty()) {
      discoveryNanos = nowNanos;
      return brokers
          .fetchBootstrapView()
          .thenCompose(
              view -> {
                adoptViews(List.of(view));
                return runRound();
              });
    }
    if (nowNanos - discoveryNanos > DISCOVERY_INTERVAL_NANOS) {
      // The known brokers may all be cut off from those that have started since.
      if (discovery.state() == Future.State.SUCCESS
          && !discovery.resultNow().isOlderThan(getView())) {
        discovery
            .resultNow()
            .brokers()
            .forEach(broker -> knownBrokers.putIfAbsent(broker.id(), broker));
      }
      discoveryNanos = nowNanos;
      discovery = brokers.fetchBootstrapView();
    }
    return runRound();
  }

  /** See {@link Brokers#fetchDeleteRetentionMillis}. */
  CompletableFuture<Long> fetchDeleteRetentionMillis() {
    return knownBrokers.values().stream()
        .findFirst()
        .map(brokers::fetchDeleteRetentionMillis)
        .orElseGet(() -> CompletableFuture.failedFuture(new KafkaException("no broker answers")));
  }

  /** Returns the newest leaders that any broker has named. */
  View getView() {
    return new View(topicId, Map.copyOf(leaders), List.copyOf(knownBrokers.values()));
  }

  /**
   * Returns the readable offsets of all of the topic's partitions, from the last probe's leaders.
   */
  CompletableFuture<Map<Integer, LoadRange>> fetchRanges() {
    List<CompletableFuture<Map<Integer, LoadRange>>> responses =
        askLeaders(_ -> true, brokers::fetchRanges);
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              Map<Integer, LoadRange> ranges = new HashMap<>();
              responses.forEach(response -> ranges.putAll(response.join()));
              return ranges;
            });
  }

  /**
   * Returns the offsets from which Kafka partitions have lost records that an earlier result
   * covered, since the previous call.
   */
  Map<Integer, Long> takeTruncations() {
    Map<Integer, Long> truncations = Map.copyOf(truncatedEnds);
    truncatedEnds.clear();
    return truncations;
  }

  /** New records may already have the lost offsets, so only the former epoch's end shows a loss. */
  private CompletableFuture<EndOffsets> checkElections(EndOffsets ends) {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    EndOffsets earlier = lastEnds;
    earlier
        .offsets()
        .forEach(
            (partition, earlierEnd) -> {
              int epoch = Objects.requireNonNull(earlier.leaderEpochs().get(partition));
              Leader leader = leaders.get(partition);
              if (ends.topicId().equals(earlier.topicId())
                  && leader != null
                  && leader.epoch() != epoch) {
                checks.add(
                    brokers
                        .fetchEpochEndOffsets(
                            Objects.requireNonNull(knownBrokers.get(leader.brokerId())),
                            Map.of(partition, epoch))
                        .thenAccept(
                            epochEnds -> {
                              // A leader that cannot tell answers -1.
                              long end = Objects.requireNonNull(epochEnds.get(partition));
                              if (end >= 0 && end < earlierEnd) {
                                truncatedEnds.merge(partition, end, Math::min);
                              }
                            }));
              }
            });
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> lastEnds = ends);
  }

  private CompletableFuture<EndOffsets> runRound() {
    List<CompletableFuture<Map<Integer, Long>>> offsets =
        askLeaders(this::isOwnPartition, brokers::fetchEndOffsets);
    List<CompletableFuture<View>> views =
        knownBrokers.values().stream().map(brokers::fetchView).toList();
    return CompletableFuture.allOf(
            Stream.concat(offsets.stream(), views.stream()).toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> finishRound(offsets, views))
        .thenCompose(this::checkElections);
  }

  private <T> List<CompletableFuture<T>> askLeaders(
      IntPredicate isSelected,
      BiFunction<Node, Map<Integer, Integer>, CompletableFuture<T>> sendRequest) {
    Map<Integer, Map<Integer, Integer>> epochsByBroker = new TreeMap<>();
    leaders.forEach(
        (partition, leader) -> {
          if (isSelected.test(partition)) {
            epochsByBroker
                .computeIfAbsent(leader.brokerId(), _ -> new TreeMap<>())
                .put(partition, leader.epoch());
          }
        });
    List<CompletableFuture<T>> offsets = new ArrayList<>();
    epochsByBroker.forEach(
        (brokerId, epochs) -> {
          Node broker = knownBrokers.get(brokerId);
          offsets.add(
              broker == null
                  ? CompletableFuture.failedFuture(
                      new KafkaException("Kafka partitions " + epochs.keySet() + " have no leader"))
                  : sendRequest.apply(broker, epochs));
        });
    return offsets;
  }

  private EndOffsets finishRound(
      List<CompletableFuture<Map<Integer, Long>>> offsets, List<CompletableFuture<View>> views) {
    List<View> answers =
        views.stream()
            .filter(view -> !view.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    boolean isOutdated = answers.stream().anyMatch(this::isNewer);
    adoptViews(answers);
    // Throws the failure of a silent broker.
    views.forEach(CompletableFuture::join);
    if (isOutdated) {
      throw new KafkaException(
          "the brokers do not yet agree on the topic, its leaders or the running brokers");
    }
    Map<Integer, Long> merged = new TreeMap<>();
    offsets.forEach(offset -> merged.putAll(offset.join()));
    Map<Integer, Integer> epochs = new HashMap<>();
    leaders.forEach((partition, leader) -> epochs.put(partition, leader.epoch()));
    return new EndOffsets(topicId, leaders.size(), merged, epochs);
  }

  private boolean isNewer(View view) {
    for (Map.Entry<Integer, Leader> entry : view.leaders().entrySet()) {
      Leader known = leaders.get(entry.getKey());
      if (known == null
          || (isOwnPartition(entry.getKey()) && entry.getValue().epoch() > known.epoch())) {
        return true;
      }
    }
    return !view.topicId().equals(topicId)
        || view.brokers().stream().anyMatch(broker -> !knownBrokers.containsKey(broker.id()));
  }

  private void adoptViews(List<View> views) {
    knownBrokers.clear();
    for (View view : views) {
      if (views.stream().noneMatch(view::isOlderThan)) {
        view.brokers().forEach(broker -> knownBrokers.put(broker.id(), broker));
      }
      if (!view.topicId().equals(topicId)) {
        topicId = view.topicId();
        leaders.clear();
      }
      view.leaders()
          .forEach(
              (partition, leader) ->
                  leaders.merge(partition, leader, BinaryOperator.maxBy(LEADER_ORDER)));
    }
  }

  private boolean isOwnPartition(int partition) {
    return partition % part.count() == part.index();
  }
}

package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tracks the producers that were recently blocked on this node, and since when. */
final class ProducerMonitor {
  private static final int MAX_PRODUCER_COUNT = 32;

  private static final int NO_PARTITION = -1;
  private static final ProducerKey JAVA_PRODUCERS =
      new ProducerKey(BlockedProducer.Protocol.JAVA, "", "");

  private final NodeClock clock;
  private final LinkedHashMap<ProducerKey, Period> periods = new LinkedHashMap<>();

  // The partition of the last refused write, until a write of it has another result.
  private int refusingPartition = NO_PARTITION;

  private record ProducerKey(BlockedProducer.Protocol protocol, String name, String stream) {}

  private record Cause(String stream, @Nullable Integer unusableSchemaId) {}

  private record Period(
      long startNanos, long endNanos, String reason, @Nullable Integer unusableSchemaId) {}

  ProducerMonitor(NodeClock clock) {
    this.clock = clock;
  }

  /** Lists each producer of several shards once, with its longest period. */
  static List<BlockedProducer> mergeProducers(List<BlockedProducer> producers) {
    Map<ProducerKey, BlockedProducer> producersByKey = new LinkedHashMap<>();
    for (BlockedProducer producer : producers) {
      producersByKey.merge(
          new ProducerKey(producer.protocol(), producer.name(), producer.stream()),
          producer,
          BinaryOperator.maxBy(Comparator.comparingLong(BlockedProducer::blockedMillis)));
    }
    return List.copyOf(producersByKey.values());
  }

  void recordBlockedProducer(BlockedProducer producer) {
    long nowNanos = clock.getMonotonicNanos();
    removeEndedPeriods(nowNanos);
    periods.merge(
        new ProducerKey(producer.protocol(), producer.name(), producer.stream()),
        new Period(
            nowNanos - TimeUnit.MILLISECONDS.toNanos(producer.blockedMillis()),
            nowNanos,
            producer.reason(),
            producer.unusableSchemaId()),
        (earlier, later) ->
            new Period(
                Math.min(earlier.startNanos(), later.startNanos()),
                nowNanos,
                later.reason(),
                later.unusableSchemaId() == null
                    ? earlier.unusableSchemaId()
                    : later.unusableSchemaId()));
    if (periods.size() > MAX_PRODUCER_COUNT) {
      periods.remove(selectDroppedProducer());
    }
  }

  /** Keeps a wait for an unusable schema, since the producer may have had other records. */
  void recordResumedProducer(BlockedProducer.Protocol protocol, String name, String stream) {
    periods.computeIfPresent(
        new ProducerKey(protocol, name, stream),
        (_, period) -> period.unusableSchemaId() == null ? null : period);
  }

  /**
   * Returns the newest producer whose stream and schema id another has too, or else the newest one.
   * {@code accept-loss} learns of an unusable schema only from this list.
   */
  private ProducerKey selectDroppedProducer() {
    Set<Cause> causes = new HashSet<>();
    ProducerKey repeatingKey = null;
    for (Map.Entry<ProducerKey, Period> entry : periods.entrySet()) {
      if (!causes.add(new Cause(entry.getKey().stream(), entry.getValue().unusableSchemaId()))) {
        repeatingKey = entry.getKey();
      }
    }
    return repeatingKey == null ? periods.sequencedKeySet().getLast() : repeatingKey;
  }

  /** Returns {@code reply}, extended to record the refusal of a live write. */
  Consumer<Response> observeWrite(Request.Write write, Consumer<Response> reply) {
    return write.backfill()
        ? reply
        : response -> {
          if (response instanceof Response.Failure failure
              && (failure.code() == ErrorCode.OVERLOADED
                  || failure.code() == ErrorCode.UNAVAILABLE)) {
            recordRefusal(write.partition(), failure.message());
          } else if (write.partition() == refusingPartition) {
            refusingPartition = NO_PARTITION;
          }
          reply.accept(response);
        };
  }

  /**
   * A refusal continues a period if the last one was under 1 s ago, or was its partition's last
   * result.
   */
  private void recordRefusal(int partition, String message) {
    Period period = periods.get(JAVA_PRODUCERS);
    if (period != null
        && partition != refusingPartition
        && clock.getMonotonicNanos() - period.endNanos() >= BlockedProducer.MIN_BLOCKED_NANOS) {
      periods.remove(JAVA_PRODUCERS);
    }
    refusingPartition = partition;
    recordBlockedProducer(
        new BlockedProducer(
            BlockedProducer.Protocol.JAVA, "", "", 0, "partition " + partition + ": " + message));
  }

  List<BlockedProducer> listBlockedProducers() {
    long nowNanos = clock.getMonotonicNanos();
    removeEndedPeriods(nowNanos);
    List<BlockedProducer> producers = new ArrayList<>();
    periods.forEach(
        (key, period) -> {
          long blockedNanos = period.endNanos() - period.startNanos();
          boolean hasResumed =
              key.equals(JAVA_PRODUCERS)
                  && refusingPartition == NO_PARTITION
                  && nowNanos - period.endNanos() >= BlockedProducer.MIN_BLOCKED_NANOS;
          if (blockedNanos >= BlockedProducer.MIN_BLOCKED_NANOS && !hasResumed) {
            producers.add(
                new BlockedProducer(
                    key.protocol(),
                    key.name(),
                    key.stream(),
                    TimeUnit.NANOSECONDS.toMillis(blockedNanos),
                    period.reason(),
                    period.unusableSchemaId()));
          }
        });
    return producers;
  }

  private void removeEndedPeriods(long nowNanos) {
    periods
        .values()
        .removeIf(period -> nowNanos - period.endNanos() > BlockedProducer.RETENTION_NANOS);
  }
}

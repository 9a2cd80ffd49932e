package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Loads the first relay group of 1,000 nodes. */
class WriteRelayTest {
  private static final int GROUP_SIZE = 15;

  private final LargeFakeCluster cluster = new LargeFakeCluster(1000);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void nodeGetsUnder1500WriteFramesASecondFrom200Producers() {
    List<Long> latencies = writeForASecond(200, 7200);

    assertThat(Collections.max(latencies)).isLessThan(150 * MILLISECOND);
    int frameCount = IntStream.of(cluster.writeFrameCounts).sum();
    assertThat(frameCount / GROUP_SIZE).isLessThan(1500);
  }

  @Test
  void relayedProducersOfBusyLeadersSendFewFramesAndNoProbes() {
    cluster.pacingIntervalNanos = 96_000_000;

    List<Long> latencies = writeForASecond(20, 3000);

    assertThat(Collections.max(latencies)).isLessThan(350 * MILLISECOND);
    assertThat(cluster.probeCount).isZero();
    assertThat(cluster.relayedFrameCount / 20).isLessThan(15);
  }

  @Test
  void silentRelayDelaysAWriteByUnderHalfASecond() {
    cluster.silentNodeId = 1;

    assertThat(Collections.max(writeForASecond(50, 500)))
        .isBetween(150 * MILLISECOND, 500 * MILLISECOND);
  }

  @Test
  void writesWithAShortTimeoutLeaveARelayThatIsCutOffFromTheLeader() {
    cluster.cutsOffFirstRelay = true;
    LargeFakeCluster.Client producer = cluster.addClient();
    IntStream.rangeClosed(1, GROUP_SIZE).forEach(cluster::startForwarder);
    cluster.runFor(200);
    EncodedEvent event = encodeEventsOfGroup(producer).get(0);
    WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(150));
    List<WriteResult> results = new ArrayList<>();

    for (int i = 0; i < 10; i++) {
      producer.schedule(0, () -> producer.core.write(List.of(event), options, results::addAll));
      cluster.runFor(1200);
    }

    assertThat(results.get(0).isAcknowledged()).isFalse();
    assertThat(results.subList(1, 10)).allMatch(WriteResult::isAcknowledged);
  }

  /** Writes to the group's responsive leaders, and returns each event's latency. */
  private List<Long> writeForASecond(int producerCount, int recordsPerNode) {
    List<LargeFakeCluster.Client> producers =
        Stream.generate(cluster::addClient).limit(producerCount).toList();
    IntStream.rangeClosed(1, GROUP_SIZE).forEach(cluster::startForwarder);
    cluster.runFor(200);
    List<EncodedEvent> events = encodeEventsOfGroup(producers.get(0));
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < recordsPerNode * GROUP_SIZE; i++) {
      LargeFakeCluster.Client producer = producers.get(random.nextInt(producerCount));
      producer.schedule(
          random.nextLong(Scheduler.SECOND),
          () -> {
            long sentAt = cluster.now;
            producer.core.write(
                List.of(events.get(random.nextInt(events.size()))),
                WriteOptions.DEFAULT,
                results -> {
                  assertThat(results.get(0).isAcknowledged()).isTrue();
                  latencies.add(cluster.now - sentAt);
                });
          });
    }
    cluster.runFor(2000);
    assertThat(latencies).hasSize(recordsPerNode * GROUP_SIZE);
    return latencies;
  }

  private List<EncodedEvent> encodeEventsOfGroup(LargeFakeCluster.Client producer) {
    return IntStream.range(0, 100_000)
        .mapToObj(i -> Fixtures.createEvent("e", "card_id", "c-" + i))
        .map(event -> producer.core.getEncoder().encode("payments", event))
        .filter(
            event -> {
              int leaderId = cluster.getLeaderId(event.getRecords().get(0).partition());
              return leaderId <= GROUP_SIZE && leaderId != cluster.silentNodeId;
            })
        .toList();
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two declared sources and a reader, on the production client and nodes. */
class DeclaredSourceSimulationTest {
  private static final String PIPELINE =
      SimulatedPipeline.createFile("merchant", 1)
          .replace("retention: 2h", "retention: 2h\n    sources: [east, west]");
  private static final List<KeyRead> READS = List.of(new KeyRead("merchant", "m-1"));

  private SimulatedCluster cluster;
  private Timeline timeline;
  private SimulatedClient reader;
  private final List<Producer> producers = new ArrayList<>();
  private final List<Long> eventTimes = new ArrayList<>();
  private final List<AcceptedEvent> acceptedEvents = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();

  private record AcceptedEvent(long eventTime, long offset) {}

  private record Observation(long sentMillis, ReadResult result) {}

  /** Writes an event or a heartbeat every 100 ms, and resends what is UNKNOWN. */
  private final class Producer {
    final SimulatedClient client;
    final SourceTracker tracker = new SourceTracker(Duration.ZERO, timeline::getWallMillis);
    long delayMillis;
    long overstatementMillis;
    boolean isSilent;
    boolean withholdsWrites;

    Producer(String name, int clientId, long delayMillis) {
      this.delayMillis = delayMillis;
      client = new SimulatedClient(cluster, clientId);
      timeline.runFor(300 * MILLISECOND);
      client.runOnLoop(() -> client.getCore().startReporter("payments", name, tracker));
    }

    void produceEvent() {
      long eventTime = timeline.getWallMillis() - delayMillis;
      if (!isSilent) {
        if (cluster.getRandom().nextInt(4) > 0) {
          eventTimes.add(eventTime);
          writeEvent(
              client
                  .getCore()
                  .getEncoder()
                  .encode(
                      "payments",
                      Map.of(
                          "event_id",
                          "e-" + eventTimes.size(),
                          "event_time",
                          eventTime,
                          "merchant",
                          "m-1",
                          "amount",
                          1L)));
        }
        tracker.advanceTo(eventTime + overstatementMillis);
      }
      timeline.schedule(100 * MILLISECOND, this::produceEvent);
    }

    void writeEvent(EncodedEvent event) {
      List<EncodedEvent> events = List.of(event);
      tracker.addEvents(events);
      if (withholdsWrites) {
        timeline.schedule(200 * MILLISECOND, () -> writeEvent(event));
        return;
      }
      client.runOnLoop(
          () ->
              client
                  .getCore()
                  .write(
                      events,
                      WriteOptions.DEFAULT
                          .withTimeout(Duration.ofSeconds(1))
                          .withKeyListener(tracker.createKeyListener(events)),
                      results -> {
                        tracker.recordResults(events, results);
                        WriteResult result = results.getFirst();
                        assertThat(result.status()).isNotEqualTo(WriteStatus.REJECTED);
                        if (result.status() == WriteStatus.UNKNOWN) {
                          timeline.schedule(200 * MILLISECOND, () -> writeEvent(event));
                        } else if (result.status() == WriteStatus.ACCEPTED) {
                          acceptedEvents.add(
                              new AcceptedEvent(
                                  event.getEventTime(), result.offsets().get("merchant")));
                        }
                      }));
    }
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void boundCoversEventTimeUnderFaults(long seed) {
    startScenario(seed, 700);
    FaultInjector faults = new FaultInjector(cluster, List.of(101, 102, 103), _ -> {});
    faults.start();
    timeline.runFor(10 * SECOND);
    faults.stop();
    waitUntil(faults::areFaultsOver);
    timeline.runFor(2 * SECOND);
    waitUntil(() -> getLastResult().status() == ReadStatus.FRESH);

    assertThat(acceptedEvents).hasSizeGreaterThan(20);
    assertThat(findFalseBounds()).isEmpty();
  }

  @Test
  void checkFailsForSourceThatOverstatesItsWatermark() {
    startScenario(1, 700);
    producers.getLast().overstatementMillis = 600;
    timeline.runFor(3 * SECOND);

    assertThat(findFalseBounds()).isNotEmpty();
  }

  @Test
  void laggingSourceIsNamedAndDoesNotStopReplay() {
    startScenario(2, 30_000);
    assertThat(getLastResult().error()).contains("payments/west has not reported");
    timeline.runFor(30 * SECOND);
    assertThat(getLastResult().status()).isEqualTo(ReadStatus.STALE);
    assertThat(getLastResult().stalenessBoundMillis().orElseThrow())
        .isBetween(30_000L * 5 / 4, 30_500L * 3 / 2);
    assertThat(getLastResult().error()).contains("payments/west");

    applyPipeline(SimulatedPipeline.createFile("merchant", 2));
    waitUntilReady(2);

    producers.getLast().delayMillis = 0;
    waitUntil(() -> getLastResult().status() == ReadStatus.FRESH);
    assertThat(findFalseBounds()).isEmpty();
  }

  @Test
  void silentSourceIsNamedUntilItIsRetired() {
    startScenario(3, 0);
    assertThat(getLastResult().status()).isEqualTo(ReadStatus.FRESH);
    producers.getFirst().isSilent = true;
    timeline.runFor(2200 * MILLISECOND);
    assertThat(getLastResult().status()).isEqualTo(ReadStatus.STALE);
    assertThat(getLastResult().error()).contains("payments/east");

    applyPipeline("streams: {payments: {retired_sources: [east]}}");
    timeline.runFor(SECOND);
    assertThat(getLastResult().status()).isEqualTo(ReadStatus.FRESH);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3})
  void unacknowledgedEventsMakeOnlyTheirPartitionStale(long seed) {
    startScenario(seed, 0);
    producers.getFirst().withholdsWrites = true;
    timeline.runFor(5 * SECOND);
    assertThat(getLastResult().error()).contains("payments/east");
    assertThat(readOtherPartition().status()).isEqualTo(ReadStatus.FRESH);
    producers.getFirst().withholdsWrites = false;
    waitUntil(() -> getLastResult().status() == ReadStatus.FRESH);
    assertThat(findFalseBounds()).isEmpty();
  }

  @Test
  void fastProducerClockDoesNotHideAHeldPartition() {
    startScenario(2, -60_000);
    producers.getLast().withholdsWrites = true;
    timeline.runFor(3 * SECOND);
    assertThat(getLastResult().status()).isEqualTo(ReadStatus.STALE);
    assertThat(readOtherPartition().status()).isEqualTo(ReadStatus.FRESH);
  }

  private ReadResult readOtherPartition() {
    int entityId =
        cluster.getNewestMetadata().catalog().findView("merchant", 1).definition().entityId();
    ToIntFunction<String> locateKey =
        key -> Partitioner.computePartition(entityId, key.getBytes(StandardCharsets.UTF_8), 2);
    String otherKey =
        IntStream.range(2, 100)
            .mapToObj(index -> "m-" + index)
            .filter(key -> locateKey.applyAsInt(key) != locateKey.applyAsInt("m-1"))
            .findFirst()
            .orElseThrow();
    List<ReadResult> results = new ArrayList<>();
    reader.runOnLoop(
        () ->
            reader
                .getCore()
                .read(
                    List.of(new KeyRead("merchant", otherKey)),
                    ReadOptions.DEFAULT,
                    context -> results.addAll(context.results())));
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private void startScenario(long seed, long westDelayMillis) {
    cluster =
        new SimulatedCluster(
            new SplittableRandom(seed),
            new SimulatedCluster.Shape(
                3 + (int) (seed % 3),
                (int) (seed % 2) * 2,
                2,
                MILLISECOND / 2,
                1L << 30,
                1L << 30,
                3000,
                new LogTuning(5000, 4 * SECOND, 100)));
    timeline = cluster.getTimeline();
    applyPipeline(PIPELINE);
    waitUntilReady(1);
    reader = new SimulatedClient(cluster, 103);
    producers.addAll(
        List.of(new Producer("east", 101, 0), new Producer("west", 102, westDelayMillis)));
    producers.forEach(Producer::produceEvent);
    readRepeatedly();
    timeline.runFor(2 * SECOND);
  }

  private void applyPipeline(String text) {
    cluster.sendAdminCommand(cluster.pickMachine(), new AdminCommand.Apply(text, 0), _ -> {});
  }

  private void waitUntilReady(int version) {
    waitUntil(
        () -> {
          ViewEntry view = cluster.getNewestMetadata().catalog().findView("merchant", version);
          return view != null && view.state() == ViewState.READY;
        });
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(timeline.runUntil(condition, 60 * SECOND))
        .as("the condition holds within 60 s")
        .isTrue();
  }

  private void readRepeatedly() {
    long sentMillis = timeline.getWallMillis();
    reader.runOnLoop(
        () ->
            reader
                .getCore()
                .read(
                    READS,
                    ReadOptions.DEFAULT
                        .withOnStale(OnStale.MARK)
                        .withTimeout(Duration.ofMillis(100)),
                    context ->
                        observations.add(
                            new Observation(sentMillis, context.results().getFirst()))));
    timeline.schedule(20 * MILLISECOND, this::readRepeatedly);
  }

  private ReadResult getLastResult() {
    return observations.getLast().result();
  }

  /**
   * Returns the answers that lack an event which happened more than their bound before the read.
   */
  private List<Observation> findFalseBounds() {
    return observations.stream()
        .filter(observation -> observation.result().status() != ReadStatus.REFUSED)
        .filter(this::lacksCoveredEvent)
        .toList();
  }

  private boolean lacksCoveredEvent(Observation observation) {
    ReadResult result = observation.result();
    long coveredTime = observation.sentMillis() - result.stalenessBoundMillis().orElseThrow();
    long coveredCount = eventTimes.stream().filter(time -> time < coveredTime).count();
    return (Long) result.features().getValues().get("payment_count") < coveredCount
        || acceptedEvents.stream()
            .anyMatch(event -> event.eventTime() < coveredTime && event.offset() > result.offset());
  }
}

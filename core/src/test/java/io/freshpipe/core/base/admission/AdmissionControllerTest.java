package io.freshpipe.core.base.admission;

import static io.freshpipe.core.base.admission.VirtualWorkers.MILLISECOND;
import static io.freshpipe.core.base.admission.VirtualWorkers.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.admission.AdmissionController.Sample;
import io.freshpipe.core.base.admission.VirtualWorkers.EndlessTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Closes the loop around one replay worker, whose full rate is 1 and reads 200 MB/s. */
class AdmissionControllerTest {
  private static final long TICK_MILLIS = 10;
  private static final int FEEDBACK_DELAY_TICKS = 5;

  private final VirtualWorkers workers = new VirtualWorkers();
  private final AdmissionController controller =
      new AdmissionController(AdmissionPolicy.SLACK, workers.scheduler, 1);
  private final EndlessTask replay = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 50_000);
  private final RandomGenerator random = new SplittableRandom(1);
  private final Deque<Double> recentRates =
      new ArrayDeque<>(Collections.nCopies(FEEDBACK_DELAY_TICKS, 0.0));

  @ParameterizedTest
  @ValueSource(doubles = {15, 120})
  void givesWayWithin100MillisOfStallAndStopsWithoutSlack(double baseAgeMillis) {
    assertThat(warmUp(baseAgeMillis)).isEqualTo(1);
    long stallNanos = workers.getNowNanos();
    DoubleFunction<Sample> stall =
        _ -> createSample(baseAgeMillis + (workers.getNowNanos() - stallNanos) / 1e6, 0, 1);

    runLoop(100, stall);
    assertThat(runLoop(900, stall).getMax()).isLessThan(0.15);
    assertThat(runLoop(2000, stall).getMax()).isZero();
    assertThat(controller.getThrottleReason()).isEqualTo("no slack in the freshness budget");

    runLoop(1500, _ -> createSample(baseAgeMillis, 0, 1));
    assertThat(runLoop(500, _ -> createSample(baseAgeMillis, 0, 1)).getMin()).isEqualTo(1);
    assertThat(controller.getThrottleReason()).isNull();
  }

  @Test
  void givesWayWithin100MillisOfDelayThatNoWatermarkShows() {
    warmUp(15);
    runLoop(100, _ -> createSample(15, 8, 1));
    assertThat(runLoop(100, _ -> createSample(15, 8, 1)).getAverage()).isLessThan(0.2);

    warmUp(15);
    runLoop(100, _ -> createSample(15, 0, 120));
    assertThat(runLoop(100, _ -> createSample(15, 0, 120)).getAverage()).isLessThan(0.2);
  }

  @Test
  void givesWayWhileLiveWriteWaitsForHistoryLookup() {
    warmUp(15);
    TaskExecutor.Handle lookup =
        workers.scheduler.submitTask(
            WorkClass.LIVE, 0, workers.new EndlessTask(SLICE_NANOS, 0), _ -> {}, _ -> {});
    runLoop(250, _ -> createSample(15, 0, 1));
    assertThat(runLoop(100, _ -> createSample(15, 0, 1)).getAverage()).isLessThan(0.2);

    lookup.cancel();
    assertThat(warmUp(15)).isEqualTo(1);
  }

  @Test
  void admitsNothingWithoutWatermark() {
    assertThat(runLoop(1000, _ -> new Sample(Long.MAX_VALUE, 0, 0, 0)).getMax()).isZero();
  }

  @Test
  void returnsWithin2SecondsIfReplayIsNotTheCause() {
    warmUp(15);
    runLoop(2000, _ -> createSample(120, 0, 1));

    assertThat(runLoop(10_000, _ -> createSample(120, 0, 1)).getMin()).isEqualTo(1);
  }

  @Test
  void returnsIfTheEventLoopIsLateWithoutReplayToo() {
    warmUp(15);
    runLoop(3000, _ -> createSample(15, 4, 1));

    assertThat(runLoop(10_000, _ -> createSample(15, 4, 1)).getMin()).isEqualTo(1);
  }

  @Test
  void forgetsTheHighBaselineOfColdStart() {
    runLoop(3000, _ -> createSample(15, 6, 1));
    runLoop(15_000, _ -> createSample(15, 0, 1));

    // From now on replay, at its full rate, would make the event loop 10 ms late.
    runLoop(5000, rate -> createSample(15, 10 * rate, 1));
    assertThat(runLoop(5000, rate -> createSample(15, 10 * rate, 1)).getAverage())
        .isBetween(0.2, 0.4);
  }

  @Test
  void forgetsTheHighBaselineOfColdStartUnderSmallDelay() {
    runLoop(3000, _ -> createSample(15, 6, 1));
    runLoop(15_000, _ -> createSample(15, 0, 1));

    runLoop(5000, rate -> createSample(15, 4 * rate, 1));
    assertThat(runLoop(5000, rate -> createSample(15, 4 * rate, 1)).getAverage())
        .isBetween(0.7, 0.8);
  }

  @Test
  void givesWayWithin100MillisOfEachRepeatedIndexStall() {
    for (int trial = 0; trial < 3; trial++) {
      assertThat(warmUp(15)).isEqualTo(1);
      long stallNanos = workers.getNowNanos();
      DoubleFunction<Sample> stall =
          _ -> {
            long backlogNanos = workers.getNowNanos() - stallNanos;
            return new Sample(15 * MILLISECOND + backlogNanos, backlogNanos, 0, MILLISECOND);
          };

      runLoop(100, stall);
      assertThat(runLoop(1400, stall).getMax()).isLessThan(0.15);
    }
  }

  @Test
  void usesIdleTimeOfBusyNodeButOnlyTheGuaranteeOfOversubscribedOne() {
    runLoop(5000, createLoadedMachine(0.12));
    assertThat(runLoop(5000, createLoadedMachine(0.12)).getAverage()).isBetween(0.72, 0.74);

    runLoop(1000, createLoadedMachine(1));
    assertThat(runLoop(20_000, createLoadedMachine(1)).getAverage()).isBetween(0.09, 0.11);

    runLoop(2000, createLoadedMachine(0.05));
    assertThat(runLoop(200, createLoadedMachine(0.05)).getAverage()).isBetween(0.79, 0.81);
    assertThat(runLoop(5000, createLoadedMachine(0.05)).getAverage()).isBetween(0.79, 0.81);
  }

  @Test
  void limitsCopiesThatFillTheNetwork() {
    EndlessTask copy = workers.startTask(WorkClass.REPAIR, 2, SLICE_NANOS, 250_000);
    long[] previousBytes = new long[1];
    // Frames queue behind the copy once it exceeds the link's 100 MB/s.
    DoubleFunction<Sample> link =
        _ -> {
          previousBytes[0] = Math.min(copy.usedBytes, previousBytes[0] + 100_000 * TICK_MILLIS);
          return createSample(15 + (copy.usedBytes - previousBytes[0]) / 1e5, 0, 1);
        };
    runLoop(10_000, link);
    long startBytes = copy.usedBytes;

    runLoop(10_000, link);

    assertThat((copy.usedBytes - startBytes) / 10.0).isBetween(80e6, 101e6);
    assertThat(controller.getSlackNanos()).isGreaterThan(900 * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"0.3, 0.55", "0.6, 0.25", "0.88, 0.1", "1, 0.1"})
  void leavesCpuHeadroomThatNoDelayShows(double liveLoad, double expectedRate) {
    DoubleFunction<Sample> machine = createLoadedMachine(liveLoad);
    runLoop(5000, machine);

    assertThat(runLoop(5000, machine).getAverage())
        .isBetween(expectedRate - 0.02, expectedRate + 0.02);
  }

  @Test
  void settlesWithoutOscillationOrDriftOnSlowNetwork() {
    // At its full rate, replay would add 100 ms to the age. The margin is 25 ms.
    DoubleFunction<Sample> network = rate -> createSample(110 + 100 * rate, 0, 1);
    runLoop(1000, _ -> createSample(110, 0, 1));
    runLoop(4000, network);

    List<Double> rates =
        Stream.generate(() -> runLoop(200, network).getAverage()).limit(600).toList();

    assertThat(rates).allSatisfy(rate -> assertThat(rate).isBetween(0.18, 0.36));
  }

  @Test
  void ignoresOneLongPauseOfTheEventLoop() {
    warmUp(15);
    runLoop(TICK_MILLIS, _ -> createSample(45, 30, 1));

    assertThat(runLoop(1000, _ -> createSample(15, 0, 1)).getAverage()).isGreaterThan(0.95);
  }

  @Test
  void recoversSoonFromShortBurstOfLateTicks() {
    warmUp(15);
    runLoop(8 * TICK_MILLIS, _ -> createSample(15, 10, 1));

    assertThat(runLoop(1000, _ -> createSample(15, 0, 1)).getAverage()).isGreaterThan(0.7);
  }

  @Test
  void surveyLeavesOutOnlyMinorityOfStalledLogs() {
    long stalledNanos = 3000 * MILLISECOND;
    WatermarkAggregator survey = new WatermarkAggregator();
    survey.addReplica(10, 20, 0);
    survey.addReplica(10, 30, 0);
    survey.addReplica(stalledNanos, stalledNanos, 0);
    assertThat(survey.getWorstAgeNanos()).isEqualTo(30);

    survey.addReplica(10, stalledNanos, 0);
    assertThat(survey.getWorstAgeNanos()).isEqualTo(stalledNanos);

    survey.addReplica(Long.MAX_VALUE, Long.MAX_VALUE, 0);
    survey.addReplica(Long.MAX_VALUE, Long.MAX_VALUE, 0);
    assertThat(survey.getWorstAgeNanos()).isEqualTo(Long.MAX_VALUE);
  }

  /** Returns the replay's rate after 5 s at a steady age. */
  private double warmUp(double ageMillis) {
    runLoop(5000, _ -> createSample(ageMillis, 0, 1));
    return recentRates.getLast();
  }

  /** Returns a live path whose CPU load is {@code liveLoad} plus the replay's rate. */
  private DoubleFunction<Sample> createLoadedMachine(double liveLoad) {
    return rate -> {
      workers.cpuLoad = Math.min(1, liveLoad + rate);
      return createSample(15, 0, 1);
    };
  }

  /** The age varies by up to a tick, as it does between two proofs. */
  private Sample createSample(double ageMillis, double loopDelayMillis, long syncMillis) {
    return new Sample(
        (long) ((ageMillis + random.nextDouble(TICK_MILLIS)) * MILLISECOND),
        0,
        (long) (loopDelayMillis * MILLISECOND),
        syncMillis * MILLISECOND);
  }

  /** Returns the replay's rate in each tick. {@code livePath} gets the rate of 50 ms earlier. */
  private DoubleSummaryStatistics runLoop(long millis, DoubleFunction<Sample> livePath) {
    DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
    for (long tick = 0; tick < millis / TICK_MILLIS; tick++) {
      controller.recordLiveRequest();
      controller.updateAllowance(livePath.apply(recentRates.removeFirst()), workers.getNowNanos());
      recentRates.addLast(workers.measureRate(() -> replay.usedNanos, TICK_MILLIS) / 1e9);
      rates.accept(recentRates.getLast());
    }
    return rates;
  }
}

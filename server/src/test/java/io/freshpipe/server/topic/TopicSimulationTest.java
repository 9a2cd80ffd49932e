package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.metadata.topic.TopicStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.message.SourcePart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the production readers in virtual time. {@code -Dtopic.seeds=N} runs more seeds. */
class TopicSimulationTest {
  private static final List<SourcePart> PARTS = List.of(new SourcePart(0, 2), new SourcePart(1, 2));
  private static final long BUFFER_BYTES = 16 << 10;

  private final VirtualTime time = new VirtualTime();
  private final List<ReaderProcess> processes = new ArrayList<>();
  private SplittableRandom random;
  private SimulatedKafka kafka;
  private SimulatedHost host;
  private boolean isProducing = true;
  private StreamTopic.Start start = StreamTopic.Start.EARLIEST;

  /** Stands in for {@link ReaderThread}. */
  private final class ReaderProcess {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    final ReaderContext context;
    EndOffsetProber prober;
    CompletableFuture<TopicState> state;
    TopicReader reader;
    long resumeMillis;
    boolean isKilled;

    ReaderProcess(SourcePart part) {
      context =
          new ReaderContext(
              SimulatedHost.KEY,
              start,
              part,
              host,
              kafka.openCursor(),
              kafka.openCursor(),
              tasks::add,
              () -> BUFFER_BYTES);
      runLoop();
    }

    void runLoop() {
      if (!isKilled) {
        time.scheduleTask(
            time.getMillis() < resumeMillis ? resumeMillis - time.getMillis() : runStep(),
            this::runLoop);
      }
    }

    long runStep() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      if (state == null
          || state.isCompletedExceptionally()
          || (reader != null && reader.hasEnded())) {
        reader = null;
        prober = new EndOffsetProber(kafka, context.part());
        state = ReaderStartup.loadState(context, prober, time.getNanos());
      } else if (reader == null && state.isDone()) {
        reader = new TopicReader(context, prober, state.join(), time.getNanos());
      }
      return reader == null
          ? 5
          : Math.clamp(TimeUnit.NANOSECONDS.toMillis(reader.runStep(time.getNanos())), 1, 5);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("topic.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesEveryRecordInOrderAndReportsNoFalseBarrier(int seed) {
    startSimulation(seed, true);
    time.runFor(500);
    for (int i = 0; i < 30; i++) {
      injectFault(random.nextInt(4000));
      time.runFor(random.nextInt(1200));
    }
    for (int i = 0; i < 10; i++) {
      host.acceptLoss();
      time.runFor(1000);
    }
    assertRecovery();
  }

  @Test
  void continuesPastAPartitionThatStallsForLongerThanTheBufferLasts() {
    startSimulation(1, true);
    time.runFor(1000);
    host.stallEndMillis[0] = time.getMillis() + 20_000;
    for (int i = 0; i < 100; i++) {
      time.runFor(250);
      for (int partition = 1; partition < SimulatedHost.PARTITION_COUNT; partition++) {
        assertThat(computeAgeMillis(partition)).isLessThan(1000);
      }
      if (i == 70) {
        assertThat(computeAgeMillis(0)).isGreaterThan(10_000);
      }
    }
    assertRecovery();
    assertThat(
            host.store.listStates().getFirst().positions().values().stream()
                .mapToLong(TopicPosition::expiredCount)
                .sum())
        .isEqualTo(host.countExpiredRecords());
  }

  @Test
  void barriersBoundTheSendTimeOfARecordWithAWrongTimestamp() {
    startSimulation(1, true);
    time.runFor(5000);
    host.sendTimeErrorsById.replaceAll((_, _) -> 0L);
    time.runFor(2000);
    assertThat(host.sendTimeErrorsById.values()).allMatch(error -> error >= 0 && error < 500);

    // A new reader has no barrier for the records that precede its first probe.
    isProducing = false;
    time.runFor(100_000);
    processes.forEach(process -> process.isKilled = true);
    isProducing = true;
    time.runFor(1000);
    int earlierCount = host.sendTimeErrorsById.size();
    PARTS.forEach(part -> processes.set(part.index(), new ReaderProcess(part)));

    assertRecovery();
    assertThat(host.sendTimeErrorsById.values())
        .hasSizeGreaterThan(earlierCount)
        .allMatch(error -> error >= 0 && error < 35_000);
  }

  @Test
  void storesADroppedRecordThatHasBecomeInvalid() {
    startSimulation(1, true);
    time.runFor(1000);
    host.stallEndMillis[0] = time.getMillis() + 6000;
    time.runFor(5000);
    host.isRejectedByCatalog = _ -> true;
    isProducing = false;
    time.runFor(5000);
    assertThat(host.listUnstoredIds()).isEmpty();
  }

  @Test
  void appliesADroppedRecordThatHasBecomeValid() {
    startSimulation(1, true);
    time.runFor(1000);
    host.isRejectedByCatalog = _ -> true;
    host.stallEndMillis[SimulatedHost.PARTITION_COUNT] = time.getMillis() + 6000;
    time.runFor(5000);
    host.isRejectedByCatalog = _ -> false;
    isProducing = false;
    time.runFor(5000);
    assertThat(host.listUnstoredIds()).isEmpty();
  }

  @Test
  void writesNoRecordFromAfterTheRemovalOfItsTopic() {
    startSimulation(1, true);
    time.runFor(1000);
    host.removedRecordCount = kafka.records.size();
    time.runFor(2000);
    assertThat(host.violations).isEmpty();
  }

  @Test
  void waitsForAMissingSchemaUntilItsLossIsAccepted() {
    startSimulation(1, true);
    time.runFor(1000);
    int firstId = kafka.records.size();
    host.lacksSchema = id -> id >= firstId && id % 5 == 0;
    time.runFor(5000);
    assertThat(host.violations).isEmpty();
    assertThat(computeAgeMillis(0)).isGreaterThan(4000);
    assertThat(
            processes
                .getFirst()
                .reader
                .describeStatus("s", "t", time.getNanos())
                .unusableSchemaId())
        .isEqualTo(SimulatedHost.MISSING_SCHEMA_ID);

    host.store.applyCommand(
        new TopicCommand.AcceptLoss(
            SimulatedHost.KEY, "", List.of(SimulatedHost.MISSING_SCHEMA_ID)));
    isProducing = false;
    time.runFor(4000);
    assertThat(computeAgeMillis(0)).isLessThan(250);
    assertThat(host.listUnstoredIds()).isEmpty();
  }

  @Test
  void recordsALossIfUnreadRecordsAreTruncatedAndTheirOffsetsAreReused() {
    startSimulation(1, true);
    time.runFor(1000);
    host.lacksSchema = _ -> true;
    time.runFor(1000);
    kafka.truncatePartition(0, 10);
    IntStream.range(0, 100).forEach(_ -> kafka.produceRecord());
    time.runFor(1000);
    host.lacksSchema = _ -> false;
    time.runFor(2000);
    assertThat(host.violations).isEmpty();
    assertThat(host.store.listStates().getFirst().loss()).contains("truncated unread");
    host.acceptLoss();
    assertRecovery();
  }

  @Test
  void truncationSkipsNoIntactRecordOfAStalledPartition() {
    startSimulation(1, true);
    time.runFor(1000);
    host.stallEndMillis[0] = time.getMillis() + 6000;
    time.runFor(4000);
    isProducing = false;
    time.runFor(500);

    kafka.truncatePartition(0, 3);
    time.runFor(5000);

    assertThat(host.listUnstoredIds()).allMatch(id -> kafka.records.get(id).isDeleted);
    assertThat(host.store.listStates().getFirst().loss()).contains("was truncated");
    host.acceptLoss();
    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lossNamesThatThereAreOthers(int otherPartition) {
    startSimulation(1, true);
    kafka.addPartition();
    time.runFor(1000);
    host.lacksSchema = _ -> true;
    time.runFor(2000);

    // Partitions 0 and 2 have one reader.
    kafka.truncatePartition(0, 10);
    kafka.truncatePartition(otherPartition, 10);
    host.lacksSchema = _ -> false;
    time.runFor(6000);

    assertThat(host.store.listStates().getFirst().loss()).endsWith("unread, among other losses");
    host.acceptLoss();
    assertRecovery();
  }

  @Test
  void acceptanceInALogOfTheThirdFeatureLevelEndsTheLastOfSeveralLosses() {
    TopicKey key = SimulatedHost.KEY;
    TopicStore store = new TopicStore(List.of(new TopicState(key, "t", Map.of(), Map.of(), "a")));
    store.applyCommand(new TopicCommand.Advance(key, "t", Map.of(), "b"));

    assertThat(store.applyCommand(new TopicCommand.AcceptLoss(key, "a")).loss()).isNotNull();
    assertThat(store.applyCommand(new TopicCommand.AcceptLoss(key, "b")).loss()).isNull();
  }

  @Test
  void reportsNoBarrierPastTheRecordsOfASilentBroker() {
    startSimulation(1, true);
    time.runFor(1000);

    kafka.silenceLeader();
    time.runFor(5000);

    assertThat(computeAgeMillis(0)).isGreaterThanOrEqualTo(5000);
  }

  @Test
  @ExpectedToFail(
      value = "The readers get the same answers if the silent broker is acknowledging records",
      withExceptions = AssertionError.class)
  void staysFreshWhileASilentBrokerGetsNoRecords() {
    isProducing = false;
    startSimulation(1, true);
    time.runFor(1000);

    kafka.silenceLeader();
    time.runFor(5000);

    assertThat(computeAgeMillis(0)).isLessThan(2000);
  }

  @Test
  void storesALeaderEpochWithAStartAboveOffsetZero() {
    startSimulation(1, false);
    IntStream.range(0, 10).forEach(_ -> kafka.deleteOldRecords());
    time.runFor(200);
    assertThat(host.store.listStates().getFirst().positions().values())
        .extracting(TopicPosition::leaderEpoch)
        .containsExactly(0, 0);
  }

  @Test
  void emptyFetchKeepsTheLeaderEpochOfAPosition() {
    startSimulation(1, true);
    time.runFor(1500);

    isProducing = false;
    time.runFor(3000);

    assertThat(host.store.listStates().getFirst().positions().values())
        .extracting(TopicPosition::leaderEpoch)
        .containsExactly(0, 0);
  }

  @Test
  void storesATimeBeforeTheFirstWriteOfTheInitialLoad() {
    long applyMillis = time.getMillis();
    startSimulation(1, false);
    time.runFor(2000);
    long slackMillis = time.getMillis();
    host.hasSlack = true;
    time.runFor(4000);

    assertThat(host.store.listStates().getFirst().loadStartTime())
        .isStrictlyBetween(applyMillis, slackMillis);
  }

  @Test
  void storesWhenTheInitialLoadEnded() {
    startSimulation(1, false);
    time.runFor(2000);
    assertThat(host.store.listStates().getFirst().isLoaded()).isFalse();
    long startMillis = time.getMillis();
    host.hasSlack = true;
    time.runFor(4000);
    TopicState state = host.store.listStates().getFirst();
    assertThat(state.isLoaded()).isTrue();
    assertThat(state.loadEndTime()).isBetween(startMillis + 1, startMillis + 1000);
  }

  @Test
  void ignoresTheBrokersThatOnlyAFencedOneLists() {
    startSimulation(1, true);
    time.runFor(1000);
    kafka.fenceLeader();
    time.runFor(1000);
    kafka.stopBroker();
    isProducing = false;
    EndOffsetProber prober = processes.getFirst().prober;
    time.runFor(5000);
    assertThat(prober.getView().brokers()).hasSize(1);
  }

  @Test
  void asksNoFencedBrokerForTheRecordsThatItLacks() {
    startSimulation(1, true);
    time.runFor(1000);
    kafka.fenceLeader();
    for (int i = 0; i < 10; i++) {
      processes.add(new ReaderProcess(PARTS.getFirst()));
      time.runFor(1000);
    }
    assertThat(host.store.listStates().getFirst().getPosition(0).offset()).isGreaterThan(400);
    assertThat(kafka.outOfRangeCount).isZero();
  }

  @Test
  void needsSlackOnlyForTheInitialLoad() {
    startSimulation(1, false);
    time.runFor(2000);
    assertThat(host.countStoredCopies()).isZero();
    host.hasSlack = true;
    time.runFor(2000);
    host.hasSlack = false;
    time.runFor(2000);
    assertRecovery();
  }

  @Test
  void provesNothingFromAPartitionThatEndsBelowThePosition() {
    isProducing = false;
    startSimulation(1, true);
    BarrierTracker tracker =
        new BarrierTracker(host, new EndOffsetProber(kafka, PARTS.getFirst()), Runnable::run, 0);
    Map<Integer, TopicPosition> positions = Map.of(0, new TopicPosition(1000, 0, 0, 0));
    time.repeatTask(
        () -> 5,
        () -> {
          tracker.pollProbe(positions, time.getNanos());
          tracker.recordPositions(positions);
        });
    time.runFor(2000);
    assertThat(tracker.getReadBarrier()).isEqualTo(ReceivedBarrier.NONE);
    assertThat(tracker.findProbeProblem(time.getNanos())).contains("ends below");
  }

  @Test
  void reportsNoBarrierPastARecordThatWasCompactedUnread() {
    startSimulation(1, true);
    time.runFor(1000);
    for (int i = 0; i < 5; i++) {
      kafka.produceRecord();
      kafka.records.getLast().isCompacted = true;
    }
    time.runFor(3000);
    PARTS.forEach(part -> processes.add(new ReaderProcess(part)));
    time.runFor(1000);
    assertThat(host.violations).isEmpty();
  }

  @Test
  void unknownStartIsNoLossForATopicThatIsReadFromItsBeginning() {
    startSimulation(1, true);
    host.store.applyCommand(
        new TopicCommand.Start(TopicState.createUnknownStart(SimulatedHost.KEY), null));
    time.runFor(2000);
    assertRecovery();
  }

  @Test
  void keepsTheLossOfAnUnknownStartEvenIfItWasAcceptedEarly() {
    start = StreamTopic.Start.LATEST;
    startSimulation(1, true);
    host.store.applyCommand(
        new TopicCommand.Start(TopicState.createUnknownStart(SimulatedHost.KEY), null));
    host.acceptLoss();
    time.runFor(2000);

    TopicState state = host.store.listStates().getFirst();
    assertThat(state.hasUnknownStart()).isFalse();
    assertThat(state.loss()).contains("start: latest");
  }

  @Test
  void restoredTopicIsNotReadUntilItsStreamHasTheAddedField() {
    startSimulation(1, true);
    time.runFor(2000);
    processes.forEach(process -> process.isKilled = true);
    time.runFor(4000);
    Catalog later =
        PipelineCompiler.apply(
                host.catalog,
                "streams: {payments: {retention: 1d, fields: {c: long, m: long, a: long}, keys: {card: c, merchant: m}, topic: {cluster: main, name: p}}}",
                0)
            .catalog();
    TopicState state = host.store.listStates().getFirst();
    host.catalog = LaterTopics.recordChanges(host.catalog, List.of(later), 0);
    PARTS.forEach(part -> processes.add(new ReaderProcess(part)));
    time.runFor(4000);
    assertThat(host.store.listStates().getFirst().positions()).isEqualTo(state.positions());

    host.catalog = later.withPostBackupChanges(host.catalog.getPostBackupChanges());
    time.runFor(4000);
    assertRecovery();
  }

  private void startSimulation(int seed, boolean hasSlack) {
    random = new SplittableRandom(seed);
    kafka = new SimulatedKafka(time, random);
    host = new SimulatedHost(time, random, kafka);
    host.hasSlack = hasSlack;
    IntStream.range(0, 100).forEach(_ -> kafka.produceRecord());
    time.repeatTask(
        () -> random.nextInt(20),
        () -> {
          if (isProducing) {
            kafka.produceRecord();
          }
        });
    PARTS.forEach(part -> processes.add(new ReaderProcess(part)));
  }

  private void injectFault(int durationMillis) {
    int index = random.nextInt(PARTS.size());
    switch (random.nextInt(13)) {
      case 0 -> kafka.addPartition();
      case 1 -> kafka.runTransaction(durationMillis / 4);
      case 2 -> kafka.deleteOldRecords();
      case 3, 4 -> kafka.deposeBroker(durationMillis);
      case 5 -> processes.set(index, new ReaderProcess(PARTS.get(index))).isKilled = true;
      case 6 -> {
        ReaderProcess former = processes.set(index, new ReaderProcess(PARTS.get(index)));
        former.resumeMillis = time.getMillis() + durationMillis;
        time.scheduleTask(durationMillis + 2000L, () -> former.isKilled = true);
      }
      case 7 -> host.acceptLoss();
      case 8 -> kafka.compactRecentRecord();
      default ->
          host.stallEndMillis[random.nextInt(host.stallEndMillis.length)] =
              time.getMillis() + durationMillis;
    }
  }

  private void assertRecovery() {
    isProducing = false;
    time.runFor(4000);
    host.checkInvalidRecordsAreStored();
    assertThat(host.violations.stream().limit(3)).isEmpty();
    for (int partition = 0; partition < SimulatedHost.PARTITION_COUNT; partition++) {
      assertThat(computeAgeMillis(partition)).isLessThan(250);
    }
  }

  private long computeAgeMillis(int partition) {
    return PARTS.stream()
        .mapToLong(part -> host.computeAgeMillis(part, partition))
        .max()
        .orElseThrow();
  }
}

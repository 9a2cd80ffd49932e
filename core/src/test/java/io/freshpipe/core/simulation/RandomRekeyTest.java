package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventBuilder;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.RekeyProgress.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Adds a key under random faults, while events arrive in every way. {@code -Dseeds=N} runs more
 * seeds.
 */
class RandomRekeyTest {
  private static final List<Phase> HANDOVER_PHASES =
      List.of(Phase.OFFERING, Phase.REQUIRING, Phase.COMPLETING, Phase.RELEASING, Phase.CONFIRMING);
  private static final int IP_COUNT = 7;
  private static final String ERASED_IP = "ip-0";
  private static final String ERASED_CARD = "c-0";
  private static final WriteOptions OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

  private final List<Payment> payments = new ArrayList<>();
  private final Map<SimulatedClient, EventBuilder> outdatedBuilders = new LinkedHashMap<>();
  private RekeyFixture fixture;
  private Timeline timeline;
  private RandomGenerator random;
  private boolean isLoadStopped;
  private int tieCount;
  private boolean hasErasures;
  private int featureLevel = FeatureLevels.SUPPORTED.max();

  private final class Payment {
    final long amount = payments.size();
    // The times are distinct, so that they alone define the order.
    final long time = (timeline.getWallMillis() / 10_000 - random.nextInt(1, 30)) * 10_000 + amount;
    final String card = random.nextInt(4) == 0 ? null : "c-" + random.nextInt(20);
    final String device =
        card != null && random.nextInt(4) == 0 && !isErasedCard(card)
            ? null
            : "d-" + random.nextInt(20);
    final String ip =
        random.nextInt(8) == 0
            ? (random.nextBoolean() ? null : "")
            : "ip-" + random.nextInt(IP_COUNT);
    int pendingWriteCount;
    long acknowledgedNanos = Long.MAX_VALUE;
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 3);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyEventCountsOnceUnderTheNewKey(long seed) {
    runRekey(seed);
  }

  /** A card and an address are erased at any time, and events are resent without their card. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void erasuresAndResendsLeaveEveryOtherEventOnce(long seed) {
    hasErasures = true;
    runRekey(seed);
  }

  /** Before {@code finalize-upgrade}, a rekey ends with a hold instead of a handover. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyEventCountsOnceAfterAHold(long seed) {
    featureLevel = FeatureLevels.FOURTH;
    runRekey(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void erasuresAndResendsLeaveEveryOtherEventOnceAfterAHold(long seed) {
    featureLevel = FeatureLevels.FOURTH;
    hasErasures = true;
    runRekey(seed);
  }

  private void runRekey(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    try (RekeyFixture opened =
        new RekeyFixture(new DirectedCluster(cluster), random.nextInt(10, 200))) {
      fixture = opened;
      timeline = fixture.timeline;
      if (hasErasures) {
        // With this stream, an address can be erased before the key is added.
        fixture.test.applyPipeline(
            1, "streams: {logins: {retention: 35d, fields: {ip: string}, keys: {ip: ip}}}");
        timeline.schedule(random.nextLong(8 * SECOND), () -> eraseKey("ip", ERASED_IP));
        timeline.schedule(random.nextLong(8 * SECOND), () -> eraseKey("card", ERASED_CARD));
      }
      List<SimulatedClient> clients =
          Stream.generate(fixture.test::connectClient).limit(3).toList();
      timeline.runFor(SECOND);
      clients.forEach(client -> outdatedBuilders.put(client, createBuilder(client)));
      runLoad(clients);
      timeline.runFor(2 * SECOND);

      FaultInjector faults =
          new FaultInjector(
              cluster, clients.stream().map(SimulatedClient::getId).toList(), _ -> {});
      faults.start();
      timeline.schedule(random.nextLong(2 * SECOND), this::applyKey);
      timeline.runFor(random.nextLong(4 * SECOND, 8 * SECOND));
      faults.stop();
      isLoadStopped = true;
      waitUntil("the faults end", faults::areFaultsOver);
      cluster.getMachines().forEach(SimulatedMachine::startProcess);
      waitUntil("the view is READY", fixture::isViewReady);
      waitUntil(
          "all events are acknowledged",
          () -> payments.stream().allMatch(payment -> payment.pendingWriteCount == 0));
      if (hasErasures) {
        waitUntil(
            "both keys are erased", () -> findErasureTime("ip") > 0 && findErasureTime("card") > 0);
        checkFinalAnswer(clients.getFirst(), ERASED_IP);
        waitUntil(
            "the erasures are complete",
            () -> getErasures().progress().purgedId() == getErasures().lastId());
      }

      IntStream.range(0, IP_COUNT)
          .forEach(index -> checkFinalAnswer(clients.getFirst(), "ip-" + index));
    }
  }

  /** The faults begin in any phase of the handover, and the load lasts until after the rekey. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void tiesOfOneFirstKeyFollowTheOrderOfTheCalls(long seed) {
    checkTies(seed);
  }

  /** The faults begin near the hold. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void tiesOfOneFirstKeyFollowTheOrderOfTheCallsAfterAHold(long seed) {
    featureLevel = FeatureLevels.FOURTH;
    checkTies(seed);
  }

  private void checkTies(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    try (RekeyFixture opened = new RekeyFixture(new DirectedCluster(cluster), 200)) {
      fixture = opened;
      timeline = fixture.timeline;
      SimulatedClient client = fixture.test.connectClient();
      timeline.runFor(SECOND);
      List<WriteResult> results = new ArrayList<>();
      writeTies(client, timeline.getWallMillis(), results);
      timeline.runFor(500 * MILLISECOND);
      applyKey();
      fixture.waitUntilPhase(
          featureLevel == FeatureLevels.FOURTH
              ? Phase.FENCING
              : HANDOVER_PHASES.get(random.nextInt(HANDOVER_PHASES.size())));
      if (seed % 3 != 0) {
        timeline.runFor(random.nextLong(100 * MILLISECOND));
        SimulatedMachine machine = cluster.pickMachine();
        machine.killProcess();
        timeline.schedule(random.nextLong(3 * SECOND), machine::startProcess);
      }
      if (seed % 3 == 2) {
        FaultInjector faults = new FaultInjector(cluster, List.of(client.getId()), _ -> {});
        faults.start();
        timeline.runFor(3 * SECOND);
        faults.stop();
        waitUntil("the faults end", faults::areFaultsOver);
        cluster.getMachines().forEach(SimulatedMachine::startProcess);
      }
      waitUntil("the view is READY", fixture::isViewReady);
      isLoadStopped = true;
      waitUntil("all writes have ended", () -> results.size() == tieCount);

      assertThat(results).allMatch(WriteResult::isAcknowledged);
      for (int index = 0; index < IP_COUNT; index++) {
        List<Long> amounts =
            LongStream.iterate(index, amount -> amount < tieCount, amount -> amount + IP_COUNT)
                .boxed()
                .toList()
                .reversed();
        assertThat(readFresh(client, "ip-" + index).features().getValues())
            .containsEntry("count", (long) amounts.size())
            .containsEntry("amounts", amounts.subList(0, Math.min(1000, amounts.size())));
      }
    }
  }

  private void writeTies(SimulatedClient client, long eventTime, List<WriteResult> results) {
    if (isLoadStopped) {
      return;
    }
    int amount = tieCount++;
    Map<String, ?> event =
        Map.of(
            "event_id",
            "p-" + amount,
            "event_time",
            eventTime,
            "amount",
            amount,
            "card",
            "c-" + amount % IP_COUNT,
            "ip",
            "ip-" + amount % IP_COUNT);
    WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));
    client.runOnLoop(
        () ->
            client.getCore().write(List.of(client.encodePayment(event)), options, results::addAll));
    timeline.schedule(
        random.nextLong(4 * MILLISECOND), () -> writeTies(client, eventTime, results));
  }

  private SimulatedCluster createCluster(long seed) {
    random = new SplittableRandom(seed);
    return new SimulatedCluster(
        random,
        Scenario.RANDOM_FAULTS.createShape(random, seed % 5 == 0),
        id -> id,
        _ -> seed % 3 == 0 ? random.nextInt(4) : 0,
        null,
        null,
        featureLevel);
  }

  private void applyKey() {
    if (fixture.findKey() == null) {
      fixture.cluster.sendAdminCommand(
          fixture.cluster.pickMachine(), new AdminCommand.Apply(RekeyFixture.NEW_KEY, 0), _ -> {});
      timeline.schedule(SECOND, this::applyKey);
    }
  }

  /** An event that is erased under all of its keys can be missing, so this card's have a device. */
  private boolean isErasedCard(String card) {
    return hasErasures && card.equals(ERASED_CARD);
  }

  private void eraseKey(String entity, String key) {
    if (findErasureTime(entity) == 0) {
      fixture.cluster.sendAdminCommand(
          fixture.cluster.pickMachine(),
          new AdminCommand.Erase(entity, key, true, 1, random.nextLong()),
          _ -> {});
      timeline.schedule(SECOND, () -> eraseKey(entity, key));
    }
  }

  private Erasures getErasures() {
    return fixture.cluster.getNewestMetadata().catalog().getErasures();
  }

  private long findErasureTime(String entity) {
    return getErasures().entries().stream()
        .filter(erasure -> erasure.entity().equals(entity))
        .mapToLong(Erasure::timeMillis)
        .max()
        .orElse(0);
  }

  private void runLoad(List<SimulatedClient> clients) {
    if (!isLoadStopped) {
      writePayment(fixture.cluster.pickOne(clients));
    }
    if (fixture.findKey() != null && random.nextInt(4) == 0) {
      checkAnswer(fixture.cluster.pickOne(clients), "ip-" + random.nextInt(IP_COUNT));
    }
    timeline.schedule(random.nextLong(16 * MILLISECOND), () -> runLoad(clients));
  }

  private static EventBuilder createBuilder(SimulatedClient client) {
    return client.getCore().getEncoder().newEventBuilder(STREAM, OptionalLong.empty());
  }

  private void writePayment(SimulatedClient client) {
    Payment payment = new Payment();
    payments.add(payment);
    EncodedEvent event = encodePayment(client, payment, payment.card);
    // A topic's reader writes each key apart.
    List<EncodedEvent> parts =
        random.nextInt(4) == 0
            ? event.getRecords().stream()
                .map(record -> event.selectEntity(record.entity()))
                .toList()
            : List.of(event);
    boolean isBackfill = random.nextInt(3) == 0;
    payment.pendingWriteCount = parts.size();
    parts.forEach(part -> writeUntilAcknowledged(client, payment, part, isBackfill));
  }

  private EncodedEvent encodePayment(SimulatedClient client, Payment payment, String card) {
    return (random.nextBoolean() ? outdatedBuilders.get(client) : createBuilder(client))
        .begin("p-" + payment.amount, payment.time)
        .setLong(0, payment.amount)
        .setString(1, card)
        .setString(2, payment.device)
        .setString(3, payment.ip)
        .build();
  }

  private void writeUntilAcknowledged(
      SimulatedClient client, Payment payment, EncodedEvent event, boolean isBackfill) {
    Consumer<List<WriteResult>> callback =
        results -> {
          assertThat(results.getFirst().status())
              .as("%s", results)
              .isNotEqualTo(WriteStatus.REJECTED);
          if (!results.getFirst().isAcknowledged()) {
            timeline.schedule(
                SECOND, () -> writeUntilAcknowledged(client, payment, event, isBackfill));
          } else if (--payment.pendingWriteCount == 0) {
            payment.acknowledgedNanos = Math.min(payment.acknowledgedNanos, timeline.getNowNanos());
            if (hasErasures && payment.device != null && random.nextInt(3) == 0) {
              payment.pendingWriteCount = 1;
              writeUntilAcknowledged(client, payment, encodePayment(client, payment, null), false);
            }
          }
        };
    client.runOnLoop(
        isBackfill
            ? () -> client.getCore().writeBackfill(List.of(event), OPTIONS, callback)
            : () -> client.getCore().write(List.of(event), OPTIONS, callback));
  }

  private void checkAnswer(SimulatedClient client, String ip) {
    Consumer<DecisionContext> callback =
        context -> {
          ReadResult result = context.results().getFirst();
          if (result.status() == ReadStatus.FRESH) {
            long coveredNanos =
                timeline.getNowNanos() - result.stalenessBoundMillis().getAsLong() * MILLISECOND;
            List<?> amounts = (List<?>) result.features().getValue("amounts");
            assertThat(Set.copyOf(amounts)).hasSameSizeAs(amounts);
            assertThat(
                    selectPayments(ip)
                        .filter(payment -> payment.acknowledgedNanos < coveredNanos)
                        .map(payment -> payment.amount))
                .allMatch(amounts::contains, "is in the fresh answer");
          }
        };
    ReadOptions options =
        ReadOptions.DEFAULT.withConsistency(Consistency.SESSION).withSession(new Session());
    client.runOnLoop(
        () -> client.getCore().read(List.of(new KeyRead("ips", ip)), options, callback));
  }

  private ReadResult readFresh(SimulatedClient client, String ip) {
    ReadResult result = fixture.test.readKey(client, new KeyRead("ips", ip));
    for (int attempt = 0; attempt < 60 && result.status() != ReadStatus.FRESH; attempt++) {
      timeline.runFor(SECOND);
      result = fixture.test.readKey(client, new KeyRead("ips", ip));
    }
    return result;
  }

  private void checkFinalAnswer(SimulatedClient client, String ip) {
    ReadResult result = readFresh(client, ip);
    List<Long> amounts =
        selectPayments(ip)
            .sorted(Comparator.comparingLong(payment -> -payment.time))
            .map(payment -> payment.amount)
            .toList();
    assertThat(result.features().getValues())
        .as("%s", result.error())
        .isEqualTo(
            Map.of(
                "count",
                (long) amounts.size(),
                "total",
                amounts.stream().mapToLong(Long::longValue).sum(),
                "amounts",
                amounts));
  }

  private Stream<Payment> selectPayments(String ip) {
    long erasureTime = ip.equals(ERASED_IP) ? findErasureTime("ip") : 0;
    return payments.stream().filter(payment -> ip.equals(payment.ip) && payment.time > erasureTime);
  }

  private void waitUntil(String goal, BooleanSupplier condition) {
    assertThat(timeline.runUntil(condition, 150 * SECOND))
        .as("%s; the key is %s", goal, fixture.findKey())
        .isTrue();
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Producers, scorers, a backfill and an operator who replays, promotes and drops versions. */
final class Workload {
  private static final int CARD_COUNT = 8;
  private static final int MERCHANT_COUNT = 2;

  /** With the longest write timeout, this stays within the 2 minutes of the promise. */
  private static final long MAX_RESTAMP_AGE_NANOS = 80 * SECOND;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final List<SimulatedClient> clients;
  private final ClientHistory history;
  private final Operator operator;
  private final List<Map<String, Object>> sentPayments = new ArrayList<>();
  // Live payments whose resend may carry a new event time, oldest first.
  private final ArrayDeque<SentPayment> restampablePayments = new ArrayDeque<>();
  private final List<Map<String, Object>> acceptedLivePayments = new ArrayList<>();
  private final List<String> probedCardViews = new ArrayList<>();
  private int eventCount;
  private boolean isPingBackfillOnly;
  private int pendingWriteCount;
  private boolean isStopped;
  private boolean isPaused;
  private int gapFactor = 1;

  private record SentPayment(Map<String, Object> event, long sentNanos) {}

  Workload(SimulatedCluster cluster, List<SimulatedClient> clients, ClientHistory history) {
    this.cluster = cluster;
    this.timeline = cluster.getTimeline();
    this.random = cluster.getRandom();
    this.clients = clients;
    this.history = history;
    operator = new Operator(cluster);
  }

  Operator getOperator() {
    return operator;
  }

  void start() {
    repeatAction(random.nextLong(15, 80) * MILLISECOND, this::writeLiveEvents);
    repeatAction(
        random.nextLong(10, 60) * MILLISECOND,
        () -> readKeys(cluster.pickOne(clients), pickDecision(), random.nextInt(3) == 0, _ -> {}));
    repeatAction(random.nextLong(40, 300) * MILLISECOND, this::decideOnPayments);
    repeatAction(random.nextLong(100, 500) * MILLISECOND, this::writeRestampedPayment);
    repeatAction(random.nextLong(300, 3000) * MILLISECOND, this::backfillEvents);
    repeatAction(random.nextLong(200, 1500) * MILLISECOND, operator::operateViews);
    repeatAction(random.nextLong(1000, 4000) * MILLISECOND, operator::addField);
    repeatAction(random.nextLong(500, 3000) * MILLISECOND, operator::operateGroupedView);
    repeatAction(random.nextLong(100, 600) * MILLISECOND, this::backfillPings);
    repeatAction(100 * MILLISECOND, () -> probeReplicas(cluster.pickOne(listAllReads())));
  }

  /** Adds {@code transfers}, and an operator who erases their keys and adds one. */
  void startKeyChanges(TransferWorkload transfers) {
    // A split can wait for batches of erasures, which would take long to simulate at the full load.
    timeline.schedule(20 * SECOND, () -> gapFactor = 8);
    repeatAction(random.nextLong(30, 120) * MILLISECOND, transfers::writeNewTransfer);
    repeatAction(random.nextLong(60, 400) * MILLISECOND, transfers::resendTransfer);
    repeatAction(random.nextLong(20, 80) * MILLISECOND, transfers::readRandomKey);
    repeatAction(random.nextLong(1000, 6000) * MILLISECOND, operator::addKey);
    repeatAction(
        random.nextLong(1000, 5000) * MILLISECOND,
        () -> operator.eraseKey(transfers, random.nextBoolean()));
  }

  void stop() {
    isStopped = true;
  }

  void setPaused(boolean paused) {
    isPaused = paused;
  }

  /** Stops live writes, which delay a segment's retention by 3 minutes, and backfills pings. */
  void setPingBackfillOnly(boolean pingBackfillOnly) {
    isPingBackfillOnly = pingBackfillOnly;
  }

  void probeAllReplicas() {
    listAllReads().forEach(this::probeReplicas);
  }

  /** Writes one live batch of new payments. */
  void writePayments(int paymentCount) {
    writeEvents(
        SimulatedPipeline.PAYMENTS,
        Stream.generate(() -> createEvent(timeline.getWallMillis())).limit(paymentCount).toList(),
        false,
        _ -> {});
  }

  /** Writes payments whose acknowledgments are not checked, since the scenario loses them. */
  void writeUncheckedPayments(int clientIndex, int paymentCount) {
    SimulatedClient client = clients.get(clientIndex);
    List<EncodedEvent> events =
        Stream.generate(() -> createEvent(timeline.getWallMillis()))
            .limit(paymentCount)
            .map(
                event ->
                    client
                        .getCore()
                        .getEncoder()
                        .encode(SimulatedPipeline.PAYMENTS, event, OptionalLong.empty()))
            .toList();
    client.runOnLoop(() -> client.getCore().write(events, WriteOptions.DEFAULT, _ -> {}));
  }

  boolean hasPendingWrites() {
    return pendingWriteCount > 0;
  }

  /** Returns a read of every key. */
  List<KeyRead> listAllReads() {
    return Stream.concat(
            IntStream.range(0, CARD_COUNT).mapToObj(i -> new KeyRead("card", "c-" + i)),
            IntStream.range(0, MERCHANT_COUNT).mapToObj(i -> new KeyRead("merchant", "m-" + i)))
        .toList();
  }

  void readByAllClients(List<KeyRead> reads, Consumer<ReadResult> onResult) {
    clients.forEach(client -> readKeys(client, reads, false, onResult));
  }

  void readKeys(
      SimulatedClient client,
      List<KeyRead> reads,
      boolean isLatest,
      Consumer<ReadResult> onResult) {
    long sentNanos = timeline.getNowNanos();
    List<Long> requiredOffsets =
        reads.stream()
            .map(read -> isLatest ? history.getAcknowledgedOffset(read.key()) : 0)
            .toList();
    ReadOptions options =
        ReadOptions.DEFAULT
            .withConsistency(isLatest ? Consistency.LATEST : Consistency.SESSION)
            .withOnStale(random.nextBoolean() ? OnStale.MARK : OnStale.REFUSE);
    client.runOnLoop(
        () ->
            client
                .getCore()
                .read(
                    reads,
                    options,
                    decision -> {
                      history.recordSessionReset(client.getId(), decision);
                      for (int i = 0; i < reads.size(); i++) {
                        history.recordRead(
                            client.getId(), decision.results().get(i), requiredOffsets.get(i));
                        onResult.accept(decision.results().get(i));
                      }
                      if (!isLatest) {
                        history.checkReadAvailability(sentNanos, decision.results());
                      }
                    }));
  }

  /** Writes a payment to every card, and counts each acknowledgment. */
  void writeToAllCards(Runnable onAcknowledged) {
    for (int i = 0; i < CARD_COUNT; i++) {
      Map<String, Object> event = createEvent(timeline.getWallMillis() - random.nextInt(600_000));
      event.put("card", "c-" + i);
      writeEvents(
          SimulatedPipeline.PAYMENTS,
          List.of(event),
          false,
          result -> {
            if (result.isAcknowledged()) {
              onAcknowledged.run();
            }
          });
    }
  }

  int getCardCount() {
    return CARD_COUNT;
  }

  /** Returns the reads of one decision: of different keys, or of one card's probed views. */
  private List<KeyRead> pickDecision() {
    if (!probedCardViews.isEmpty() && random.nextBoolean()) {
      String card = "c-" + random.nextInt(CARD_COUNT);
      return probedCardViews.stream()
          .filter(
              view ->
                  operator.listVersions(view).stream()
                      .anyMatch(entry -> entry.active() && entry.state() == ViewState.READY))
          .map(view -> new KeyRead(view, card))
          .toList();
    }
    Map<String, KeyRead> readsByKey = new LinkedHashMap<>();
    for (int count = random.nextInt(4) == 0 ? 3 : 1; count > 0; count--) {
      KeyRead read = pickVersion(cluster.pickOne(listAllReads()));
      readsByKey.put(read.key(), read);
    }
    return List.copyOf(readsByKey.values());
  }

  private KeyRead pickVersion(KeyRead read) {
    List<ViewEntry> versions =
        operator.listVersions(read.view()).stream()
            .filter(view -> view.state() == ViewState.READY)
            .toList();
    return versions.isEmpty() || random.nextBoolean()
        ? read
        : new KeyRead(read.view(), cluster.pickOne(versions).definition().version(), read.key());
  }

  private void repeatAction(long meanGapNanos, Runnable action) {
    timeline.schedule(
        (long) (gapFactor * meanGapNanos * random.nextExponential()),
        () -> {
          if (!isStopped) {
            if (!isPaused) {
              action.run();
            }
            repeatAction(meanGapNanos, action);
          }
        });
  }

  /** Makes each probe of a card read {@code view} too. */
  void addProbedCardView(String view) {
    probedCardViews.add(view);
  }

  private void probeReplicas(KeyRead read) {
    for (String view : read.view().equals("card") ? probedCardViews : List.<String>of()) {
      ReplicaProbe.readAllReplicas(
          cluster, new KeyRead(view, read.key()), history.getFeatureChecker());
    }
    ReplicaProbe.readAllReplicas(cluster, read, history.getFeatureChecker());
    for (long group = 0;
        read.view().equals("card") && group < SimulatedPipeline.GROUP_COUNT;
        group++) {
      ReplicaProbe.readAllReplicas(
          cluster,
          new KeyRead(SimulatedPipeline.GROUPED_VIEW, read.key()).withGroup(group),
          history.getFeatureChecker());
    }
  }

  private void backfillPings() {
    if (isPingBackfillOnly || random.nextInt(5) == 0) {
      writeEvents(
          SimulatedPipeline.PINGS,
          Stream.generate(() -> createPing(SimulatedPipeline.PING_RETENTION_MILLIS))
              .limit(random.nextInt(1, 10))
              .toList(),
          true,
          _ -> {});
    }
  }

  /** Most fields are rarely set, so that a key's last value is often near the end of retention. */
  private Map<String, Object> createPing(long maxAgeMillis) {
    Map<String, Object> ping =
        createEvent(timeline.getWallMillis() - random.nextLong(-500, maxAgeMillis));
    ping.remove("merchant");
    ping.put("tier", random.nextInt(6) == 0 ? "tier-" + random.nextInt(20) : null);
    for (int index = 0; index < operator.getConfirmedFieldCount(); index++) {
      if (random.nextInt(index + 1 == operator.getConfirmedFieldCount() ? 2 : 12) == 0) {
        ping.put(SimulatedPipeline.ADDED_FIELDS.get(index), (long) eventCount);
      }
    }
    return ping;
  }

  private void writeLiveEvents() {
    if (isPingBackfillOnly) {
      return;
    }
    if (random.nextInt(5) == 0) {
      writeEvents(SimulatedPipeline.PINGS, List.of(createPing(1000)), false, _ -> {});
      return;
    }
    List<Map<String, Object>> events = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      long lagMillis =
          switch (random.nextInt(10)) {
            case 0 -> random.nextLong(3_000_000);
            case 1 -> -random.nextLong(200_000);
            default -> timeline.getWallMillis() % 50;
          };
      events.add(pickPayment(timeline.getWallMillis() - lagMillis));
    }
    writeEvents(SimulatedPipeline.PAYMENTS, events, false, _ -> {});
  }

  /** Decides on concurrent payments of one card, and sends some of them again later. */
  private void decideOnPayments() {
    String card = "c-" + random.nextInt(CARD_COUNT);
    for (int count = random.nextInt(4) == 0 ? 4 : 1; count > 0 && !isPingBackfillOnly; count--) {
      long lagMillis = random.nextInt(10) == 0 ? random.nextLong(-200_000, 3_000_000) : 0;
      Map<String, Object> payment = createEvent(timeline.getWallMillis() - lagMillis);
      payment.put("card", card);
      decideOnPayment(payment, false);
      if (random.nextBoolean()) {
        timeline.schedule(
            random.nextLong(random.nextBoolean() ? 20 * MILLISECOND : 2500 * MILLISECOND),
            () -> {
              if (!isStopped && !isPaused && !isPingBackfillOnly) {
                decideOnPayment(payment, random.nextInt(4) > 0);
              }
            });
      }
    }
  }

  /** Sends one decision with a new payment, even after {@link #stop}. */
  void decideOnNewPayment() {
    decideOnPayment(createEvent(timeline.getWallMillis()), false);
  }

  private void decideOnPayment(Map<String, Object> payment, boolean isRetry) {
    SimulatedClient client = cluster.pickOne(clients);
    List<KeyRead> reads = new ArrayList<>();
    for (String entity : SimulatedPipeline.ENTITIES) {
      KeyRead read = pickVersion(new KeyRead(entity, (String) payment.get(entity)));
      reads.add(random.nextBoolean() ? read : KeyRead.ofEvent(entity, read.version()));
    }
    if (!operator.listVersions(SimulatedPipeline.GROUPED_VIEW).isEmpty()) {
      reads.add(KeyRead.ofEvent(SimulatedPipeline.GROUPED_VIEW));
    }
    EncodedEvent event = client.encodePayment(payment);
    ReadOptions options =
        ReadOptions.DEFAULT
            .withOnStale(random.nextBoolean() ? OnStale.MARK : OnStale.REFUSE)
            .withTimeout(Duration.ofSeconds(random.nextInt(1, 4)))
            .withFallback(
                timeline.getNowNanos() % 3 == 0 ? Consistency.SESSION : Consistency.LATEST);
    Consumer<DecisionContext> recorder =
        history.beginDecision(client.getId(), payment, event, options.fallback());
    pendingWriteCount++;
    client.runOnLoop(
        () ->
            client
                .getCore()
                .decide(
                    event, isRetry, reads, options, recorder.andThen(_ -> pendingWriteCount--)));
  }

  /** Writes a new payment, or resends a recent one with a new event time. */
  private void writeRestampedPayment() {
    if (isPingBackfillOnly) {
      return;
    }
    restampablePayments.removeIf(
        payment -> timeline.getNowNanos() - payment.sentNanos() > MAX_RESTAMP_AGE_NANOS);
    Map<String, Object> event;
    if (restampablePayments.isEmpty() || random.nextBoolean()) {
      event = createEvent(timeline.getWallMillis() - (random.nextBoolean() ? 0 : 600_000));
      restampablePayments.addLast(new SentPayment(event, timeline.getNowNanos()));
    } else {
      event = new LinkedHashMap<>(cluster.pickOne(List.copyOf(restampablePayments)).event());
      event.put("event_time", timeline.getWallMillis());
    }
    writeEvents(SimulatedPipeline.PAYMENTS, List.of(event), false, _ -> {});
  }

  private void backfillEvents() {
    List<Map<String, Object>> events = new ArrayList<>();
    // A large write becomes several log entries.
    int maxCount = random.nextInt(12) == 0 ? 500 : 30;
    for (int count = random.nextInt(1, maxCount); count > 0; count--) {
      events.add(
          pickPayment(
              timeline.getWallMillis() - random.nextLong(random.nextBoolean() ? 5000 : 4_000_000)));
    }
    if (!acceptedLivePayments.isEmpty()) {
      // A warehouse's copy of a live event may have its time truncated to seconds.
      Map<String, Object> copy = new LinkedHashMap<>(cluster.pickOne(acceptedLivePayments));
      copy.compute("event_time", (_, time) -> (Long) time / 1000 * 1000);
      events.add(copy);
    }
    writeEvents(SimulatedPipeline.PAYMENTS, events, true, _ -> {});
  }

  /** Returns a new payment, or sometimes an earlier one to resend. */
  private Map<String, Object> pickPayment(long eventTime) {
    if (!sentPayments.isEmpty() && random.nextInt(5) == 0) {
      // The latest one is often still uncommitted.
      return random.nextInt(3) == 0 ? sentPayments.getLast() : cluster.pickOne(sentPayments);
    }
    sentPayments.add(createEvent(eventTime));
    return sentPayments.getLast();
  }

  private Map<String, Object> createEvent(long eventTime) {
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("event_id", "e-" + ++eventCount);
    event.put("event_time", eventTime);
    event.put("amount", random.nextInt(10) == 0 ? null : Long.valueOf(eventCount));
    event.put("card", "c-" + random.nextInt(CARD_COUNT));
    event.put("merchant", "m-" + random.nextInt(MERCHANT_COUNT));
    return event;
  }

  private void writeEvents(
      String stream,
      List<Map<String, Object>> events,
      boolean isBackfill,
      Consumer<WriteResult> onResult) {
    SimulatedClient client = cluster.pickOne(clients);
    RoutingCore core = client.getCore();
    OptionalLong importStart =
        isBackfill ? OptionalLong.of(timeline.getWallMillis()) : OptionalLong.empty();
    List<EncodedEvent> encoded =
        events.stream().map(event -> core.getEncoder().encode(stream, event, importStart)).toList();
    WriteOptions options =
        WriteOptions.DEFAULT.withTimeout(
            Duration.ofNanos(random.nextBoolean() ? 5 * SECOND : 30 * SECOND));
    long sentNanos = timeline.getNowNanos();
    Map<String, Long> precedingOffsets = history.copyAcknowledgedOffsets();
    Consumer<List<WriteResult>> callback =
        results -> {
          pendingWriteCount--;
          if (!isBackfill) {
            history.checkWriteAvailability(sentNanos, encoded, results);
          }
          for (int i = 0; i < results.size(); i++) {
            history.recordWrite(events.get(i), encoded.get(i), results.get(i), precedingOffsets);
            if (!isBackfill
                && stream.equals(SimulatedPipeline.PAYMENTS)
                && results.get(i).status() == WriteStatus.ACCEPTED) {
              acceptedLivePayments.add(events.get(i));
            }
            onResult.accept(results.get(i));
          }
        };
    pendingWriteCount++;
    client.runOnLoop(
        () -> {
          if (isBackfill) {
            core.writeBackfill(encoded, options, callback);
          } else {
            core.write(encoded, options, callback);
          }
        });
  }
}

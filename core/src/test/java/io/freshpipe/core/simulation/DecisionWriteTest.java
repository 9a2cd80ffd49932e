package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A decision with a write reads its keys just before its event. */
class DecisionWriteTest {
  private static final int PARTITION_COUNT = 2;
  private static final KeyRead CARD = KeyRead.ofEvent("card");
  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 2h
          fields: {amount: long, card: string, merchant: string}
          keys: {card: card, merchant: merchant}
        refunds:
          retention: 2h
          fields: {merchant: string, card: string}
          keys: {card: card}
      views:
        card:
          version: %d
          entity: card
          features:
            count: {stream: payments, function: count, window: %dm}
            count_100ms: {stream: payments, function: count, window: 100ms, resolution: 1ms}
        merchant:
          version: 1
          entity: merchant
          features:
            count: {stream: payments, function: count, window: 1h}
        pair:
          version: 1
          entity: card
          group_by: [merchant]
          request: {amount: long}
          features:
            count: {stream: payments, function: count, window: 1h}
          derived:
            doubled_amount: 2 * request.amount
      """;

  private DirectedCluster nodes;
  private SimulatedClient client;
  private ReadOptions options = ReadOptions.DEFAULT;
  private int eventCount;

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "2, 1", "2, 2"})
  void concurrentPaymentsSeeConsecutiveCounts(int indexNodeCount, int version) {
    startCluster(indexNodeCount, LogTuning.DEFAULT);
    nodes.applyPipeline(1, PIPELINE.formatted(2, 30));
    nodes.waitUntilReady("card", 2);
    List<SimulatedClient> clients = List.of(client, nodes.connectClient());
    // The card is busy, so its row is cached, or too large for the event loop.
    nodes.writeEvents(
        client, "payments", IntStream.range(0, 3000).mapToObj(_ -> createPayment()).toList());
    nodes.timeline.runFor(SECOND);

    List<CompletableFuture<DecisionContext>> decisions = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      decisions.add(
          startDecision(
              clients.get(i % 2), createPayment(), false, KeyRead.ofEvent("card", version)));
    }

    List<ReadResult> results =
        decisions.stream().map(this::awaitDecision).map(DecisionWriteTest::getResult).toList();
    assertThat(results).allMatch(result -> result.beforeWrite() && result.version() == version);
    assertThat(results.stream().map(DecisionWriteTest::getCount).sorted())
        .containsExactlyElementsOf(LongStream.range(3000, 3400).boxed().toList());
  }

  @Test
  void aKeyTakesOneFrameAndItsBoundIsTheCallsDuration() {
    startCluster();
    decide(createPayment(), false, CARD);
    Map<String, Object> payment = createPayment();
    payment.remove("merchant");
    long frameCount = client.getCore().getMetrics(0).sentFrameCount();

    DecisionContext decision = decide(payment, false, CARD, KeyRead.ofEvent("card", 1));

    assertThat(client.getCore().getMetrics(0).sentFrameCount()).isEqualTo(frameCount + 1);
    assertThat(getResult(decision).offset()).isEqualTo(decision.write().offsets().get("card") - 1);
    assertThat(getResult(decision).evaluatedAt()).isEqualTo(decision.write().sourceTime());
    assertThat(decision.getStalenessBoundMillis().orElseThrow())
        .isBetween(decision.waitedMillis(), decision.waitedMillis() + 2);
  }

  @Test
  void aDecisionDoesNotWaitForAnotherOnesCommit() {
    startCluster();
    decide(createPayment(), false, CARD);
    nodes.cluster.getMachines().forEach(machine -> machine.setExtraDiskNanos(100 * MILLISECOND));
    int partition = client.encodePayment(createPayment()).getRecords().getFirst().partition();
    RaftGroup leader = getGroup(getGroup(1, partition).getLeaderId(), partition);
    var _ = startDecision(client, createPayment(), false, CARD);
    nodes.timeline.runFor(15 * MILLISECOND);
    long lastIndex = leader.getLastIndex();

    var _ = startDecision(client, createPayment(), false, CARD);
    nodes.timeline.runFor(15 * MILLISECOND);

    assertThat(leader.getCommitIndex()).isLessThan(lastIndex);
    assertThat(leader.getLastIndex()).isGreaterThan(lastIndex);
  }

  @Test
  void aRetryGetsItsFirstCopysContextAfterAChangeOfLeaderAndACompaction() {
    startCluster(0, new LogTuning(4096, 60 * SECOND, 250_000));
    decide(createPayment(), false, CARD);
    Map<String, Object> payment = createPayment();
    ReadResult first = getResult(decide(payment, false, CARD));
    long answeredNanos = nodes.timeline.getNowNanos();
    long index = getGroup(first.nodeId(), first.partition()).getLastIndex();
    getMachine(first.nodeId()).killProcess();
    nodes.writeEvents(
        client, "payments", IntStream.range(0, 2000).mapToObj(_ -> createPayment()).toList());
    nodes.waitUntil(
        () ->
            nodes.listNodesExcept(List.of(first.nodeId())).stream()
                .allMatch(id -> getGroup(id, first.partition()).getSnapshot().index() >= index));

    DecisionContext retry = decide(payment, true, CARD);

    assertThat(retry.write().status()).isEqualTo(WriteStatus.DUPLICATE);
    assertSamePosition(getResult(retry), first);
    assertThat(first.features().getValues()).containsEntry("count_100ms", 1L);
    assertThat(retry.getStalenessBoundMillis().orElseThrow() * MILLISECOND)
        .isBetween(
            nodes.timeline.getNowNanos() - answeredNanos,
            2 * (nodes.timeline.getNowNanos() - answeredNanos) + 200 * MILLISECOND);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "m-2")
  void aRetryHasTheGroupAndRequestFieldsOfItsStoredCopy(String retriedMerchant) {
    startCluster();
    KeyRead pair = KeyRead.ofEvent("pair");
    decide(createPayment(), false, pair);
    Map<String, Object> payment = createPayment();
    ReadResult first = getResult(decide(payment, false, pair));
    payment.put("merchant", retriedMerchant);
    payment.put("amount", 8);

    ReadResult retry = getResult(decide(payment, true, pair));

    assertSamePosition(retry, first);
    assertThat(retry.group()).containsExactly("m-1");
    assertThat(retry.features().getValues()).isEqualTo(Map.of("count", 1L, "doubled_amount", 14L));
  }

  @Test
  void aClientsOwnResendIsARetry() {
    startCluster();
    int leaderId = getResult(decide(createPayment(), false, CARD)).nodeId();
    nodes.cluster.getNetwork().cutLink(new Link(leaderId, client.getId()));
    CompletableFuture<DecisionContext> pending =
        startDecision(client, createPayment(), false, CARD);
    nodes.timeline.runFor(30 * MILLISECOND);
    getMachine(leaderId).killProcess();

    DecisionContext decision = awaitDecision(pending);

    assertThat(decision.write().status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(getResult(decision).beforeWrite()).isTrue();
    assertThat(getCount(getResult(decision))).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 2001"})
  void anyOtherDuplicateGetsALatestRead(boolean isRetry, long delayMillis) {
    startCluster();
    Map<String, Object> payment = createPayment();
    decide(payment, false, CARD);
    nodes.timeline.runFor(delayMillis * MILLISECOND);

    DecisionContext duplicate = decide(payment, isRetry, CARD);

    assertThat(duplicate.write().status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(duplicate.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(duplicate.waitedMillis()).isLessThan(100);
    assertThat(getResult(duplicate).beforeWrite()).isFalse();
    assertThat(getCount(getResult(duplicate))).isOne();
  }

  @Test
  void aDuplicateOfAnotherClientsEventGetsALatestRead() {
    startCluster();
    SimulatedClient producer = nodes.connectClient();
    Map<String, Object> payment = createPayment();
    nodes.writeEvents(producer, "payments", List.of(payment));

    DecisionContext duplicate = decide(payment, false, CARD);

    assertThat(duplicate.write().status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(getResult(duplicate).beforeWrite()).isFalse();
    assertThat(getCount(getResult(duplicate))).isOne();
  }

  @Test
  void aLatestReadHasAnEventThatIsAcknowledgedAfterItsFirstAnswer() {
    startCluster();
    SimulatedClient producer = nodes.connectClient();
    int leaderId = getResult(decide(createPayment(), false, CARD)).nodeId();
    nodes.cutLinks(List.of(leaderId), List.of(client.getId()));
    options = options.withTimeout(Duration.ofSeconds(8));
    Map<String, Object> payment = createPayment();
    CompletableFuture<DecisionContext> pending = startDecision(client, payment, false, CARD);
    nodes.timeline.runFor(6300 * MILLISECOND);
    nodes.writeEvents(producer, "payments", List.of(payment));
    nodes.restoreLinks();

    DecisionContext decision = awaitDecision(pending);

    assertThat(decision.write().status()).isEqualTo(WriteStatus.DUPLICATE);
    assertThat(getCount(getResult(decision))).isEqualTo(getResult(decision).beforeWrite() ? 1 : 2);
  }

  @Test
  void anInvalidEventGetsALatestReadOfItsKeys() {
    startCluster();
    decide(createPayment(), false, CARD);
    Map<String, Object> payment = createPayment();
    payment.put("amount", "much");

    DecisionContext decision = decide(payment, false, CARD, KeyRead.ofEvent("pair"));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.REJECTED);
    assertThat(decision.results())
        .allMatch(result -> !result.beforeWrite() && getCount(result) == 1);
  }

  @Test
  void anInvalidReadWritesNothing() {
    startCluster();

    for (KeyRead read : List.of(KeyRead.ofEvent("missing"), CARD.withFeatures("missing"))) {
      DecisionContext decision = decide(createPayment(), false, read, CARD);

      assertThat(decision.write().status()).isEqualTo(WriteStatus.REJECTED);
      assertThat(getResult(decision).error()).contains("'missing'");
    }
    DecisionContext refund = decideOnRefund(KeyRead.ofEvent("merchant"));
    assertThat(refund.write().status()).isEqualTo(WriteStatus.REJECTED);
    assertThat(getResult(refund).cause()).isEqualTo(ReadCause.INVALID_REQUEST);
    assertThat(getCount(getResult(decide(createPayment(), false, CARD)))).isZero();
  }

  @Test
  void keysGroupsAndRequestFieldsComeFromTheEvent() {
    startCluster();
    decide(createPayment(), false, CARD);
    KeyRead pair = KeyRead.ofEvent("pair");

    List<ReadResult> results =
        decide(
                createPayment(),
                false,
                pair,
                new KeyRead("pair", "c-1").withGroup("m-2"),
                new KeyRead("pair", "c-2").withGroup("m-1"))
            .results();

    assertThat(results).map(ReadResult::beforeWrite).containsExactly(true, true, false);
    assertThat(results).map(DecisionWriteTest::getCount).containsExactly(1L, 0L, 0L);
    assertThat(results)
        .allMatch(result -> result.features().getValues().get("doubled_amount").equals(14L));
    assertThat(results.getFirst().key()).isEqualTo("c-1");
    assertThat(results.getFirst().group()).containsExactly("m-1");
    assertThat(getCount(getResult(decideOnRefund(pair)))).isEqualTo(2);

    options = options.withRequest(Map.of("amount", 50));
    assertThat(getResult(decide(createPayment(), false, pair)).features().getValues())
        .containsEntry("doubled_amount", 100L);
  }

  @Test
  void aClientWithAnOutdatedCatalogPassesANewFieldOfTheEvent() {
    startCluster();
    nodes.applyPipeline(
        1,
        PIPELINE
            .formatted(1, 60)
            .replace(
                "{merchant: string, card: string}",
                "{merchant: string, card: string, amount: long}"));
    EncodedEvent refund = client.getCore().getEncoder().encode("refunds", createPayment());
    assertThat(refund.isProvisional()).isTrue();

    DecisionContext decision =
        awaitDecision(
            startDecision(
                client,
                refund,
                false,
                KeyRead.ofEvent("pair"),
                new KeyRead("pair", "c-2").withGroup("m-1")));

    assertThat(decision.results())
        .map(result -> result.features().getValues().get("doubled_amount"))
        .containsExactly(14L, 14L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void aClientWithAnOutdatedCatalogPassesANewFieldOfAComputedGroup(long delayMillis) {
    startCluster();
    nodes.applyPipeline(
        1,
        """
        views:
          amounts:
            version: 1
            entity: card
            group_by: [amount + 1]
            features: {count: {stream: payments, function: count, window: 1h}}
        """);
    nodes.waitUntilReady("amounts", 1);
    assertThat(getCount(getResult(decide(createPayment(), false, KeyRead.ofEvent("amounts")))))
        .isZero();
    nodes.timeline.runFor(delayMillis * MILLISECOND);
    nodes.applyPipeline(
        1,
        PIPELINE
            .formatted(1, 60)
            .replace(
                "{merchant: string, card: string}",
                "{merchant: string, card: string, amount: long}"));
    assertThat(client.getCore().getEncoder().encode("refunds", createPayment()).isProvisional())
        .isTrue();

    ReadResult result = getResult(decideOnRefund(KeyRead.ofEvent("amounts")));

    assertThat(getCount(result)).isOne();
    assertThat(result.beforeWrite()).isTrue();
  }

  @Test
  void aNullKeyOrGroupOfTheEventIsSkipped() {
    startCluster();
    Map<String, Object> payment = createPayment();
    payment.remove("merchant");

    DecisionContext decision =
        decide(payment, false, CARD, KeyRead.ofEvent("merchant"), KeyRead.ofEvent("pair"));

    assertThat(decision.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(decision.results())
        .map(ReadResult::status)
        .containsExactly(ReadStatus.FRESH, ReadStatus.SKIPPED, ReadStatus.SKIPPED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2500, 10_000})
  void aStalledPartitionFailsOnlyItsKey(int timeoutMillis) {
    startCluster();
    Map<String, Object> payment = createPayment();
    int cardPartition = client.encodePayment(payment).getRecords().getFirst().partition();
    for (int i = 0;
        client.encodePayment(payment).getRecords().getLast().partition() == cardPartition;
        i++) {
      payment.put("merchant", "m-" + i);
    }
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      slowStage(nodeId, Stage.LOG, 1 - cardPartition);
    }
    options = options.withTimeout(Duration.ofMillis(timeoutMillis));

    DecisionContext decision = decide(payment, false, CARD, KeyRead.ofEvent("merchant"));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(decision.results())
        .map(ReadResult::status)
        .containsExactly(ReadStatus.FRESH, ReadStatus.REFUSED);
    assertThat(decision.results()).map(ReadResult::beforeWrite).containsExactly(true, false);
  }

  @Test
  void aFollowerAnswersForALeaderWithAStalledIndex() {
    startCluster();
    ReadResult first = getResult(decide(createPayment(), false, CARD));
    slowStage(first.nodeId(), Stage.INDEX, first.partition());
    decide(createPayment(), false, CARD);

    DecisionContext decision = decide(createPayment(), false, CARD);

    assertThat(getResult(decision).beforeWrite()).isTrue();
    assertThat(getCount(getResult(decision))).isEqualTo(2);
    assertThat(decision.waitedMillis()).isLessThan(50);
  }

  @Test
  void decisionsWithAShortTimeoutLeaveASilentLeader() {
    startCluster();
    int leaderId = getResult(decide(createPayment(), false, CARD)).nodeId();
    nodes.cutLinks(List.of(leaderId), List.of(1, 2, 3, client.getId()));
    nodes.timeline.runFor(SECOND);
    options = options.withTimeout(Duration.ofMillis(45));
    decide(createPayment(), false, CARD);
    nodes.timeline.runFor(10 * MILLISECOND);

    assertThat(getResult(decide(createPayment(), false, CARD)).beforeWrite()).isTrue();
  }

  @Test
  void aLoadedClusterCommitsADecisionSoonerThanAnOrdinaryWrite() {
    startCluster();
    startLoad(nodes.connectClient());
    nodes.cluster.getMachines().forEach(each -> each.getProcess().getClock().setLoopLoad(0.55));
    nodes.timeline.runFor(2 * SECOND);

    long decisionMillis = 0;
    long writeMillis = 0;
    for (int i = 0; i < 20; i++) {
      nodes.timeline.runFor(i * MILLISECOND);
      long startMillis = nodes.timeline.getWallMillis();
      decide(createPayment(), false, KeyRead.ofEvent("card"));
      decisionMillis += nodes.timeline.getWallMillis() - startMillis;
      nodes.timeline.runFor(i * MILLISECOND);
      startMillis = nodes.timeline.getWallMillis();
      nodes.writeEvents(client, "payments", List.of(createPayment()));
      writeMillis += nodes.timeline.getWallMillis() - startMillis;
    }

    assertThat(decisionMillis).isLessThan(writeMillis * 2 / 3);
  }

  /** Writes 24,000 records a second. */
  private void startLoad(SimulatedClient producer) {
    nodes.startWrite(
        producer, "payments", Stream.generate(this::createPayment).limit(120).toList());
    nodes.timeline.schedule(10 * MILLISECOND, () -> startLoad(producer));
  }

  private void startCluster() {
    startCluster(0, LogTuning.DEFAULT);
  }

  private void startCluster(int indexNodeCount, LogTuning tuning) {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                PARTITION_COUNT,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                tuning));
    nodes.applyPipeline(1, PIPELINE.formatted(1, 60));
    List.of("card", "merchant", "pair").forEach(view -> nodes.waitUntilReady(view, 1));
    client = nodes.connectClient();
  }

  private Map<String, Object> createPayment() {
    Map<String, Object> payment =
        new HashMap<>(Map.of("card", "c-1", "merchant", "m-1", "amount", 7));
    payment.put("event_id", ++eventCount);
    payment.put("event_time", nodes.timeline.getWallMillis());
    return payment;
  }

  private DecisionContext decide(Map<String, Object> payment, boolean isRetry, KeyRead... reads) {
    return awaitDecision(startDecision(client, payment, isRetry, reads));
  }

  private DecisionContext decideOnRefund(KeyRead read) {
    EncodedEvent refund = client.getCore().getEncoder().encode("refunds", createPayment());
    return awaitDecision(startDecision(client, refund, false, read));
  }

  private CompletableFuture<DecisionContext> startDecision(
      SimulatedClient sender, Map<String, Object> payment, boolean isRetry, KeyRead... reads) {
    return startDecision(sender, sender.encodePayment(payment), isRetry, reads);
  }

  private CompletableFuture<DecisionContext> startDecision(
      SimulatedClient sender, EncodedEvent event, boolean isRetry, KeyRead... reads) {
    CompletableFuture<DecisionContext> decision = new CompletableFuture<>();
    sender.runOnLoop(
        () -> sender.getCore().decide(event, isRetry, List.of(reads), options, decision::complete));
    return decision;
  }

  private DecisionContext awaitDecision(CompletableFuture<DecisionContext> decision) {
    nodes.waitUntil(decision::isDone);
    return decision.join();
  }

  private void slowStage(int nodeId, Stage stage, int partition) {
    nodes
        .cluster
        .findProcess(nodeId)
        .getNode()
        .injectFault(new Fault.SlowStage(stage, partition, 20_000, 20_000));
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup getGroup(int nodeId, int partition) {
    return NodeInspector.findGroup(nodes.cluster.findProcess(nodeId).getNode(), partition);
  }

  private static void assertSamePosition(ReadResult actual, ReadResult expected) {
    assertThat(actual.beforeWrite()).as("%s", actual).isTrue();
    assertThat(actual.offset()).isEqualTo(expected.offset());
    assertThat(actual.evaluatedAt()).isEqualTo(expected.evaluatedAt());
    assertThat(actual.features().getValues()).isEqualTo(expected.features().getValues());
  }

  private static ReadResult getResult(DecisionContext decision) {
    return decision.results().getFirst();
  }

  private static long getCount(ReadResult result) {
    assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
    return (Long) result.features().getValues().get("count");
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourceProgress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which duplicates get the position of their stored copy, and which get a latest read. */
class DecisionPositionTest {
  private static final KeyRead CARD = KeyRead.ofEvent("card");
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string}, keys: {card: card}}
        changes: {retention: 2h, fields: {card: string}, keys: {card: card}, sources: [bank]}
      views:
        card:
          version: 1
          entity: card
          request: {amount: long}
          features:
            count: {stream: payments, function: count, window: 1h}
        combined:
          version: 1
          entity: card
          features:
            count: {stream: payments, function: count, window: 1h}
            change_count: {stream: changes, function: count, window: 1h}
      """;

  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT));
  private SimulatedClient client;
  private SimulatedClient producer;
  private ReadOptions options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(300));

  @BeforeEach
  void applyPipeline() {
    nodes.applyPipeline(1, PIPELINE);
    List.of("card", "combined").forEach(view -> nodes.waitUntilReady(view, 1));
    client = nodes.connectClient();
    producer = nodes.connectClient();
    nodes.writeEvents(producer, "payments", List.of(createPayment("initial")));
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "~"})
  void copyThatTheSessionHadSeenBeforeItsFirstSendGetsALatestRead(String tokenSuffix) {
    Map<String, Object> payment = createPayment("a");
    nodes.writeEvents(producer, "payments", List.of(payment, createPayment("b")));
    nodes.timeline.runFor(50 * MILLISECOND);
    long observedOffset = readCard().offset();
    options =
        options.withSession(
            Session.fromToken(client.getCore().getSession().toToken() + tokenSuffix));

    ReadResult result = sendDecision(payment, true, CARD).results().getFirst();

    assertThat(result.beforeWrite()).isFalse();
    assertThat(result.offset()).isEqualTo(observedOffset).isEqualTo(3);
  }

  /** The copy is in the leader's ids, in a follower's, in those of a restart, and in history. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "0, 3", "100, 3", "300, 0"})
  void duplicateReportsTheOffsetOfItsStoredCopy(int delaySeconds, int restartCount) {
    Map<String, Object> payment = createPayment("a");
    WriteResult first = nodes.writeEvents(producer, "payments", List.of(payment)).getFirst();
    nodes.writeEvents(producer, "payments", List.of(createPayment("b")));
    nodes.timeline.runFor(delaySeconds * SECOND + 7 * MILLISECOND);
    int leaderId = NodeInspector.findGroup(nodes.cluster.findProcess(1).getNode(), 0).getLeaderId();
    for (int i = 0; i < restartCount; i++) {
      SimulatedMachine machine = nodes.cluster.getMachines().get((leaderId - 1 + i) % 3);
      machine.killProcess();
      machine.startProcess();
    }

    WriteResult resend = nodes.writeEvents(producer, "payments", List.of(payment)).getFirst();

    assertThat(resend).matches(result -> result.status() == WriteStatus.DUPLICATE);
    assertThat(resend.offsets()).isEqualTo(first.offsets());
    assertThat(resend.sourceTime()).isEqualTo(first.sourceTime());
  }

  @Test
  void resendsWithANewTimeReportTheFirstCopyAndNotItsAlias() {
    WriteResult first =
        nodes.writeEvents(producer, "payments", List.of(createPayment("a"))).getFirst();
    Map<String, Object> payment = createPayment("a");

    for (int i = 0; i < 2; i++) {
      WriteResult resend = nodes.writeEvents(producer, "payments", List.of(payment)).getFirst();

      assertThat(resend.offsets()).isEqualTo(first.offsets());
      assertThat(resend.sourceTime()).isEqualTo(first.sourceTime());
    }
  }

  @Test
  void retryWithAnotherEventTimeKeepsItsPosition() {
    sendDecision(createPayment("a"), false, CARD);

    for (int retryCount = 0; retryCount < 10; retryCount++) {
      nodes.timeline.runFor(7 * MILLISECOND);
      ReadResult result = sendDecision(createPayment("a"), true, CARD).results().getFirst();

      assertThat(result.beforeWrite()).isTrue();
      assertThat(result.offset()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryKeepsItsPositionAfterReadsOfOtherKeys(boolean usesToken) {
    ReadResult result = retryAfterRead("c-2", usesToken);

    assertThat(result.beforeWrite()).isTrue();
    assertThat(result.offset()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryIsNotBelowAReadThatFollowedItsFirstSend(boolean usesToken) {
    ReadResult result = retryAfterRead("c-1", usesToken);

    assertThat(result.beforeWrite()).isFalse();
    assertThat(result.offset()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAfterASplitHasAPositionOnlyIfItStoresTheFirstCopy(boolean isStored) {
    readCard();
    String token = client.getCore().getSession().toToken();
    nodes.runCommand(1, new AdminCommand.SplitPartitions(2));
    nodes.timeline.runFor(60 * SECOND);
    client = nodes.connectClient();
    int cardIndex = 0;
    while (readCard("c-" + cardIndex).partition() == 0) {
      cardIndex++;
    }
    Map<String, Object> payment = new HashMap<>(createPayment("a"));
    payment.put("card", "c-" + cardIndex);
    if (isStored) {
      nodes.writeEvents(client, "payments", List.of(payment));
    }

    for (int retryCount = 0; retryCount < 2; retryCount++) {
      Session session = Session.fromToken(token);
      options = options.withSession(session);
      DecisionContext retry = sendDecision(payment, true, CARD);
      token = session.toToken();

      assertThat(retry.getStatus()).isEqualTo(ReadStatus.FRESH);
      assertThat(retry.results().getFirst().beforeWrite()).isEqualTo(!isStored);
    }
  }

  private ReadResult retryAfterRead(String key, boolean usesToken) {
    Session session = new Session();
    options = options.withSession(session);
    Map<String, Object> payment = createPayment("a");
    sendDecision(payment, false, CARD);
    session = usesToken ? Session.fromToken(session.toToken()) : session;
    options = options.withSession(session);
    assertThat(readCard(key).offset()).isEqualTo(2);
    options = options.withSession(usesToken ? Session.fromToken(session.toToken()) : session);
    return sendDecision(payment, true, CARD).results().getFirst();
  }

  @Test
  void positionIsNotBelowTheDecisionsEarlierResultForItsKey() {
    Map<String, Object> payment = createPayment("a");
    sendDecision(payment, false, CARD);
    nodes.writeEvents(producer, "payments", List.of(createPayment("b")));
    // Only a latest read of the first view includes this report.
    reportSource(
        new SourceProgress(
            nodes.timeline.getWallMillis(), reportSource(SourceProgress.NONE).barrier()));

    DecisionContext retry = sendDecision(payment, true, KeyRead.ofEvent("combined"), CARD);

    assertThat(retry.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(retry.results()).extracting(ReadResult::offset).containsExactly(3L, 3L);
  }

  @Test
  void retryDoesNotGetThePositionOfALaterEventWithItsId() {
    Map<String, Object> payment = createPayment("a");
    sendDecision(payment, false, CARD);
    nodes.timeline.runFor(135 * SECOND);
    assertThat(sendDecision(createPayment("a"), false, CARD).write().status())
        .isEqualTo(WriteStatus.ACCEPTED);
    options = options.withSession(new Session());

    DecisionContext retry = sendDecision(payment, true, CARD);

    assertThat(retry.results().getFirst().beforeWrite()).isFalse();
    assertThat(retry.results().getFirst().offset()).isEqualTo(3);
    assertThat(retry.waitedMillis()).isLessThan(100);
  }

  @Test
  void requestFieldThatOnlyAnOutdatedCatalogRejectsIsAccepted() {
    String secondVersion = PIPELINE.replaceFirst("version: 1", "version: 2");
    nodes.applyPipeline(1, secondVersion.replace("amount: long", "amount: double"));
    nodes.waitUntilReady("card", 2);
    client = nodes.connectClient();
    nodes.runCommand(1, new AdminCommand.Promote("card", 2, /* force= */ true));
    options = options.withConsistency(Consistency.LATEST);
    options = options.withRequest(Map.of("amount", 12.5));

    assertThat(readCard().version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decisionOnANameThatWasJustRemovedStoresNothing(boolean isViewDropped) {
    String secondVersion = PIPELINE.replaceFirst("version: 1", "version: 2");
    nodes.applyPipeline(1, secondVersion.replaceFirst("count: ", "total: "));
    nodes.waitUntilReady("card", 2);
    client = nodes.connectClient();
    nodes.runCommand(
        1,
        isViewDropped
            ? new AdminCommand.DropView("combined")
            : new AdminCommand.Promote("card", 2, /* force= */ true));
    KeyRead read = isViewDropped ? KeyRead.ofEvent("combined") : CARD.withFeatures("count");
    Map<String, Object> payment = createPayment("a");

    DecisionContext decision = sendDecision(payment, false, read);

    assertThat(decision.write().status()).isEqualTo(WriteStatus.REJECTED);
    assertThat(decision.results().getFirst().cause())
        .isEqualTo(isViewDropped ? ReadCause.UNKNOWN_VIEW : ReadCause.INVALID_REQUEST);
    assertThat(sendDecision(payment, false, CARD).write().status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void decisionOnAVersionThatWasJustDroppedStoresNothing() {
    applySecondVersion();
    nodes.runCommand(1, new AdminCommand.Drop("card", 2));

    DecisionContext decision = sendDecision(createPayment("a"), false, KeyRead.ofEvent("card", 2));

    assertThat(decision.write().status()).isEqualTo(WriteStatus.REJECTED);
  }

  @Test
  void promotionAndDropDelayNoDecisionOnTheActiveVersion() {
    applySecondVersion();
    sendDecision(createPayment("a"), false, CARD);
    long usualMillis = sendDecision(createPayment("b"), false, CARD).waitedMillis();
    nodes.runCommand(1, new AdminCommand.Promote("card", 2));
    nodes.runCommand(1, new AdminCommand.Drop("card", 1));

    DecisionContext decision = sendDecision(createPayment("c"), false, CARD);

    assertThat(decision.results().getFirst().version()).isEqualTo(2);
    assertThat(decision.results().getFirst().beforeWrite()).isTrue();
    // A refused write is resent after 10 ms.
    assertThat(decision.waitedMillis()).isLessThan(usualMillis + 8);
  }

  @Test
  void decisionOnARemainingViewKeepsItsPositionAfterADrop() {
    nodes.runCommand(1, new AdminCommand.DropView("combined"));

    DecisionContext decision = sendDecision(createPayment("a"), false, CARD);

    assertThat(decision.write().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(decision.results().getFirst().beforeWrite()).isTrue();
  }

  private void applySecondVersion() {
    nodes.applyPipeline(1, PIPELINE.replaceFirst("version: 1", "version: 2"));
    nodes.waitUntilReady("card", 2);
    client = nodes.connectClient();
  }

  private Map<String, Object> createPayment(String eventId) {
    return Map.of("event_id", eventId, "event_time", nodes.timeline.getWallMillis(), "card", "c-1");
  }

  private ReadResult readCard() {
    return readCard("c-1");
  }

  private ReadResult readCard(String key) {
    DecisionContext context =
        awaitResult(
            callback ->
                client.getCore().read(List.of(new KeyRead("card", key)), options, callback));
    assertThat(context.getStatus()).as("%s", context).isEqualTo(ReadStatus.FRESH);
    return context.results().getFirst();
  }

  private DecisionContext sendDecision(
      Map<String, Object> payment, boolean isRetry, KeyRead... reads) {
    return awaitResult(
        callback ->
            client
                .getCore()
                .decide(client.encodePayment(payment), isRetry, List.of(reads), options, callback));
  }

  private Response.SourceWatermark reportSource(SourceProgress progress) {
    int streamId = client.getCore().getRoutingTable().catalog().findStream("changes").id();
    Response response =
        awaitResult(
            callback -> client.getCore().reportSource(streamId, "bank", progress, callback));
    return (Response.SourceWatermark) response;
  }

  private <T> T awaitResult(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    client.runOnLoop(() -> operation.accept(result::complete));
    nodes.waitUntil(result::isDone);
    return result.join();
  }
}

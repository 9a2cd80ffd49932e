package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.ViewAnswers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decisions that read ten views of one combined group. */
class SharedReadsTest {
  private static final List<String> VIEWS =
      IntStream.range(0, 10).mapToObj(index -> "view_" + index).toList();
  private static final ReadOptions LATEST = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);

  private final DirectedCluster nodes = new DirectedCluster(3, 1);
  private SimulatedClient client;

  @BeforeEach
  void combineViews() {
    String views =
        IntStream.range(0, VIEWS.size())
            .mapToObj(
                index ->
                    """
                    view_%1$d: {version: 1, entity: card, derived: {twice: 2 * total}, features: {
                      total: {stream: payments, function: sum, value: amount * %1$d, window: 1h},
                      count: {stream: payments, function: count, where: amount > %1$d, window: 1h}}}"""
                        .formatted(index))
            .collect(Collectors.joining(", "));
    nodes.applyPipeline(
        1,
        """
        {streams: {
          payments: {retention: 2h, fields: {card: string, amount: long}, keys: {card: card}},
          logins: {retention: 2h, fields: {device: string}, keys: {device: device}}},
         views: {%s, device: {version: 1, entity: device, features: {
           count: {stream: logins, function: count, window: 1h}}}}}"""
            .formatted(views));
    for (int second = 0; second < 120 && countGroups() > 2; second++) {
      nodes.timeline.runFor(SECOND);
    }
    assertThat(countGroups()).isEqualTo(2);
    client = nodes.connectClient();
    // The second amount overflows the sums of all but the first views.
    nodes.writeEvents(
        client, "payments", List.of(createPayment("a", 5), createPayment("b", Long.MAX_VALUE / 3)));
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @Test
  void resultsEqualThoseOfSeparateReadsForAFractionOfTheBytes() {
    List<KeyRead> separateReads = VIEWS.stream().map(view -> new KeyRead(view, 1, "c")).toList();
    long startBytes = client.getSentBytes();
    List<ReadResult> expected = readViews(separateReads);
    long separateBytes = client.getSentBytes() - startBytes;

    List<ReadResult> results = readViews(listActiveReads());

    assertThat(client.getSentBytes() - startBytes - separateBytes).isLessThan(separateBytes / 2);
    assertThat(results)
        .map(SharedReadsTest::describeResult)
        .isEqualTo(expected.stream().map(SharedReadsTest::describeResult).toList());
    assertThat(results.get(1).features().getValues()).containsEntry("count", 2L);
    assertThat(results.getLast().features().getIncompleteFeatures())
        .containsExactly("total", "twice");
  }

  @Test
  void everyViewHasThePositionBeforeTheWrite() {
    DecisionContext decision = decideOnPayment();

    assertThat(decision.results()).allMatch(result -> result.beforeWrite() && result.offset() == 2);
    assertThat(decision.results()).map(ReadResult::view).isEqualTo(VIEWS);
  }

  /** The client learns of the drop only from the answer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void droppedViewIsRefusedAlone(int droppedIndex) {
    readViews(listActiveReads());
    runCommandUnseenByClient(new AdminCommand.DropView(VIEWS.get(droppedIndex)));

    List<ReadResult> results = readViews(listActiveReads());

    assertThat(results.get(droppedIndex).cause()).isEqualTo(ReadCause.UNKNOWN_VIEW);
    assertThat(results).filteredOn(result -> result.status() == ReadStatus.FRESH).hasSize(9);
  }

  /** The new version needs the event's fields, so the node answers no view with the others. */
  @Test
  void separateReadsAfterAPartialAnswerKeepThePosition() {
    nodes.applyPipeline(
        1,
        """
        views: {view_4: {version: 2, entity: card, request: {amount: long}, features: {
          count: {stream: payments, function: count, window: 1h}}}}""");
    nodes.waitUntilReady("view_4", 2);
    readViews(listActiveReads());
    runCommandUnseenByClient(new AdminCommand.Promote("view_4", 2, true));

    List<ReadResult> results = decideOnPayment().results();

    assertThat(results).allMatch(result -> result.beforeWrite() && result.offset() == 2);
    assertThat(results.get(4).version()).isEqualTo(2);
  }

  @Test
  void nodeAnswersNoViewBesideOneOfAnotherEntity() {
    Request.Read read =
        new Request.Read(1, 0, "view_0", 1, "c".getBytes(StandardCharsets.UTF_8), 0, true, 500)
            .withArguments(ReadArguments.NONE.withOtherViews(List.of("view_1", "device")));

    Response.Context answer = (Response.Context) nodes.sendRequest(1, read);

    assertThat(ViewAnswers.tryReadViews(answer.features())).isEmpty();
  }

  private DecisionContext decideOnPayment() {
    List<KeyRead> reads = VIEWS.stream().map(KeyRead::ofEvent).toList();
    return awaitDecision(
        callback ->
            client
                .getCore()
                .decide(
                    client.encodePayment(createPayment("c", 99)), false, reads, LATEST, callback));
  }

  /** Returns once the nodes have the command's catalog, and before the client has it. */
  private void runCommandUnseenByClient(AdminCommand command) {
    // The client may still be fetching the table of an earlier command.
    nodes.timeline.runFor(200 * Timeline.MILLISECOND);
    Catalog previous = nodes.cluster.getNewestMetadata().catalog();
    Catalog clientCatalog = client.getCore().getRoutingTable().catalog();
    nodes.cluster.sendAdminCommand(nodes.cluster.getMachines().getFirst(), command, _ -> {});
    nodes.waitUntil(() -> !nodes.cluster.getNewestMetadata().catalog().equals(previous));
    nodes.timeline.runFor(30 * Timeline.MILLISECOND);
    assertThat(client.getCore().getRoutingTable().catalog()).isEqualTo(clientCatalog);
  }

  private long countGroups() {
    return nodes.cluster.getNewestMetadata().catalog().views().stream()
        .flatMap(view -> view.listGroupIds().stream())
        .distinct()
        .count();
  }

  private static List<KeyRead> listActiveReads() {
    return VIEWS.stream().map(view -> new KeyRead(view, "c")).toList();
  }

  private static List<Object> describeResult(ReadResult result) {
    return List.of(
        result.view(),
        result.version(),
        result.status(),
        result.offset(),
        result.features().getValues(),
        result.features().getIncompleteFeatures());
  }

  private List<ReadResult> readViews(List<KeyRead> reads) {
    return awaitDecision(callback -> client.getCore().read(reads, LATEST, callback)).results();
  }

  private DecisionContext awaitDecision(Consumer<Consumer<DecisionContext>> operation) {
    CompletableFuture<DecisionContext> result = new CompletableFuture<>();
    client.runOnLoop(() -> operation.accept(result::complete));
    nodes.waitUntil(result::isDone);
    return result.join();
  }

  private Map<String, Object> createPayment(String eventId, long amount) {
    return Map.of(
        "event_id",
        eventId,
        "event_time",
        nodes.timeline.getWallMillis(),
        "card",
        "c",
        "amount",
        amount);
  }
}

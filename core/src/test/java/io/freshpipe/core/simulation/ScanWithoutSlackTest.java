package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Scans of a partition whose replicas have a slow index, and so no slack. */
class ScanWithoutSlackTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void scanContinuesAtAReplicaWithSlack() {
    List<CompletableFuture<Response>> pages = startScans(List.of(1, 2));

    test.timeline.runFor(10 * SECOND);

    assertThat(pages).allMatch(page -> page.getNow(null) instanceof Response.ScanPage);
  }

  @Test
  void scanWaitsWhileNoReplicaHasSlack() {
    List<CompletableFuture<Response>> pages = startScans(List.of(1, 2, 3));

    test.timeline.runFor(70 * SECOND);

    assertThat(pages).noneMatch(CompletableFuture::isDone);
    test.waitUntil(() -> pages.stream().allMatch(CompletableFuture::isDone));
    assertThat(pages).allMatch(page -> page.join() instanceof Response.ScanPage);
  }

  private List<CompletableFuture<Response>> startScans(List<Integer> slowNodeIds) {
    test.applyPipeline(
        1,
        """
        streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
        views: {cards: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1h}}}}
        """);
    test.waitUntilReady("cards", 1);
    SimulatedClient client = test.connectClient();
    slowNodeIds.forEach(
        id ->
            test.cluster
                .findProcess(id)
                .getNode()
                .injectFault(new Fault.SlowStage(Stage.INDEX, null, 3000, 85_000)));
    test.timeline.runFor(5 * SECOND);
    byte[] query =
        new ScanQuery(
                ScanQuery.Kind.EVENTS,
                1,
                List.of(),
                new EventSelection(1, 0, Long.MAX_VALUE),
                List.of())
            .encode();
    List<CompletableFuture<Response>> pages =
        Stream.generate(CompletableFuture<Response>::new).limit(4).toList();
    pages.forEach(
        page ->
            client.runOnLoop(
                () ->
                    client
                        .getCore()
                        .openScan(new PartitionKeys(0, 1), query, new byte[0])
                        .fetchPage(page)));
    return pages;
  }
}

package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.catalog.Catalog;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which loss {@code accept-loss} accepts after a restore that recorded a topic change. */
final class TopicRoutesTest {
  private static final AdminCommand ACCEPT_RESTORE_LOSS =
      new AdminCommand.AcceptRestoreLoss("payments");

  private final FakeGateway node = new FakeGateway();

  @Test
  void acceptsTheTopicLossBeforeTheRestoreLoss() {
    restoreCatalog("{cluster: main, name: former}");
    TopicKey key = TopicKey.of(node.catalog.findStream("payments"));
    node.topicResult =
        new TopicStoreService.Result(true, new TopicState(key, "id", Map.of(), Map.of(), "loss"));
    acceptLoss();
    node.topicResult = new TopicStoreService.Result(true, TopicState.createUnread(key));
    acceptLoss();

    assertThat(node.received)
        .containsExactly(new TopicCommand.AcceptLoss(key, "loss"), ACCEPT_RESTORE_LOSS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "{cluster: main, name: former}"})
  void acceptsTheRestoreLossAfterARollbackDroppedLaterChanges(String topic) {
    restoreCatalog(topic);
    node.catalog = node.catalog.withPostBackupChanges(Map.of());
    acceptLoss();

    assertThat(node.received).containsExactly(ACCEPT_RESTORE_LOSS);
  }

  @Test
  void acceptsTheHoldOfAColdCopyBeforeTheCatalogHasIt() {
    String topic = "{cluster: main, name: former}";
    restoreCatalog(topic);
    node.catalog = applyTopic(Catalog.EMPTY, topic);
    acceptLoss();
    assertThat(node.received).isEmpty();

    node.awaitsTopicHolds = true;
    acceptLoss();
    assertThat(node.received).containsExactly(ACCEPT_RESTORE_LOSS);
  }

  private void restoreCatalog(String topic) {
    Catalog restored = applyTopic(Catalog.EMPTY, topic);
    Catalog later = applyTopic(restored, "{cluster: main, name: current}");
    node.catalog = LaterTopics.recordChanges(restored, List.of(later), 0);
    node.topicResult = new TopicStoreService.Result(true, null);
    node.clusterStatus = new ClusterStatus("test", 1, 4, 1, null, List.of(), List.of(), List.of());
  }

  private static Catalog applyTopic(Catalog catalog, String topic) {
    String pipeline =
        "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}, topic: %s}}"
            .formatted(topic);
    return PipelineCompiler.apply(catalog, pipeline, 0).catalog();
  }

  private void acceptLoss() {
    Router router = new Router();
    new TopicRoutes(node).addRoutes(router);
    Router.Match match = router.matchRequest(HttpMethod.DELETE, "/v1/streams/payments/topic/loss");
    match
        .handler()
        .handle(new ApiRequest(match.parameters(), new byte[0], Runnable::run, 0))
        .join();
  }
}

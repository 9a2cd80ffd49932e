package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas give one answer, whichever of them has purged its expired records. */
class RetentionAgreementTest {
  private static final String VIEW =
      "views: {account: {version: 1, entity: card, features: {tier: {stream: accounts, function: last, value: tier}}}}";
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  private final DirectedCluster test = new DirectedCluster(3, 1);

  @BeforeEach
  void writeEvent() {
    test.applyPipeline(
        1,
        "streams: {accounts: {retention: 30s, fields: {fee: long, card: string, tier: string}, keys: {card: card}}}");
    Map<String, ?> event =
        Map.of(
            "event_id",
            "a",
            "event_time",
            test.timeline.getWallMillis(),
            "card",
            "c",
            "tier",
            "gold");
    assertThat(test.writeEvents(test.connectClient(), "accounts", List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void isolatedNodeKeepsWhatANewFeatureNeeds() {
    test.cutLinks(List.of(3), List.of(1, 2));
    test.applyPipeline(1, VIEW);
    test.timeline.runFor(200 * SECOND);
    test.restoreLinks();
    test.timeline.runFor(5 * SECOND);

    assertThat(NODE_IDS).map(this::getRecordCount).containsOnly(1L);
    assertThat(NODE_IDS).allMatch(this::hasValue);
  }

  @Test
  void newFeatureIgnoresExpiredRecordsThatAreNotYetPurged() {
    test.timeline.runFor(100 * SECOND);
    test.applyPipeline(1, VIEW);
    test.waitUntilReady("account", 1);

    assertThat(NODE_IDS).map(this::getRecordCount).containsOnly(1L);
    assertThat(NODE_IDS).noneMatch(this::hasValue);
  }

  @Test
  void everyReplicaPurgesWhatNoFeatureNeeds() {
    test.timeline.runFor(200 * SECOND);

    assertThat(NODE_IDS).map(this::getRecordCount).containsOnly(0L);
  }

  private long getRecordCount(int nodeId) {
    return test.cluster
        .findProcess(nodeId)
        .getNode()
        .collectMetrics()
        .partitions()
        .getFirst()
        .historyRecordCount();
  }

  private boolean hasValue(int nodeId) {
    Response response =
        test.sendRequest(
            nodeId, new Request.Read(1, 0, "account", 1, new byte[] {'c'}, 0, true, 1000));
    return new String(((Response.Context) response).features(), UTF_8).contains("gold");
  }
}

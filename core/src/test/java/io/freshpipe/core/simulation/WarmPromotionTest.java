package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmPromotionTest {
  private static final int EVENT_COUNT = 500;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string, note: string}, keys: {card: card}}
      views:
        card:
          version: %d
          entity: card
          features:
            notes: {stream: payments, function: last_n, value: note, window: 1h, n: 100}
      """;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void versionIsReadyOnlyOnceItsFirstReadsNeedNoWorker(int indexNodeCount) {
    try (DirectedCluster directed =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                1,
                MILLISECOND,
                1 << 30,
                1 << 30,
                3_600_000,
                LogTuning.DEFAULT))) {
      directed.applyPipeline(1, PIPELINE.formatted(1));
      directed.waitUntilReady("card", 1);
      directed.writeEvents(
          directed.connectClient(), "payments", createEvents(directed.timeline.getWallMillis()));
      SimulatedProcess process = directed.cluster.getMachines().getLast().getProcess();
      process.setWorkersStalled(WorkClass.ROW_LOAD, true);
      process.setWorkersStalled(WorkClass.SEALING, true);

      directed.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(2), 0, true, false));
      directed.timeline.runFor(5 * SECOND);
      assertThat(directed.cluster.getNewestMetadata().catalog().findView("card", 2).state())
          .isEqualTo(ViewState.REPLAYING);

      process.setWorkersStalled(WorkClass.SEALING, false);
      directed.waitUntilReady("card", 2);
      assertThat(directed.runCommand(1, new AdminCommand.Promote("card", 2, false)).status())
          .isEqualTo(AdminResult.Status.OK);
      Request read =
          new Request.Read(
              1, 0, "card", Catalog.ACTIVE_VERSION, "busy".getBytes(UTF_8), EVENT_COUNT, false, 0);
      assertThat(directed.sendRequest(process.getNodeId(), read))
          .isInstanceOf(Response.Context.class);
    }
  }

  private static List<Map<String, Object>> createEvents(long timeMillis) {
    return IntStream.range(0, EVENT_COUNT)
        .mapToObj(
            i ->
                Map.<String, Object>of(
                    "event_id",
                    "e" + i,
                    "event_time",
                    timeMillis,
                    "card",
                    "busy",
                    "note",
                    "n".repeat(400)))
        .toList();
  }
}

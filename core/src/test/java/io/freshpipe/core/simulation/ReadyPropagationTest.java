package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadyPropagationTest {
  @Test
  void readsStayRetriableWhileTheConfirmationRoundWaitsForASilentNode() {
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            5, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT);
    try (SimulatedCluster cluster = new SimulatedCluster(new SplittableRandom(1), shape)) {
      Timeline timeline = cluster.getTimeline();
      timeline.runFor(5 * SECOND);
      List<Integer> hostIds = cluster.getNewestMetadata().getPlacement(0).hosts();
      List<Integer> voterIds = cluster.getNewestMetadata().metadataPlacement().hosts();
      cluster.getMachines().stream()
          .filter(each -> !hostIds.contains(each.getId()) && !voterIds.contains(each.getId()))
          .findFirst()
          .orElseThrow()
          .killProcess();
      SimulatedMachine host = cluster.getMachines().get(hostIds.getFirst() - 1);
      cluster.sendAdminCommand(
          host, new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0), _ -> {});
      timeline.runFor(2400 * MILLISECOND);
      assertThat(cluster.getNewestMetadata().catalog().findView("card", 1).state())
          .isEqualTo(ViewState.REPLAYING);

      List<Response> responses = new ArrayList<>();
      Request read = new Request.Read(1, 0, "card", 1, new byte[] {'c'}, 0, false, 0);
      host.getProcess()
          .runOnLoop(() -> host.getProcess().getNode().onClientRequest(read, responses::add));

      assertThat(responses)
          .singleElement()
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.BEHIND));
    }
  }
}

package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.controller.ControlMessage.Envelope;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.CommandOutcome;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.metadata.restore.LogStart;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.CatalogDelta;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Stage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ControlMessageCodecTest {
  static Stream<ControlMessage> createMessages() {
    ClusterMetadata initial = TestNodes.createMetadata(4, 3, 2, 2);
    CommandEffect effect =
        CommandEffect.evaluateCommand(AdminCommandTest.createApply(1), initial, 1);
    Placement moving = new Placement(List.of(4, 2, 3), List.of(4, 2, 3, 1), 2);
    MetadataDelta delta =
        new MetadataDelta(
            2,
            List.of(new NodeEntry(TestNodes.createNode(9, 2, 2), NodeState.DRAINING)),
            Map.of(ClusterMetadata.METADATA_GROUP, moving, 0, moving),
            CatalogDelta.between(initial.catalog(), effect.catalog()),
            Map.of(1, 7L),
            new CommandOutcome(-5, 2, effect.result()));
    ClusterMetadata metadata = delta.applyTo(initial);
    NodeReport report =
        new NodeReport(
            List.of(
                new NodeReport.Replica(0, 2, 3, true, 4, true, null, 5, Stage.PROCESSOR),
                new NodeReport.Replica(1, 0, 1, false, 0, false, "blocked", -1, Stage.LOG)),
            List.of(
                new NodeReport.View(
                    1, List.of(new NodeReport.ViewPartition(0, true, 6, 7)), "held", "failed")),
            8,
            9,
            10,
            NodeHealth.HEALTHY);
    Map<Integer, IndexedReport> reports = Map.of(2, new IndexedReport(report));
    ClusterStatus.Topology topology = StatusBuilder.buildTopology(metadata, reports);
    assertThat(ControlMessageCodec.decodeTopology(ControlMessageCodec.encodeTopology(topology)))
        .isEqualTo(topology);
    ClusterStatus status =
        StatusBuilder.buildSummary(
            metadata, reports, new ReplayProgress(), 1, "warning", "problem", "placement problem");
    Stream<ControlMessage> adminRequests =
        Stream.of(
                new AdminCommand.Apply("yaml", 5),
                new AdminCommand.Pause("a", 1),
                new AdminCommand.Resume("b", 2),
                new AdminCommand.Cancel("c", 3),
                new AdminCommand.Promote("d", 4),
                new AdminCommand.Drop("e", -5),
                new AdminCommand.Drain(6))
            .map(command -> new ControlMessage.AdminRequest(-1, 2, command));
    return Stream.concat(
        adminRequests,
        Stream.of(
            new ControlMessage.Registration(TestNodes.createNode(9, 2, 2)),
            new ControlMessage.Report(1, 2, 5, FeatureLevels.SUPPORTED, report),
            new ControlMessage.VersionAck(5),
            new ControlMessage.StatusRequest(-3, ClusterStatus.Detail.FULL),
            new ControlMessage.RelayRequest(List.of(1, 2), new ControlMessage.VersionAck(5)),
            new ControlMessage.Relayed(3, 4, new ControlMessage.LeaderHint(2, List.of())),
            new ControlMessage.Heartbeat(1, 2, Map.of(3, 4L), Map.of(3, 5L), List.of(6)),
            new ControlMessage.HistoryReport(
                new LocalHistory.Report(
                    Map.of(1, new LogStart(new HistoryId(2, -3), 4, List.of(5L))),
                    Map.of(6, 7),
                    Map.of(1, 8L))),
            new ControlMessage.LeaderHint(2, List.of()),
            new ControlMessage.AdminReply(1, effect.result()),
            new ControlMessage.StatusReply(1, status, null),
            new ControlMessage.StatusReply(1, status, ControlMessageCodec.encodeTopology(topology)),
            new ControlMessage.Fetch(),
            new ControlMessage.Deltas(List.of(delta), ClusterHistory.INITIAL),
            new ControlMessage.Snapshot(metadata),
            new ControlMessage.Refusal()));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createMessages")
  void messageSurvivesARoundTripAndEveryTruncationIsRefused(ControlMessage message) {
    Envelope envelope = new Envelope("cluster", 7, message);
    byte[] payload = ControlMessageCodec.encodeEnvelope(envelope);

    assertThat(ControlMessageCodec.decodeEnvelope(payload)).isEqualTo(envelope);
    for (int length = 0; length < payload.length; length++) {
      byte[] truncated = Arrays.copyOf(payload, length);
      assertThatThrownBy(() -> ControlMessageCodec.decodeEnvelope(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void unknownFormatVersionIsRefused() {
    assertThatThrownBy(() -> ControlMessageCodec.decodeEnvelope(new byte[] {9}))
        .hasMessage("control message format version is 9; expected 4");
  }
}

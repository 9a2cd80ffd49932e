package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static io.freshpipe.protocol.message.ProducerSequence.UNKNOWN_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.protocol.message.ProducerSequence;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the nodes keep of a Kafka producer across a power loss of all of them. */
class ClockLeadSimulationTest {
  private static final ProducerSequence LEAD = ProducerSequence.createClockLead(7, 1);
  private static final ProducerSequence TIMESTAMP = new ProducerSequence(7, 1, 0, 1);
  private static final ProducerSequence REGISTRATION = ProducerSequence.createRegistration(7);

  @AutoClose
  private final DirectedCluster nodes =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 0, 2, Timeline.MILLISECOND, 1L << 30, 1L << 30, 600_000, LogTuning.DEFAULT));

  private final SimulatedClient client = new SimulatedClient(nodes.cluster, 101);

  @Test
  void onlyTheLatestClockLeadSurvivesARestartOfAllNodes() {
    nodes.timeline.runFor(5 * SECOND);
    advanceSequence(REGISTRATION, 0);
    advanceSequence(LEAD, 100);
    advanceSequence(LEAD, 200);
    advanceSequence(TIMESTAMP, Integer.MAX_VALUE);
    nodes.timeline.runFor(2 * SECOND);

    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(10 * SECOND);

    assertThat(advanceSequence(LEAD, UNKNOWN_POSITION))
        .isEqualTo(new SequenceQuorum.Result(200, true));
    assertThat(advanceSequence(TIMESTAMP, UNKNOWN_POSITION))
        .isEqualTo(new SequenceQuorum.Result(Integer.MAX_VALUE, true));
    // A restored registration would put the producer's lost sequences at 0.
    assertThat(advanceSequence(REGISTRATION, UNKNOWN_POSITION).position())
        .isEqualTo(UNKNOWN_POSITION);
  }

  private SequenceQuorum.Result advanceSequence(ProducerSequence sequence, int position) {
    List<SequenceQuorum.Result> results = new ArrayList<>();
    client.runOnLoop(() -> client.getCore().advanceSequence(sequence, position, results::add));
    nodes.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}

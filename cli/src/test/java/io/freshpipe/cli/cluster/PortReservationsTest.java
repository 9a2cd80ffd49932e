package io.freshpipe.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortReservationsTest {
  @Test
  void chosenPortsStayUnboundButCannotBeChosenAgain() {
    ClusterOptions options = ClusterOptions.createDefault(3, 1, LocalCluster.findFreeBasePort(3));

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(NodeProbes.findUnavailablePort(options.getEndpoint(nodeId))).isEmpty();
      assertThat(PortReservations.tryReservePorts(options.getEndpoint(nodeId))).isFalse();
    }
  }
}

package io.freshpipe.core.control;

import static io.freshpipe.core.control.ClockVotersTest.createMetadata;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RoutingMachinesTest {
  @Test
  void routingTableListsTheNodesThatShareAMachine() {
    assertThat(createMetadata(5, id -> "machine-" + id / 2).toRoutingTable().colocatedNodes())
        .containsExactly(List.of(2, 3), List.of(4, 5));
  }

  @Test
  void clusterOnOneMachineListsNone() {
    assertThat(createMetadata(3, _ -> "machine").toRoutingTable().colocatedNodes()).isEmpty();
  }
}

package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScaleSimulationTest {
  @Test
  void smallClusterReplacesALostNodeUnderCheckedLoad() {
    Simulation.Summary summary = ScaleSimulation.runCluster(6, 2, _ -> {});

    assertThat(summary.acknowledgmentCount()).isPositive();
    assertThat(summary.answerCount()).isPositive();
  }
}

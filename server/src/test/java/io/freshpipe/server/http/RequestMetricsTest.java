package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestMetricsTest {
  @Test
  void refusedReadsHaveASeriesBeforeTheFirstRefusal() {
    assertThat(
            new RequestMetrics()
                .collectSnapshots().stream()
                    .flatMap(snapshot -> snapshot.getDataPoints().stream())
                    .map(point -> point.getLabels().get("status")))
        .contains("REFUSED");
  }
}

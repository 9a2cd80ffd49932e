package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyViewsTest {
  private static final int FEATURE_COUNT = 20;

  @Test
  void rowMemoryFollowsFeaturesInsteadOfViews() {
    assertThat(measureRowBytes(FEATURE_COUNT)).isLessThan(5 * measureRowBytes(1));
  }

  private static long measureRowBytes(int viewCount) {
    String features =
        IntStream.range(0, FEATURE_COUNT / viewCount)
            .mapToObj(
                i -> "f%d: {stream: payments, function: count, window: %dm}".formatted(i, i + 1))
            .collect(Collectors.joining(", "));
    String views =
        IntStream.range(0, viewCount)
            .mapToObj(i -> "v%d: {version: 1, entity: card, features: {%s}}".formatted(i, features))
            .collect(Collectors.joining(", "));
    try (DirectedCluster nodes = new DirectedCluster(3, 1)) {
      nodes.applyPipeline(
          1,
          """
          streams: {payments: {retention: 2h, fields: {card: string}, keys: {card: card}}}
          views: {%s}
          """
              .formatted(views));
      IntStream.range(0, viewCount).forEach(i -> nodes.waitUntilReady("v" + i, 1));
      long eventTime = nodes.timeline.getWallMillis();
      nodes.writeEvents(
          nodes.connectClient(),
          "payments",
          IntStream.range(0, 2000)
              .mapToObj(
                  i ->
                      Map.<String, Object>of(
                          "event_id", i, "event_time", eventTime, "card", "c-" + i))
              .toList());
      nodes.timeline.runFor(SECOND);
      return nodes.cluster.findProcess(1).getNode().collectMetrics().report().usedMemoryBytes();
    }
  }
}

package io.freshpipe.core.simulation;

import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WalBacklogHeapTest {
  private static final long HEAP_BYTES = 128 << 20;
  private static final String NOTE = "n".repeat(50_000);

  @Test
  void backlogOfAStalledWalStaysWithinAQuarterOfTheHeap() {
    try (DirectedCluster fixture = new DirectedCluster(3, 12, HEAP_BYTES)) {
      fixture.applyPipeline(
          1,
          "streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}");
      SimulatedClient client = fixture.connectClient();
      SimulatedProcess stalled = fixture.cluster.findProcess(3);
      stalled.setWalStalled(true);

      for (int index = 0; index < 1000; index++) {
        fixture.writeEvents(
            client,
            "payments",
            List.of(
                Map.of(
                    "event_id",
                    index,
                    "event_time",
                    fixture.timeline.getWallMillis(),
                    "card",
                    "c" + index,
                    "note",
                    NOTE)));
        long pendingBytes = NodeInspector.getPendingWalBytes(stalled.getNode());
        if (pendingBytes > HEAP_BYTES / 4) {
          throw new InvariantViolation(
              "the WAL's backlog fits a quarter of the heap", pendingBytes + " bytes are pending");
        }
      }
    }
  }
}

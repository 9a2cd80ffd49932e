package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RekeyStatusTest {
  private final DirectedCluster test = new DirectedCluster(3, 2);
  @AutoClose private final RekeyFixture fixture = new RekeyFixture(test, 100);

  @Test
  void statusNamesWhyCopiesAreThrottled() {
    Map<String, ?> event =
        Map.of("event_id", 1, "event_time", test.timeline.getWallMillis(), "card", "c", "ip", "i");
    test.writeEvents(test.connectClient(), RekeyFixture.STREAM, List.of(event));
    setDiskCapacity(1L << 30);

    test.applyPipeline(1, RekeyFixture.NEW_KEY);
    test.timeline.runFor(10 * SECOND);

    assertThat(test.readStatus(1).views())
        .singleElement()
        .asString()
        .contains("free disk space is down to the reserve");
    setDiskCapacity(1L << 40);
    test.waitUntil(fixture::isViewReady);
  }

  private void setDiskCapacity(long byteCount) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getDisk().getFiles().setCapacityBytes(byteCount));
  }
}

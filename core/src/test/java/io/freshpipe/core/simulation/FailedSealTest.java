package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FailedSealTest {
  private static final int PARTITION_COUNT = 30;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT);

  @Test
  void partitionsOnAFullDiskTakeTurnsUntilASealSucceeds() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
    long time = test.timeline.getWallMillis();
    assertThat(
            test.writeEvents(
                test.connectClient(),
                "payments",
                IntStream.range(0, 500)
                    .mapToObj(id -> Map.of("event_id", id, "event_time", time, "card", "c" + id))
                    .toList()))
        .allMatch(WriteResult::isAcknowledged);
    MemoryFileStore files = test.cluster.getMachines().getFirst().getDisk().getFiles();
    files.setCapacityBytes(0);
    test.timeline.runFor(95 * SECOND);
    long writerCount = files.getWriterCount();

    test.timeline.runFor(10 * SECOND);
    assertThat(files.getWriterCount() - writerCount).isBetween(10L, 100L);

    files.setCapacityBytes(1L << 40);
    test.timeline.runFor(5 * SECOND);
    assertThat(files.listAllFiles())
        .filteredOn(file -> file.name().endsWith(".segment"))
        .hasSize(PARTITION_COUNT);
  }
}

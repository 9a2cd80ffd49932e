package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ScanQueryHeapTest {
  private static final int KEY_COUNT = 50_000;
  private static final long DECODED_KEY_BYTES = 200;

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);

  @Test
  void decodedKeysCountAgainstTheShareOfScans() {
    long baseBytes = measureScanBytes(1);

    assertThat(measureScanBytes(KEY_COUNT) - baseBytes)
        .isGreaterThan(KEY_COUNT * DECODED_KEY_BYTES);
  }

  private long measureScanBytes(int keyCount) {
    byte[] query =
        new ScanQuery(
                ScanQuery.Kind.EVENTS,
                1,
                List.of(),
                new EventSelection(1, 0, Long.MAX_VALUE),
                IntStream.range(0, keyCount).mapToObj(i -> new ScanQuery.Key("" + i)).toList())
            .encode();
    SimulatedClient client = fixture.test.connectClient();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .openScan(new PartitionKeys(0, 1), query, new byte[0])
                .fetchPage(new CompletableFuture<>()));
    fixture.test.waitUntil(() -> sumScanBytes() > 0);
    long usedBytes = sumScanBytes();
    fixture.test.waitUntil(() -> sumScanBytes() == 0);
    return usedBytes;
  }

  private long sumScanBytes() {
    return fixture.test.cluster.getMachines().stream()
        .map(machine -> machine.getProcess().getNode().getHeapBudget())
        .mapToLong(budget -> budget.getAccount(HeapShare.HISTORY_SCANS).getUsedBytes())
        .sum();
  }
}

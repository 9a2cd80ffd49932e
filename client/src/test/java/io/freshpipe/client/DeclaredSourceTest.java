package io.freshpipe.client;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourceProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No report passes an event that was written to the source and is not acknowledged. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeclaredSourceTest {
  private static final KeyBinding CARD = new KeyBinding(1, "card", 0);
  private static final KeyBinding ADDED_DEVICE = new KeyBinding(2, "device", 1, 1, 2, null);
  private static final Map<String, Object> EVENT = createEvent("a", "device_id", 4L);
  private static final WriteOptions SHORT_TIMEOUT =
      WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(20));

  private LoopbackNode node;
  private FreshpipeClient client;
  private DeclaredSource source;

  @BeforeEach
  void openSource() throws IOException, InterruptedException {
    node = new LoopbackNode();
    // advanceTo takes the machine's time, and events must not be future-dated.
    node.clusterTimeMillis = Math.max(Fixtures.CLUSTER_TIME, System.currentTimeMillis());
    defineStream(1, FieldType.LONG, CARD);
    client =
        FreshpipeClient.builder().bootstrap(node.getUrl()).authToken(LoopbackNode.TOKEN).connect();
    source = client.openSource("payments", "east", Duration.ZERO);
    awaitCurrentReport();
  }

  @AfterEach
  void closeClient() throws IOException {
    // On the event loop, close does not wait for the unacknowledged writes.
    client.getEventLoop().execute(client::close);
    node.close();
  }

  @Test
  void recordOfAnAddedKeyHoldsTheBarrierOfItsEvent() throws InterruptedException {
    node.ignoresWrites = true;
    CompletableFuture<WriteResult> result = source.write(EVENT);
    Barrier heldBarrier = awaitCurrentReport().getBarrier(getPartition(0));

    defineStream(2, FieldType.LONG, CARD, ADDED_DEVICE);
    client.refreshRouting().join();

    assertThat(getPartition(1)).isNotEqualTo(getPartition(0));
    assertThat(awaitCurrentReport().getBarrier(getPartition(1))).isEqualTo(heldBarrier);
    assertThat(result).isNotDone();
  }

  @Test
  void reopenedSourceKeepsTheHoldsOfItsEarlierInstance() throws InterruptedException {
    assertReopenedSourceKeepsHolds();
  }

  private void assertReopenedSourceKeepsHolds() throws InterruptedException {
    node.ignoresWrites = true;
    source.write(List.of(client.encode("payments", EVENT)), SHORT_TIMEOUT).join();
    Barrier heldBarrier = awaitCurrentReport().getBarrier(getPartition(0));

    source.close();
    source = client.openSource("payments", "east", Duration.ZERO);

    assertThat(awaitCurrentReport().getBarrier(getPartition(0))).isEqualTo(heldBarrier);
    source.abandonEvent(client.encode("payments", EVENT));
    assertThat(awaitCurrentReport().olderBarriers()).isEmpty();
  }

  @Test
  void sourceThatOutlivedItsStreamKeepsItsLaterHolds() throws InterruptedException {
    defineStream(2, FieldType.STRING, CARD);
    client.refreshRouting().join();

    assertReopenedSourceKeepsHolds();
  }

  @Test
  void sourceThatOutlivedItsStreamHasNoEarlierHold() throws InterruptedException {
    node.ignoresWrites = true;
    source.write(List.of(client.encode("payments", EVENT)), SHORT_TIMEOUT).join();
    assertThat(awaitCurrentReport().olderBarriers()).isNotEmpty();

    defineStream(2, FieldType.STRING, CARD);
    client.refreshRouting().join();

    assertThat(awaitCurrentReport().olderBarriers()).isEmpty();
  }

  @Test
  void sourceOfARecreatedStreamHasNoEarlierHold() throws InterruptedException {
    node.ignoresWrites = true;
    source.write(List.of(client.encode("payments", EVENT)), SHORT_TIMEOUT).join();
    assertThat(awaitCurrentReport().olderBarriers()).isNotEmpty();
    source.close();

    defineStream(2, FieldType.STRING, CARD);
    source = client.openSource("payments", "east", Duration.ZERO);

    assertThat(awaitCurrentReport().olderBarriers()).isEmpty();
  }

  @Test
  void sourceOfARecreatedStreamKeepsTheHoldOfAnEventAfterTheRecreation()
      throws InterruptedException {
    node.ignoresRouting = true;
    node.ignoresWrites = true;
    defineStream(2, FieldType.STRING, CARD);
    source.write(List.of(client.encode("payments", EVENT)), SHORT_TIMEOUT).join();
    source.close();
    node.ignoresRouting = false;
    client.refreshRouting().join();

    source = client.openSource("payments", "east", Duration.ZERO);

    assertThat(awaitCurrentReport().olderBarriers()).containsOnlyKeys(getPartition(0));
  }

  @Test
  void sourceOfARecreatedStreamStartsWithoutProgress() {
    source.close();
    defineStream(2, FieldType.STRING, CARD);
    client.refreshRouting().join();

    source = client.openSource("payments", "east", Duration.ZERO);

    assertThat(List.copyOf(node.reports)).last().isEqualTo(SourceProgress.NONE);
  }

  @Test
  void eventThatAnOutdatedCatalogRejectsHoldsAllPartitionsUntilItsResend()
      throws InterruptedException {
    Map<String, Object> event = createEvent("a", "device_id", "text");
    node.ignoresRouting = true;
    assertThat(source.write(List.of(client.encode("payments", event)), SHORT_TIMEOUT).join())
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.UNKNOWN);

    SourceProgress report = awaitCurrentReport();
    assertThat(report.olderBarriers()).containsOnlyKeys(0);
    assertThat(report.partitionCount()).isEqualTo(SourceTracker.ALL_PARTITIONS.partitionCount());

    defineStream(2, FieldType.STRING, CARD);
    node.ignoresRouting = false;
    client.refreshRouting().join();
    assertThat(source.write(event).join().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(awaitCurrentReport().olderBarriers()).isEmpty();
  }

  @Test
  void rejectedEventHoldsNothing() throws InterruptedException {
    assertThat(source.write(createEvent("a", "device_id", "text")).join().status())
        .isEqualTo(WriteStatus.REJECTED);

    assertThat(awaitCurrentReport().olderBarriers()).isEmpty();
  }

  @Test
  void rejectedEventHoldsNothingWhileItsBatchIsPending() throws InterruptedException {
    node.ignoresWrites = true;
    CompletableFuture<List<WriteResult>> results =
        source.write(
            List.of(
                client.encode("payments", createEvent("b", "device_id", "text")),
                client.encode("payments", EVENT)),
            WriteOptions.DEFAULT);

    // The hold lasts until the client has confirmed its catalog.
    SourceProgress report = awaitCurrentReport();
    while (report.partitionCount() == SourceTracker.ALL_PARTITIONS.partitionCount()) {
      report = awaitCurrentReport();
    }

    assertThat(report.olderBarriers()).containsOnlyKeys(getPartition(0));
    assertThat(results).isNotDone();
  }

  /** Advances the source until a report has a barrier from well after this call. */
  private SourceProgress awaitCurrentReport() throws InterruptedException {
    long minSequence = node.barrierCount.get() + 8;
    SourceProgress report;
    do {
      source.advanceTo(System.currentTimeMillis());
      report = node.reports.take();
    } while (report.barrier().clockNanos() < minSequence);
    return report;
  }

  private int getPartition(int keyIndex) {
    return client.encode("payments", EVENT).getRecords().get(keyIndex).partition();
  }

  private void defineStream(long version, FieldType deviceType, KeyBinding... keys) {
    StreamSchema stream =
        new StreamSchema(
            deviceType == FieldType.LONG ? 1 : 2,
            "payments",
            Duration.ofDays(36_500).toMillis(),
            List.of(
                new StreamSchema.Field("card_id", FieldType.STRING),
                new StreamSchema.Field("device_id", deviceType)),
            List.of(keys),
            "event_id",
            "event_time",
            List.of("east"));
    node.table =
        new RoutingTable(
            version,
            node.table.nodes(),
            node.table.replicas(),
            new Catalog(List.of(stream), List.of(), 2));
  }
}

package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.config.NodeEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopicWriterTest {
  private static final long TIME = 1_800_000_000_000L;

  private final TopicWriter writer =
      new TopicWriter(new SimulatedHost(null, new SplittableRandom(1), null), () -> {});

  @Test
  void addedKeyFollowsTheQueuedEventsThatLackIt() {
    List<PartitionQueue> earlierQueues = addEvent(encodeEvent(0, 1));
    EncodedEvent later = encodeEvent(TIME, 1);
    assertThat(later.getRecords())
        .extracting(EncodedEvent.KeyRecord::partition)
        .hasSize(2)
        .doesNotHaveDuplicates();

    assertThat(addEvent(later)).hasSize(1).isEqualTo(earlierQueues);
    assertThat(earlierQueues.getFirst().startWrite(0))
        .extracting(record -> record.event().getRecords().size())
        .containsExactly(1, 2);
    assertThat(addEvent(encodeEvent(TIME, 2))).hasSize(2);
    assertThat(writer.listKeyCounts()).containsOnly(1, 2);
  }

  @Test
  void queuesHaveOneKeyCountIfAllEventsHaveTheAddedKey() {
    addEvent(encodeEvent(TIME, 1));
    addEvent(encodeEvent(TIME, 2));

    assertThat(writer.listKeyCounts()).containsOnly(2);
  }

  /** Returns the queues of the event's parts. */
  private List<PartitionQueue> addEvent(EncodedEvent event) {
    List<PartitionQueue> queues = new ArrayList<>();
    TopicPosition position = new TopicPosition(0, 0, 0, 0);
    writer.addRecord(
        new QueuedRecord(0, 0, 0, position, ReceivedBarrier.NONE, new byte[0], event),
        queues::add,
        0);
    return queues;
  }

  private static EncodedEvent encodeEvent(long rekeyedTime, int card) {
    Catalog catalog =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                "streams: {payments: {retention: 1d, fields: {card: long, ip: long}, keys: {card: card}}}",
                0)
            .catalog();
    StreamSchema stream = catalog.streams().getFirst();
    List<KeyBinding> keys =
        List.of(stream.keys().getFirst(), new KeyBinding(2, "ip", 1, 1, rekeyedTime, null));
    RoutingTable table =
        InitialMetadata.createMetadata(
                "test",
                IntStream.rangeClosed(1, 3)
                    .mapToObj(
                        id ->
                            new NodeEndpoint(id, "h" + id, 1, "h" + id, "z", NodeRole.REPLICA)
                                .toNodeInfo(false))
                    .toList(),
                60,
                catalog.withStreams(List.of(stream.withKeys(keys))))
            .toRoutingTable();
    return new EventEncoder(() -> table, () -> TIME)
        .encode("payments", Map.of("event_id", "a", "event_time", TIME, "card", card, "ip", 3));
  }
}

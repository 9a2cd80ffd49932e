package io.freshpipe.client.routing;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.ClockReading;
import io.freshpipe.protocol.message.ColdRanks;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.ViewFingerprint;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Runs reads, decisions and writes on a scratch core, against two nodes in memory. In a new JVM,
 * loading and linking that code would otherwise make the first 100 to 300 ms of decisions late.
 */
public final class ClientWarmUp implements ClientTransport {
  /** A method is compiled after 200 calls, and a round calls most of them several times. */
  static final int ROUND_COUNT = 100;

  private static final String NAME = "warm_up";
  private static final long CLUSTER_TIME = 1_800_000_000_000L;

  private final RoutingTable table = createTable();
  private final Map<Long, Integer> nodesByConnection = new HashMap<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final RoutingCore core;
  private long now;
  private long offset;
  private int freshCount;

  private ClientWarmUp() {
    core =
        new RoutingCore(new RoutingConfig(List.of("1")), () -> now, new SplittableRandom(1), this);
  }

  /** Returns the count of fresh decisions, which is two for each round. */
  public static int runRounds() {
    ClientWarmUp warmUp = new ClientWarmUp();
    warmUp.deliverResponses();
    for (int round = 0; round < ROUND_COUNT; round++) {
      warmUp.runRound("key-" + round);
    }
    return warmUp.freshCount;
  }

  private void runRound(String key) {
    core.read(List.of(new KeyRead(NAME, key)), ReadOptions.DEFAULT, this::countDecision);
    deliverResponses();
    EncodedEvent event =
        core.getEncoder()
            .encode(NAME, Map.of("event_id", key, "event_time", CLUSTER_TIME, NAME, key));
    core.decide(
        event, false, List.of(KeyRead.ofEvent(NAME)), ReadOptions.DEFAULT, this::countDecision);
    deliverResponses();
    core.write(List.of(event), WriteOptions.DEFAULT, results -> {});
    deliverResponses();
  }

  private void countDecision(DecisionContext decision) {
    if (decision.getStatus() == ReadStatus.FRESH
        && !decision.results().get(0).features().getValues().isEmpty()) {
      freshCount++;
    }
  }

  private void deliverResponses() {
    now += 10 * Scheduler.MILLISECOND;
    while (core.poll() == 0 || !deliveries.isEmpty()) {
      now += Scheduler.MILLISECOND / 10;
      Objects.requireNonNullElse(deliveries.poll(), () -> {}).run();
    }
  }

  @Override
  public void connect(long connectionId, String address) {
    nodesByConnection.put(connectionId, Integer.valueOf(address));
    deliveries.add(() -> core.onConnected(connectionId));
  }

  @Override
  public void send(long connectionId, byte[] payload) {
    int nodeId = Objects.requireNonNull(nodesByConnection.get(connectionId));
    ByteWriter frame = new ByteWriter();
    for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
      WireCodec.writeResponse(createResponse(nodeId, WireCodec.readRequest(reader)), frame);
    }
    deliveries.add(() -> core.onFrame(connectionId, frame.toByteArray()));
  }

  @Override
  public void close(long connectionId) {
    nodesByConnection.remove(connectionId);
  }

  private Response createResponse(int nodeId, Request request) {
    long id = request.requestId();
    ClockReading reading = new ClockReading(nodeId, nodeId, now);
    if (request instanceof Request.GetRouting) {
      return new Response.Routing(id, CLUSTER_TIME, table);
    } else if (request instanceof Request.Write) {
      return new Response.Written(id, ++offset, CLUSTER_TIME, new BitSet());
    } else if (request instanceof Request.Read read) {
      int peerId = 3 - nodeId;
      long proofAt = now - Scheduler.MILLISECOND;
      return new Response.Context(
          id,
          1,
          1,
          offset,
          CLUSTER_TIME,
          Scheduler.MILLISECOND,
          Stage.INDEX,
          null,
          new byte[] {ValueTag.LONG, 0},
          ViewFingerprint.NONE,
          read.isBeforeEvent()
              ? ClockBaselines.NONE
              : new ClockBaselines(
                  reading, proofAt, List.of(new ClockBaselines.Peer(peerId, peerId, proofAt))),
          HistoryId.INITIAL,
          List.of(),
          0,
          ColdRanks.NONE);
    }
    return new Response.Clock(id, reading);
  }

  private static RoutingTable createTable() {
    StreamSchema stream =
        new StreamSchema(
            1,
            NAME,
            CLUSTER_TIME,
            List.of(new StreamSchema.Field(NAME, FieldType.STRING)),
            List.of(new StreamSchema.KeyBinding(1, NAME, 0)),
            "event_id",
            "event_time",
            List.of());
    ViewDefinition.Feature count =
        new ViewDefinition.Feature(NAME, 1, FeatureFunction.COUNT, null, null, 1000, 1, 0);
    ViewDefinition view = new ViewDefinition(1, NAME, 1, 1, NAME, List.of(count), List.of());
    return new RoutingTable(
        1,
        List.of(new NodeAddress(1, "", "1", "", ""), new NodeAddress(2, "", "2", "", "")),
        List.of(List.of(1, 2)),
        new Catalog(
            List.of(stream), List.of(new ViewEntry(view, ViewState.READY, true, 0, null)), 2));
  }
}

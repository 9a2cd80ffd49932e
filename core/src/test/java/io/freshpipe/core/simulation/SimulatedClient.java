package io.freshpipe.core.simulation;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.routing.ClientTransport;
import io.freshpipe.client.routing.RoutingConfig;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** The production client core on simulated connections. A cut link silently stalls a connection. */
final class SimulatedClient implements ClientTransport {
  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final int id;
  private final SimulatedClock clock;
  private final RoutingCore core;
  private final Map<Long, SimulatedProcess> connections = new HashMap<>();
  private IntFunction<SimulatedClient> forwarders;
  private long sentBytes;
  private long routingBytes;
  private long scanPageBytes;
  private Executor thread = Runnable::run;
  private long timerDueNanos = Long.MAX_VALUE;

  SimulatedClient(SimulatedCluster cluster, int id) {
    this(cluster, id, NodeAddress.NO_NODE);
  }

  SimulatedClient(SimulatedCluster cluster, int id, int preferredNodeId) {
    this.cluster = cluster;
    this.id = id;
    timeline = cluster.getTimeline();
    List<String> addresses =
        cluster.getMachines().stream()
            .map(machine -> cluster.createNodeInfo(machine.getId()).address().clientAddress())
            .toList();
    clock = new SimulatedClock(timeline, cluster.getRandom(), () -> 0);
    core =
        new RoutingCore(
            new RoutingConfig(
                addresses, RoutingConfig.DEFAULT_MAX_LINGER, preferredNodeId, null, _ -> false),
            clock::getMonotonicNanos,
            new SplittableRandom(cluster.getRandom().nextLong()),
            this);
    runOnLoop(() -> {});
  }

  int getId() {
    return id;
  }

  SimulatedClock getClock() {
    return clock;
  }

  RoutingCore getCore() {
    return core;
  }

  EncodedEvent encodePayment(Map<String, ?> event) {
    return getCore().getEncoder().encode(SimulatedPipeline.PAYMENTS, event, OptionalLong.empty());
  }

  /** Makes the client pause and end with {@code process}. */
  void moveToProcess(SimulatedProcess process) {
    thread = process::runOnLoop;
  }

  /** Starts a decision that writes {@code payment}, and reads its key in {@code view}. */
  void startDecision(Map<String, ?> payment, String view, Consumer<DecisionContext> reply) {
    List<KeyRead> reads = List.of(KeyRead.ofEvent(view));
    runOnLoop(() -> core.decide(encodePayment(payment), false, reads, ReadOptions.DEFAULT, reply));
  }

  /** Runs an action on the client's thread, and then polls the core. */
  void runOnLoop(Runnable action) {
    thread.execute(() -> runAndPoll(action));
  }

  private void runAndPoll(Runnable action) {
    action.run();
    long dueNanos = timeline.getNowNanos() + core.poll() + 1000;
    if (dueNanos < timerDueNanos) {
      timerDueNanos = dueNanos;
      timeline.schedule(
          dueNanos - timeline.getNowNanos(),
          () -> {
            if (timerDueNanos == dueNanos) {
              runOnLoop(() -> timerDueNanos = Long.MAX_VALUE);
            }
          });
    }
  }

  @Override
  public void connect(long connectionId, String address) {
    int nodeId = SimulatedCluster.parseNodeId(address);
    transmit(
        id,
        nodeId,
        () -> {
          SimulatedProcess process = cluster.findProcess(nodeId);
          if (process == null) {
            transmit(
                nodeId,
                id,
                () -> runOnLoop(() -> core.onDisconnected(connectionId, "connection refused")));
          } else {
            connections.put(connectionId, process);
            process.runOnLoop(
                () -> transmit(nodeId, id, () -> runOnLoop(() -> core.onConnected(connectionId))));
          }
        });
  }

  @Override
  public void send(long connectionId, byte[] payload) {
    sentBytes += payload.length;
    SimulatedProcess process = connections.get(connectionId);
    int nodeId = process.getNodeId();
    transmit(
        id,
        nodeId,
        () -> {
          if (!process.isAlive()) {
            transmit(
                nodeId,
                id,
                () -> runOnLoop(() -> core.onDisconnected(connectionId, "connection reset")));
          }
          List<Request> requests = new ArrayList<>();
          for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
            requests.add(WireCodec.readRequest(reader));
          }
          Consumer<Response> reply =
              response -> {
                ByteWriter writer = new ByteWriter();
                WireCodec.writeResponse(response, writer);
                if (response instanceof Response.Routing) {
                  routingBytes += writer.getSize();
                } else if (response instanceof Response.ScanPage) {
                  scanPageBytes += writer.getSize();
                }
                transmit(
                    nodeId,
                    id,
                    () -> runOnLoop(() -> core.onFrame(connectionId, writer.toByteArray())));
              };
          requests.removeIf(request -> tryForwardWrite(process, request, reply));
          process.submitRequests(requests, reply);
        });
  }

  long getSentBytes() {
    return sentBytes;
  }

  long getRoutingBytes() {
    return routingBytes;
  }

  long getScanPageBytes() {
    return scanPageBytes;
  }

  /** Makes nodes forward this client's writes, each with its client in {@code clientsByNode}. */
  void enableForwarding(IntFunction<SimulatedClient> clientsByNode) {
    forwarders = clientsByNode;
  }

  private boolean tryForwardWrite(
      SimulatedProcess process, Request request, Consumer<Response> reply) {
    if (forwarders == null
        || !(request instanceof Request.Write write)
        || write.targetNodeId() == NodeAddress.NO_NODE) {
      return false;
    }
    SimulatedClient forwarder = forwarders.apply(process.getNodeId());
    Consumer<Response> replyOnNode = response -> process.runOnLoop(() -> reply.accept(response));
    process.runOnLoop(
        () -> forwarder.runOnLoop(() -> forwarder.core.forwardWrite(write, replyOnNode)));
    return true;
  }

  @Override
  public void close(long connectionId) {
    connections.remove(connectionId);
  }

  private void transmit(int fromId, int toId, Runnable delivery) {
    cluster.getNetwork().sendReliably(fromId, toId, delivery);
  }
}

package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The endpoints of a client. Backfill has its own, so that live traffic never queues behind it. */
final class ConnectionPool {
  static final long LIVENESS_CHECK_INTERVAL_NANOS = 250 * Scheduler.MILLISECOND;

  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final IntPredicate blockedNodes;
  private final Counters counters;
  private final Scheduler.Timer livenessTimer;
  private final Map<String, Endpoint> liveEndpoints = new LinkedHashMap<>();
  private final Map<String, Endpoint> backfillEndpoints = new LinkedHashMap<>();

  private final Map<Long, Endpoint> endpointsByConnection = new HashMap<>();
  private final Map<Integer, String> addressesByNode = new HashMap<>();
  private final Map<String, Integer> nodesByAddress = new HashMap<>();
  private final Queue<Endpoint> unflushedEndpoints = new ArrayDeque<>();
  private NodeTable<Endpoint> liveEndpointsByNode = new NodeTable<>(this::findLiveEndpoint);
  private long nextConnectionId = 1;

  ConnectionPool(
      Scheduler scheduler,
      ClientTransport transport,
      IntPredicate blockedNodes,
      Counters counters) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.blockedNodes = blockedNodes;
    this.counters = counters;
    livenessTimer = scheduler.createTimer(this::checkLiveness);
    livenessTimer.scheduleAfter(LIVENESS_CHECK_INTERVAL_NANOS);
  }

  /** Adds or replaces addresses. A removed node keeps its address, for requests under way. */
  void updateNodes(List<NodeAddress> nodes) {
    liveEndpointsByNode = new NodeTable<>(this::findLiveEndpoint);
    for (NodeAddress node : nodes) {
      addressesByNode.put(node.id(), node.clientAddress());
      nodesByAddress.put(node.clientAddress(), node.id());
    }
  }

  boolean hasNode(int nodeId) {
    return addressesByNode.containsKey(nodeId);
  }

  Endpoint getEndpoint(int nodeId) {
    return liveEndpointsByNode.get(nodeId);
  }

  private Endpoint findLiveEndpoint(int nodeId) {
    return getEndpoint(Objects.requireNonNull(addressesByNode.get(nodeId)), false);
  }

  Endpoint getEndpoint(int nodeId, boolean isBackfill) {
    return isBackfill
        ? getEndpoint(Objects.requireNonNull(addressesByNode.get(nodeId)), true)
        : getEndpoint(nodeId);
  }

  Endpoint getEndpoint(String address, boolean isBackfill) {
    return (isBackfill ? backfillEndpoints : liveEndpoints)
        .computeIfAbsent(address, key -> new Endpoint(this, scheduler, key));
  }

  @Nullable Endpoint findByConnection(long connectionId) {
    return endpointsByConnection.get(connectionId);
  }

  boolean isBlocked(String address) {
    Integer nodeId = nodesByAddress.get(address);
    return nodeId != null && blockedNodes.test(nodeId);
  }

  long openConnection(Endpoint endpoint) {
    long connectionId = nextConnectionId++;
    endpointsByConnection.put(connectionId, endpoint);
    transport.connect(connectionId, endpoint.getAddress());
    return connectionId;
  }

  void closeConnection(long connectionId) {
    endpointsByConnection.remove(connectionId);
    transport.close(connectionId);
  }

  void sendFrame(long connectionId, byte[] payload) {
    counters.sentFrameCount.increment();
    transport.send(connectionId, payload);
  }

  void requestFlush(Endpoint endpoint) {
    if (!endpoint.isFlushRequested) {
      endpoint.isFlushRequested = true;
      unflushedEndpoints.add(endpoint);
    }
  }

  /** Sends everything that was queued since the last flush, as one frame per endpoint. */
  void flush() {
    while (!unflushedEndpoints.isEmpty()) {
      Endpoint endpoint = unflushedEndpoints.remove();
      endpoint.isFlushRequested = false;
      endpoint.flush();
    }
  }

  void disconnectAll(String reason) {
    listEndpoints().forEach(endpoint -> endpoint.disconnect(reason));
  }

  void close() {
    listEndpoints().forEach(Endpoint::closeConnection);
  }

  private void checkLiveness() {
    long now = scheduler.getNow();
    listEndpoints().forEach(endpoint -> endpoint.checkLiveness(now));
    livenessTimer.scheduleAfter(LIVENESS_CHECK_INTERVAL_NANOS);
  }

  private List<Endpoint> listEndpoints() {
    List<Endpoint> endpoints = new ArrayList<>(liveEndpoints.values());
    endpoints.addAll(backfillEndpoints.values());
    return endpoints;
  }
}

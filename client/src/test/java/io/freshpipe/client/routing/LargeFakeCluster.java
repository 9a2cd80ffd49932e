package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.Fixtures;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.AppendRound;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.ClockReading;
import io.freshpipe.protocol.message.ColdRanks;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.ViewFingerprint;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Many routing cores, and fake nodes that each lead 20 partitions, in virtual time. */
final class LargeFakeCluster {
  private static final long TRANSIT_NANOS = MILLISECOND / 2;
  private static final long LOAD_WINDOW_NANOS = 500 * MILLISECOND;
  private static final long COMMIT_NANOS = 12 * MILLISECOND;

  final int[] writeFrameCounts;
  final int[] readCounts;
  final int[] clockRequestCounts;
  // By node id, the further delay of a frame of responses.
  IntToLongFunction responseDelayNanos = nodeId -> 0;
  // By node id, the age of the proof in an answer.
  IntToLongFunction proofAgeNanos = nodeId -> 10 * MILLISECOND;
  // The time that a node needs for each frame. Frames queue for it, and answers report its load.
  long frameCostNanos;
  // The same for each write request. A position that waits for over 10 to 30 ms is shed, by rank.
  long writeCostNanos;
  int maxLoadPercent = 100;
  // The records that leaders have appended.
  final List<byte[]> writtenBatches = new ArrayList<>();
  // If positive, leaders flush three times in this interval, and commit in their second flush.
  int pacingIntervalNanos;
  // Without one, a latest read gets no response.
  boolean hasQuorum = true;
  int probeCount;
  int relayedFrameCount;
  int silentNodeId = NodeAddress.NO_NODE;
  // Whether the first node that relays a write reaches no leader.
  boolean cutsOffFirstRelay;
  long now;

  private final RoutingTable table;
  private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private final Map<Integer, Client> forwardersByNode = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Loop[] loops;
  private int firstRelayId = NodeAddress.NO_NODE;

  /** A node's event loop, which serves one frame at a time. */
  private final class Loop {
    private long busyUntil;
    private long sampledAt;
    private double load;

    /** Returns the delay until work of {@code costNanos} that arrives now is done. */
    long addWork(long costNanos) {
      load =
          load * Math.exp((double) (sampledAt - now) / LOAD_WINDOW_NANOS)
              + (double) costNanos / LOAD_WINDOW_NANOS;
      sampledAt = now;
      busyUntil = Math.max(busyUntil, now) + costNanos;
      return busyUntil - now;
    }
  }

  final class Client implements ClientTransport {
    final RoutingCore core =
        new RoutingCore(new RoutingConfig(List.of("2")), () -> now, random.split(), this);
    private final Map<Long, Connection> connections = new HashMap<>();
    // No response arrives before this time.
    long stalledUntil;
    private long pollDueAt = Long.MAX_VALUE;

    void schedule(long delayNanos, Runnable action) {
      scheduleTask(
          delayNanos,
          () -> {
            action.run();
            schedulePoll(0);
          });
    }

    private void schedulePoll(long delayNanos) {
      if (now + delayNanos < pollDueAt) {
        pollDueAt = now + delayNanos;
        scheduleTask(delayNanos, this::poll);
      }
    }

    private void poll() {
      if (now == pollDueAt) {
        pollDueAt = Long.MAX_VALUE;
        schedulePoll(core.poll());
      }
    }

    @Override
    public void connect(long connectionId, String address) {
      connections.put(connectionId, new Connection(this, connectionId, Integer.parseInt(address)));
      schedule(2 * TRANSIT_NANOS, () -> core.onConnected(connectionId));
    }

    @Override
    public void send(long connectionId, byte[] payload) {
      Connection connection = connections.get(connectionId);
      if (connection.nodeId != silentNodeId) {
        Loop loop = loops[connection.nodeId];
        long queuedNanos = loop.addWork(frameCostNanos + computeWriteCostNanos(payload));
        scheduleTask(
            TRANSIT_NANOS + queuedNanos, () -> connection.serveFrame(payload, queuedNanos));
      }
    }

    @Override
    public void close(long connectionId) {
      connections.remove(connectionId);
    }
  }

  private final class Connection {
    private final Client client;
    private final long connectionId;
    private final int nodeId;
    private final ByteWriter responses = new ByteWriter();
    private long lastArrivalAt;

    Connection(Client client, long connectionId, int nodeId) {
      this.client = client;
      this.connectionId = connectionId;
      this.nodeId = nodeId;
    }

    void serveFrame(byte[] payload, long queuedNanos) {
      boolean hasWrite = false;
      boolean isRelayed = false;
      for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
        Request request = WireCodec.readRequest(reader);
        if (request instanceof Request.Write write) {
          hasWrite = true;
          isRelayed |= write.targetNodeId() != NodeAddress.NO_NODE;
          serveWrite(write);
        } else if (request instanceof Request.Read read && read.isBeforeEvent()) {
          addResponse(servePosition(nodeId, read, queuedNanos));
        } else if (hasQuorum || !(request instanceof Request.Read read && read.latest())) {
          addResponse(createResponse(nodeId, request));
        }
      }
      relayedFrameCount += isRelayed ? 1 : 0;
      writeFrameCounts[nodeId] += hasWrite && !client.equals(forwardersByNode.get(nodeId)) ? 1 : 0;
    }

    private void serveWrite(Request.Write write) {
      long id = write.requestId();
      int leaderId = getLeaderId(write.partition());
      if (write.targetNodeId() != NodeAddress.NO_NODE) {
        firstRelayId = firstRelayId == NodeAddress.NO_NODE ? nodeId : firstRelayId;
        if (cutsOffFirstRelay && nodeId == firstRelayId) {
          return;
        }
        Client forwarder = forwardersByNode.get(nodeId);
        forwarder.schedule(0, () -> forwarder.core.forwardWrite(write, this::addResponse));
      } else if (leaderId == nodeId) {
        writtenBatches.add(write.records());
        long offset = now;
        long flushNanos = pacingIntervalNanos / 3;
        AppendRound round =
            flushNanos == 0
                ? null
                : new AppendRound(
                    pacingIntervalNanos
                        - Math.floorMod(now + nodeId * flushNanos, pacingIntervalNanos),
                    pacingIntervalNanos);
        scheduleTask(
            COMMIT_NANOS + (round == null ? 0 : 2 * flushNanos - now % flushNanos),
            () ->
                addResponse(
                    new Response.Written(
                        id,
                        offset,
                        Fixtures.CLUSTER_TIME,
                        new BitSet(),
                        List.of(),
                        new BitSet(),
                        round)));
      } else {
        addResponse(new Response.Failure(id, ErrorCode.REDIRECTED, leaderId, 1, ""));
      }
    }

    private void addResponse(Response response) {
      if (responses.getSize() == 0) {
        scheduleTask(0, this::sendResponses);
      }
      WireCodec.writeResponse(response, responses);
    }

    private void sendResponses() {
      byte[] frame = responses.toByteArray();
      responses.clearAndTrim();
      lastArrivalAt =
          Math.max(
              lastArrivalAt,
              Math.max(now, client.stalledUntil)
                  + TRANSIT_NANOS
                  + responseDelayNanos.applyAsLong(nodeId));
      client.schedule(lastArrivalAt - now, () -> client.core.onFrame(connectionId, frame));
    }
  }

  LargeFakeCluster(int nodeCount) {
    writeFrameCounts = new int[nodeCount + 1];
    readCounts = new int[nodeCount + 1];
    loops = IntStream.rangeClosed(0, nodeCount).mapToObj(id -> new Loop()).toArray(Loop[]::new);
    clockRequestCounts = new int[nodeCount + 1];
    table =
        new RoutingTable(
            1,
            IntStream.rangeClosed(1, nodeCount)
                .mapToObj(id -> new NodeAddress(id, "", Integer.toString(id), "", ""))
                .toList(),
            IntStream.range(0, 20 * nodeCount)
                .mapToObj(
                    i ->
                        List.of(
                            1 + i % nodeCount, 1 + (i + 1) % nodeCount, 1 + (i + 2) % nodeCount))
                .toList(),
            FakeCluster.createTable(1).catalog());
  }

  Client addClient() {
    Client client = new Client();
    client.schedulePoll(0);
    return client;
  }

  void startForwarder(int nodeId) {
    forwardersByNode.put(nodeId, addClient());
  }

  /** Keeps a node from serving frames, as other work or a stall of its machine does. */
  void occupyNode(int nodeId, long nanos) {
    loops[nodeId].addWork(nanos);
  }

  int getLeaderId(int partition) {
    return table.replicas().get(partition).get(0);
  }

  void runFor(long millis) {
    long end = now + millis * MILLISECOND;
    while (!tasks.isEmpty() && tasks.firstKey() <= end) {
      now = tasks.firstKey();
      tasks.remove(now).forEach(Runnable::run);
    }
    now = end;
  }

  private void scheduleTask(long delayNanos, Runnable task) {
    tasks.computeIfAbsent(now + delayNanos, key -> new ArrayList<>()).add(task);
  }

  private long computeWriteCostNanos(byte[] payload) {
    long costNanos = 0;
    for (ByteReader reader = new ByteReader(payload);
        writeCostNanos > 0 && reader.hasRemaining(); ) {
      costNanos += WireCodec.readRequest(reader) instanceof Request.Write ? writeCostNanos : 0;
    }
    return costNanos;
  }

  private Response servePosition(int nodeId, Request.Read read, long queuedNanos) {
    long id = read.requestId();
    if (queuedNanos > (30 - 20L * read.rank() / Request.Read.RANK_COUNT) * MILLISECOND) {
      return new Response.Failure(
          id, ErrorCode.THROTTLED, nodeId, 1, "shed", getLoadPercent(nodeId));
    }
    return createAnswer(nodeId, id, now, 0, ClockBaselines.NONE);
  }

  private int getLoadPercent(int nodeId) {
    return (int) Math.min(maxLoadPercent, 100 * loops[nodeId].load);
  }

  private Response createResponse(int nodeId, Request request) {
    ClockReading reading = new ClockReading(nodeId, nodeId, now);
    long id = request.requestId();
    if (request instanceof Request.GetRouting routing) {
      return new Response.Routing(
          id,
          Fixtures.CLUSTER_TIME + now / MILLISECOND,
          routing.knownMetadataVersion() < 1 ? table : null);
    } else if (request instanceof Request.Inspect inspect) {
      probeCount++;
      return new Response.ReplicaStatus(id, getLeaderId(inspect.partition()), 1, null, List.of());
    } else if (request instanceof Request.ReadClock) {
      clockRequestCounts[nodeId]++;
      return new Response.Clock(id, reading);
    }
    readCounts[nodeId]++;
    if (((Request.Read) request).event() != null) {
      return createAnswer(nodeId, id, now, 0, ClockBaselines.NONE);
    }
    long proofAgeNanos = this.proofAgeNanos.applyAsLong(nodeId);
    long proofNanos = now - proofAgeNanos;
    List<ClockBaselines.Peer> peers =
        table.replicas().get(((Request.Read) request).partition()).stream()
            .filter(peerId -> peerId != nodeId)
            .map(peerId -> new ClockBaselines.Peer(peerId, peerId, proofNanos))
            .toList();
    return createAnswer(
        nodeId, id, 1, proofAgeNanos, new ClockBaselines(reading, proofNanos, peers));
  }

  private Response createAnswer(
      int nodeId, long id, long offset, long boundNanos, ClockBaselines baselines) {
    return new Response.Context(
        id,
        1,
        1,
        offset,
        Fixtures.CLUSTER_TIME,
        boundNanos,
        Stage.INDEX,
        null,
        new byte[] {ValueTag.LONG, 6},
        ViewFingerprint.NONE,
        baselines,
        HistoryId.INITIAL,
        List.of(),
        getLoadPercent(nodeId),
        ColdRanks.NONE);
  }
}

package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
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
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Three fake nodes around one {@link RoutingCore}, in virtual time. Transit takes 0.5 ms each way.
 */
final class FakeCluster implements ClientTransport {
  private static final long TRANSIT = MILLISECOND / 2;

  final List<Node> nodes = List.of(new Node(1), new Node(2), new Node(3));
  final Set<Integer> blockedNodes = new HashSet<>();
  // The appended records of each partition, as their entity, key and event id.
  final Map<Integer, List<String>> logs = new HashMap<>();
  final List<Request.Write> writes = new ArrayList<>();
  final RoutingCore core;
  RoutingTable table = createTable(1);
  int leaderId = 1;
  long term = 1;
  boolean hasMetadataLeader = true;
  boolean forwardsWrites;
  long clockLeadMillis;
  Function<Request.Write, ErrorCode> writeValidator = write -> null;
  boolean shedsPositions;
  LongSupplier jitterNanos = () -> 0;
  int answerBytes = 2;
  // If positive, a response waits for the next multiple of this time.
  int appendIntervalNanos;
  boolean needsSecondClock = true;
  List<Integer> baselineIds = List.of(1, 2, 3);
  long now;

  private final Map<Long, Node> connections = new LinkedHashMap<>();
  private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private final Map<String, Long> appendTimes = new HashMap<>();
  private long pollDelay;

  static final class Node {
    final int id;
    final List<Request.Read> reads = new ArrayList<>();
    boolean isPaused;
    boolean isKilled;
    boolean hasLeaderContact = true;
    boolean dropsAcknowledgments;
    long delay;
    long bound = 10 * MILLISECOND;
    long lostClockTime;
    long machineId;

    // If set, the node names this term and no leader.
    Long candidateTerm;
    // If set, the node has this table instead of the cluster's.
    RoutingTable offeredTable;
    long offset = 100;
    long restartCount;
    Runnable beforeRead = () -> {};
    int routingRequestCount;
    IntFunction<ErrorCode> writeErrorByPartition = partition -> null;

    Node(int id) {
      this.id = id;
      machineId = id;
    }
  }

  FakeCluster() {
    this(1);
  }

  FakeCluster(int preferredNodeId) {
    this(preferredNodeId, node -> {});
  }

  /** {@code nodeSetup} runs on each node before the client starts. */
  FakeCluster(int preferredNodeId, Consumer<Node> nodeSetup) {
    this(preferredNodeId, null, nodeSetup);
  }

  FakeCluster(int preferredNodeId, String zone, Consumer<Node> nodeSetup) {
    this(preferredNodeId, zone, RoutingConfig.DEFAULT_MAX_LINGER, nodeSetup);
  }

  FakeCluster(int preferredNodeId, String zone, Duration maxLinger, Consumer<Node> nodeSetup) {
    nodes.forEach(nodeSetup);
    RoutingConfig config =
        new RoutingConfig(
            List.of("host-1:1", "host-2:1"),
            maxLinger,
            preferredNodeId,
            zone,
            blockedNodes::contains);
    core = new RoutingCore(config, () -> now, new SplittableRandom(1), this);
    runFor(20);
  }

  static RoutingTable createTable(long version, String... extraFields) {
    return Fixtures.createTable(version, id -> "host-" + id + ":1", extraFields);
  }

  /** Returns {@code table} with one more history id. {@code isRestore} invalidates the others. */
  static RoutingTable addHistoryId(RoutingTable table, long nonce, boolean isRestore) {
    return table.withHistory(
        table.history().withId(new HistoryId(table.metadataVersion(), nonce), isRestore));
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  List<Integer> listConnectedNodeIds() {
    return connections.values().stream().map(node -> node.id).toList();
  }

  void killNode(int nodeId) {
    getNode(nodeId).isKilled = true;
    new LinkedHashMap<>(connections)
        .forEach(
            (connectionId, node) -> {
              if (node.id == nodeId) {
                core.onDisconnected(connectionId, "reset");
              }
            });
  }

  void runFor(long millis) {
    pollDelay = core.poll();
    long end = now + millis * MILLISECOND;
    while (now < end) {
      runStep(end);
    }
  }

  /**
   * Runs until the operation's callback, and fails if that takes over {@code timeoutMillis} of
   * virtual time.
   */
  <T> T awaitResult(long timeoutMillis, Consumer<Consumer<T>> operation) {
    AtomicReference<T> result = new AtomicReference<>();
    operation.accept(result::set);
    pollDelay = core.poll();
    long end = now + timeoutMillis * MILLISECOND;
    while (result.get() == null && now < end) {
      runStep(end);
    }
    return Objects.requireNonNull(result.get(), "no result within " + timeoutMillis + " ms");
  }

  /** Decides on a payment of one card, and returns the result that arrives by its timeout. */
  DecisionContext awaitDecision(long timeoutMillis) {
    return awaitDecision(ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMillis)));
  }

  DecisionContext awaitDecision(ReadOptions options) {
    EncodedEvent event =
        core.getEncoder().encode("payments", Fixtures.createEvent("e1"), OptionalLong.empty());
    return awaitResult(
        options.timeout().toMillis() + 1,
        callback ->
            core.decide(event, false, List.of(KeyRead.ofEvent("cards")), options, callback));
  }

  void scheduleTask(long delay, Runnable task) {
    tasks.computeIfAbsent(now + delay, key -> new ArrayList<>()).add(task);
  }

  private void runStep(long end) {
    now = Math.min(Math.min(end, now + pollDelay), tasks.isEmpty() ? end : tasks.firstKey());
    Objects.requireNonNullElse(tasks.remove(now), List.<Runnable>of()).forEach(Runnable::run);
    pollDelay = core.poll();
  }

  @Override
  public void connect(long connectionId, String address) {
    Node node = getNode(address.charAt(5) - '0');
    connections.put(connectionId, node);
    scheduleTask(
        2 * TRANSIT,
        () -> {
          if (node.isKilled) {
            core.onDisconnected(connectionId, "refused");
          } else if (!node.isPaused) {
            core.onConnected(connectionId);
          }
        });
  }

  @Override
  public void send(long connectionId, byte[] payload) {
    Node node = connections.get(connectionId);
    scheduleTask(
        TRANSIT,
        () -> {
          ByteWriter frame = new ByteWriter();
          for (ByteReader reader = new ByteReader(payload);
              reader.hasRemaining() && !node.isPaused && !node.isKilled; ) {
            Response response = serveRequest(node, WireCodec.readRequest(reader));
            if (!(response instanceof Response.Written && node.dropsAcknowledgments)) {
              WireCodec.writeResponse(response, frame);
            }
          }
          if (frame.getSize() > 0) {
            scheduleTask(
                TRANSIT + node.delay + computeAppendWait() + jitterNanos.getAsLong(),
                () -> core.onFrame(connectionId, frame.toByteArray()));
          }
        });
  }

  @Override
  public void close(long connectionId) {
    connections.remove(connectionId);
  }

  private Response serveRequest(Node node, Request request) {
    long id = request.requestId();
    RoutingTable offered = Objects.requireNonNullElse(node.offeredTable, table);
    HistoryId historyId = offered.history().getCurrentId();
    if (request instanceof Request.GetRouting routing) {
      node.routingRequestCount++;
      return new Response.Routing(
          id,
          getClusterTime(),
          routing.knownMetadataVersion() < offered.metadataVersion()
                  || !historyId.equals(routing.knownHistoryId())
              ? offered
              : null,
          hasMetadataLeader && node.hasLeaderContact);
    } else if (request instanceof Request.Read read) {
      node.reads.add(read);
      node.beforeRead.run();
      if (shedsPositions && read.isBeforeEvent()) {
        return createFailure(id, ErrorCode.THROTTLED);
      }
      return node.offset < read.minOffset()
          ? createFailure(id, ErrorCode.BEHIND)
          : new Response.Context(
              id,
              offered.metadataVersion(),
              1,
              node.offset,
              getClusterTime(),
              node.bound,
              Stage.INDEX,
              null,
              Arrays.copyOf(new byte[] {ValueTag.LONG, 6}, answerBytes),
              ViewFingerprint.computeHash(
                  table.catalog().views().get(0).definition(),
                  table.catalog(),
                  table.replicas().size()),
              read.latest() || !needsSecondClock ? ClockBaselines.NONE : createClockBaselines(node),
              historyId,
              List.of(),
              Response.UNKNOWN_LOAD,
              ColdRanks.NONE);
    } else if (request instanceof Request.ReadClock) {
      return new Response.Clock(id, readClock(node));
    } else if (request instanceof Request.Write write) {
      if (write.targetNodeId() != NodeAddress.NO_NODE) {
        if (!forwardsWrites) {
          return createFailure(id, ErrorCode.REDIRECTED);
        }
        node = getNode(write.targetNodeId());
      }
      if (!write.historyId().equals(historyId)) {
        return createFailure(id, ErrorCode.OTHER_HISTORY);
      }
      if (write.dropsFields() && write.metadataVersion() < table.metadataVersion()) {
        return createFailure(id, ErrorCode.STALE_CATALOG);
      }
      writes.add(write);
      ErrorCode error =
          node.id == leaderId
              ? node.writeErrorByPartition.apply(write.partition())
              : ErrorCode.REDIRECTED;
      error = error == null ? writeValidator.apply(write) : error;
      return error == null ? appendRecords(write) : createFailure(id, error);
    }
    return new Response.ReplicaStatus(
        id,
        node.candidateTerm == null ? leaderId : NodeAddress.NO_NODE,
        Objects.requireNonNullElse(node.candidateTerm, term),
        null,
        List.of(new Response.StageWatermark(1, 2, -1)));
  }

  private ClockReading readClock(Node node) {
    return new ClockReading(node.machineId, node.id + node.restartCount, now - node.lostClockTime);
  }

  private ClockBaselines createClockBaselines(Node node) {
    // The answer needs a second clock, which adds nothing unless the node has lost time.
    long proofNanos = now - node.lostClockTime - (node.lostClockTime > 0 ? node.bound : 1);
    return new ClockBaselines(
        readClock(node),
        proofNanos,
        baselineIds.stream()
            .filter(id -> id != node.id)
            .map(id -> new ClockBaselines.Peer(id, id, proofNanos))
            .toList());
  }

  private Response appendRecords(Request.Write write) {
    List<String> log = logs.computeIfAbsent(write.partition(), key -> new ArrayList<>());
    List<Response.Duplicate> details = new ArrayList<>();
    BitSet duplicates = new BitSet();
    RecordCursor cursor = new RecordCursor();
    cursor.reset(write.records(), 0, write.records().length);
    for (int i = 0; cursor.next(); i++) {
      String identity =
          cursor.getEntityId()
              + "/"
              + new String(
                  cursor.getArray(),
                  cursor.getKeyStart(),
                  cursor.getKeyLength(),
                  StandardCharsets.UTF_8)
              + "/"
              + new String(
                  cursor.getArray(),
                  cursor.getEventIdStart(),
                  cursor.getEventIdLength(),
                  StandardCharsets.UTF_8);
      if (log.contains(identity)) {
        duplicates.set(i);
        details.add(
            new Response.Duplicate(
                false, Math.max(0, now - appendTimes.get(identity)) / MILLISECOND));
      } else {
        log.add(identity);
        // Nodes round this time up to the end of its second.
        appendTimes.put(identity, now + 999 * MILLISECOND);
      }
    }
    return new Response.Written(
        write.requestId(),
        log.size(),
        getClusterTime(),
        duplicates,
        details,
        new BitSet(),
        appendIntervalNanos == 0
            ? null
            : new AppendRound(computeAppendWait(), appendIntervalNanos));
  }

  private int computeAppendWait() {
    return appendIntervalNanos == 0 ? 0 : Math.floorMod(-now, appendIntervalNanos);
  }

  private Response createFailure(long requestId, ErrorCode code) {
    return new Response.Failure(requestId, code, leaderId, table.metadataVersion(), code.name());
  }

  private long getClusterTime() {
    return Fixtures.CLUSTER_TIME + clockLeadMillis + now / MILLISECOND;
  }
}

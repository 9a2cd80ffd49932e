package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.ViewFingerprint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The routing table and cluster time. Refreshes run one at a time, and each serves all waiters that
 * registered before it began. If the answering node is in contact with a metadata leader, a waiter
 * therefore sees every command that was answered before its registration.
 */
final class RoutingCache {
  private static final long SHARING_PAUSE_NANOS = 60 * Scheduler.SECOND;
  static final String UNCONFIRMED_ERROR =
      "no reachable node is in contact with a metadata leader, so the catalog may be outdated";

  private static final long PERIODIC_INTERVAL_NANOS = 5 * SECOND;
  private static final long HINTED_INTERVAL_NANOS = 100 * MILLISECOND;
  private static final long AWAITED_INTERVAL_NANOS = 10 * MILLISECOND;
  private static final long NEXT_SOURCE_DELAY_NANOS = 50 * MILLISECOND;
  private static final long MAX_CLOCK_SAMPLE_ROUND_TRIP_NANOS = SECOND;
  private static final int CLOCK_SAMPLE_COUNT = 3;

  private final Scheduler scheduler;
  private final ConnectionPool pool;
  private final RandomGenerator random;
  private final List<String> bootstrapAddresses;
  private final TableSelector selector;
  private final Scheduler.Timer startTimer;
  private final Map<Runnable, Predicate<RoutingTable>> nextWaiters = new LinkedHashMap<>();
  private final Map<Runnable, Predicate<RoutingTable>> currentWaiters = new LinkedHashMap<>();
  private final Deque<Long> clockOffsetSamples = new ArrayDeque<>();
  private final Map<Integer, String> zonesByNode = new HashMap<>();
  private final Map<FingerprintKey, Long> fingerprints = new HashMap<>();
  private ViewIndex views = new ViewIndex(Catalog.EMPTY);
  private long sharingResumesAt = Long.MIN_VALUE;
  private final List<Runnable> partitionCountListeners = new ArrayList<>();
  private final List<Runnable> writtenKeyListeners = new ArrayList<>();
  private volatile @Nullable RoutingTable table;
  private volatile long clockOffsetMillis;
  private boolean isRefreshing;
  private long lastStartedAt = Scheduler.DISTANT_PAST;
  private @Nullable Endpoint hintSource;
  private String lastError = "no node has answered";

  private record FingerprintKey(int viewId, int partitionCount) {}

  RoutingCache(
      Scheduler scheduler,
      ConnectionPool pool,
      RandomGenerator random,
      List<String> bootstrapAddresses) {
    this.scheduler = scheduler;
    this.pool = pool;
    this.random = random;
    this.bootstrapAddresses = bootstrapAddresses;
    selector = new TableSelector(bootstrapAddresses);
    startTimer = scheduler.createTimer(this::startRefresh);
    startTimer.scheduleAfter(0);
  }

  /** Returns null until the first table has arrived. Thread-safe. */
  @Nullable RoutingTable findTable() {
    return table;
  }

  RoutingTable getTable() {
    return Objects.requireNonNull(table);
  }

  int getPartitionCount() {
    return getTable().replicas().size();
  }

  /** Runs {@code listener} after a split, or a restore that changes the partition count. */
  void addPartitionCountListener(Runnable listener) {
    partitionCountListeners.add(listener);
  }

  /**
   * Runs {@code listener} whenever a stream has more written keys or lookups than in the previous
   * table.
   */
  void addWrittenKeyListener(Runnable listener) {
    writtenKeyListeners.add(listener);
  }

  List<Integer> getReplicas(int partition) {
    return getTable().replicas().get(reducePartition(partition));
  }

  List<Integer> getReadReplicas(int partition) {
    return getTable().getReadReplicas(reducePartition(partition));
  }

  /** A restore can undo the split that created the partition of a request in flight. */
  private int reducePartition(int partition) {
    return partition % getPartitionCount();
  }

  /** Returns the fingerprint of a view of the current table. */
  long getFingerprint(ViewDefinition view, int partitionCount) {
    return fingerprints.computeIfAbsent(
        new FingerprintKey(view.id(), partitionCount),
        key -> ViewFingerprint.computeHash(view, getTable().catalog(), partitionCount));
  }

  /** Valid once there is a table. */
  ViewIndex getViews() {
    Catalog catalog = getTable().catalog();
    if (!views.isOf(catalog)) {
      views = new ViewIndex(catalog);
    }
    return views;
  }

  boolean canShareReads() {
    return table != null && scheduler.getNow() >= sharingResumesAt;
  }

  /** Stops {@link SharedReads} for a while, since a node of an earlier release has ignored one. */
  void pauseSharedReads() {
    sharingResumesAt = scheduler.getNow() + SHARING_PAUSE_NANOS;
  }

  @Nullable String findZone(int nodeId) {
    return zonesByNode.get(nodeId);
  }

  /** Valid once there is a table. Thread-safe. */
  long getClusterTimeMillis() {
    return clockOffsetMillis + scheduler.getNow() / MILLISECOND;
  }

  String getLastError() {
    return lastError;
  }

  /**
   * Runs {@code waiter} after a refresh that begins after this call. A table that no metadata
   * leader has confirmed counts only if it passes {@code isSufficient}, since it cannot show that a
   * name is unknown.
   */
  void awaitRefresh(Runnable waiter, Predicate<RoutingTable> isSufficient) {
    nextWaiters.put(waiter, isSufficient);
    scheduleRefresh();
  }

  void cancelWaiter(Runnable waiter) {
    nextWaiters.remove(waiter);
    currentWaiters.remove(waiter);
  }

  /** Refreshes from the node if its metadata is newer than the table. */
  void observeVersion(int nodeId, long metadataVersion) {
    if (metadataVersion > getTable().metadataVersion()) {
      requestRefresh(nodeId);
    }
  }

  /** Refreshes from a node whose history may differ from the table's, whatever its version. */
  void requestRefresh(int nodeId) {
    hintSource = pool.getEndpoint(nodeId);
    scheduleRefresh();
  }

  private void scheduleRefresh() {
    if (!isRefreshing) {
      long interval =
          !nextWaiters.isEmpty()
              ? AWAITED_INTERVAL_NANOS
              : hintSource != null ? HINTED_INTERVAL_NANOS : PERIODIC_INTERVAL_NANOS;
      startTimer.scheduleNoLaterThan(lastStartedAt + interval);
    }
  }

  private void startRefresh() {
    isRefreshing = true;
    lastStartedAt = scheduler.getNow();
    currentWaiters.putAll(nextWaiters);
    nextWaiters.clear();
    Refresh refresh = new Refresh(listSources());
    hintSource = null;
    refresh.queryNextSource();
  }

  /** Lists the hint's source first, then healthy endpoints, and among them the connected ones. */
  private List<Endpoint> listSources() {
    Set<String> addresses = new LinkedHashSet<>(bootstrapAddresses);
    if (table != null) {
      table.nodes().forEach(node -> addresses.add(node.clientAddress()));
    }
    long now = scheduler.getNow();
    List<Endpoint> sources = new ArrayList<>();
    addresses.forEach(address -> sources.add(pool.getEndpoint(address, false)));
    Collections.rotate(sources, random.nextInt(sources.size()));
    sources.sort(
        Comparator.comparing((Endpoint source) -> !source.equals(hintSource))
            .thenComparingLong(source -> source.assessPenalty(now))
            .thenComparing(source -> !source.isConnected()));
    return sources;
  }

  /**
   * Returns whether the estimate is far from the node's time, as after a pause that stopped the
   * local clock, or after a first sample with a long round trip.
   */
  private boolean contradictsClock(Response.Routing routing, long sentAt) {
    long leadMillis = getClusterTimeMillis() - routing.clusterTimeMillis();
    return leadMillis < -MAX_CLOCK_SAMPLE_ROUND_TRIP_NANOS / MILLISECOND
        || leadMillis
            > (scheduler.getNow() - sentAt + MAX_CLOCK_SAMPLE_ROUND_TRIP_NANOS) / MILLISECOND;
  }

  private void applyRouting(Response.Routing routing, long sentAt) {
    long now = scheduler.getNow();
    if (clockOffsetSamples.isEmpty()
        || now - sentAt <= MAX_CLOCK_SAMPLE_ROUND_TRIP_NANOS
        || contradictsClock(routing, sentAt)) {
      if (clockOffsetSamples.size() == CLOCK_SAMPLE_COUNT) {
        clockOffsetSamples.removeFirst();
      }
      // The node read its clock after sentAt, so this estimate is never behind cluster time, and a
      // row dated before its import began is never rejected.
      clockOffsetSamples.addLast(routing.clusterTimeMillis() + 1 - sentAt / MILLISECOND);
      clockOffsetMillis =
          clockOffsetSamples.stream().sorted().toList().get(clockOffsetSamples.size() / 2);
    }
    RoutingTable newTable = routing.table();
    if (newTable != null && isNewer(newTable)) {
      pool.updateNodes(newTable.nodes());
      for (int i = 0; i < newTable.nodes().size(); i++) {
        zonesByNode.put(newTable.nodes().get(i).id(), newTable.zones().get(i));
      }
      fingerprints.clear();
      boolean changesCount = table != null && newTable.replicas().size() != getPartitionCount();
      boolean addsKey =
          table != null
              && (addsWrittenKey(table.catalog(), newTable.catalog())
                  || LookupGate.addsLookup(table.catalog(), newTable.catalog()));
      table = newTable;
      if (changesCount) {
        partitionCountListeners.forEach(Runnable::run);
      }
      if (addsKey) {
        writtenKeyListeners.forEach(Runnable::run);
      }
    }
    if (routing.confirmed()) {
      selector.recordConfirmation();
    }
  }

  private static boolean addsWrittenKey(Catalog previous, Catalog current) {
    for (StreamSchema stream : current.streams()) {
      StreamSchema former = previous.findStream(stream.id());
      if (former != null && former.countWrittenKeys() < stream.countWrittenKeys()) {
        return true;
      }
    }
    return false;
  }

  private boolean isNewer(RoutingTable newTable) {
    return !newTable.replicas().isEmpty()
        && (table == null
            || newTable.metadataVersion() > table.metadataVersion()
            || !newTable.history().containsId(table.history().getCurrentId()));
  }

  private static Response expandDelta(Response response, @Nullable RoutingTable base) {
    return response instanceof Response.Routing routing && routing.delta() != null && base != null
        ? new Response.Routing(
            routing.requestId(),
            routing.clusterTimeMillis(),
            routing.delta().applyTo(base),
            routing.confirmed())
        : response;
  }

  /** Replaces a response with a failure if the client must not follow its history. */
  private Response checkHistory(Endpoint source, Response response) {
    selector.recordResponse(source.getAddress(), response);
    String refusal =
        response instanceof Response.Routing routing && routing.table() != null
            ? selector.findRefusal(table, routing.table(), source.getAddress())
            : null;
    return refusal == null
        ? response
        : new Response.Failure(
            response.requestId(),
            ErrorCode.UNAVAILABLE,
            NodeAddress.NO_NODE,
            0,
            source.getAddress() + " " + refusal);
  }

  /** One refresh. It queries one source after another until one answers. */
  private final class Refresh {
    private final List<Endpoint> sources;
    private final Set<Endpoint> pendingSources = new HashSet<>();
    private final Scheduler.Timer queryTimer = scheduler.createTimer(this::queryNextSource);
    private int queryCount;
    private boolean isFinished;

    Refresh(List<Endpoint> sources) {
      this.sources = sources;
    }

    void queryNextSource() {
      Endpoint source = sources.get(Math.floorMod(queryCount++, sources.size()));
      if (pendingSources.add(source)) {
        long sentAt = scheduler.getNow();
        RoutingTable knownTable = table;
        long knownVersion = table == null ? -1 : table.metadataVersion();
        HistoryId knownId = table == null ? null : table.history().getCurrentId();
        source.send(
            id -> new Request.GetRouting(id, knownVersion, knownId),
            response ->
                onResponse(
                    source, sentAt, checkHistory(source, expandDelta(response, knownTable))));
      }
      queryTimer.scheduleAfter(NEXT_SOURCE_DELAY_NANOS);
    }

    private void onResponse(Endpoint source, long sentAt, Response response) {
      pendingSources.remove(source);
      if (response instanceof Response.Routing routing) {
        applyRouting(routing, sentAt);
      } else {
        lastError = Endpoint.describeFailure(response);
      }
      if (isFinished) {
        return;
      }
      if (response instanceof Response.Routing routing && table != null) {
        if (contradictsClock(routing, sentAt)) {
          // A waiter may reject events by their times, so it needs a majority of the samples.
          nextWaiters.putAll(currentWaiters);
          currentWaiters.clear();
        }
        if (!selector.hasConfirmedTable()) {
          // The preferred sources may all be nodes that missed a restore.
          queryCount = random.nextInt(sources.size());
          queryNextSource();
        }
        finish(routing.confirmed());
      } else if (queryCount < sources.size()) {
        queryNextSource();
      }
    }

    private void finish(boolean isConfirmed) {
      queryTimer.cancel();
      isFinished = true;
      isRefreshing = false;
      List<Runnable> waiters = new ArrayList<>();
      currentWaiters.forEach(
          (waiter, isSufficient) -> {
            if (isConfirmed || isSufficient.test(getTable())) {
              waiters.add(waiter);
            } else {
              lastError = UNCONFIRMED_ERROR;
              nextWaiters.put(waiter, isSufficient);
            }
          });
      currentWaiters.clear();
      waiters.forEach(Runnable::run);
      scheduleRefresh();
    }
  }
}

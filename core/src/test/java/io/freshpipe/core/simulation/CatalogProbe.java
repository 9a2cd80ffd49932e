package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Sends reads and writes to single nodes, as a client with each node's own catalog would. No
 * response may follow a catalog that a successful command has replaced, except within its bound.
 */
final class CatalogProbe {
  /** The name of both the stream and the view. */
  static final String NAME = "logins";

  private static final String KEY = "login-card";

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final long eventTime;
  private final NavigableMap<Long, Integer> minViewIdsByNanos =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
  private int minStreamId;
  private long viewExistsSinceNanos = Long.MAX_VALUE;
  private int eventCount;
  private boolean isStopped;

  CatalogProbe(SimulatedCluster cluster) {
    this.cluster = cluster;
    timeline = cluster.getTimeline();
    eventTime = timeline.getWallMillis();
  }

  void start() {
    if (isStopped) {
      return;
    }
    SimulatedProcess process = cluster.pickMachine().getProcess();
    if (process != null) {
      process.runOnLoop(
          () -> {
            sendRead(process.getNode(), cluster.getRandom().nextBoolean());
            if (cluster.getRandom().nextInt(5) == 0) {
              sendWrite(process.getNode());
            }
          });
    }
    timeline.schedule(cluster.getRandom().nextLong(10 * MILLISECOND), this::start);
  }

  void stop() {
    isStopped = true;
  }

  /** Records that a command has just replaced the versions with ids below {@code viewId}. */
  void requireViewId(int viewId) {
    minViewIdsByNanos.put(timeline.getNowNanos(), viewId);
  }

  void requireStreamId(int streamId) {
    minStreamId = streamId;
  }

  void forbidUnknownView() {
    viewExistsSinceNanos = timeline.getNowNanos();
  }

  void allowUnknownView() {
    viewExistsSinceNanos = Long.MAX_VALUE;
  }

  private void sendRead(SimulatedNode node, boolean isLatest) {
    byte[] key = KEY.getBytes(UTF_8);
    int partition = Partitioner.computePartition(1, key, cluster.getShape().partitionCount());
    long sentNanos = timeline.getNowNanos();
    node.onClientRequest(
        new Request.Read(1, partition, NAME, Catalog.ACTIVE_VERSION, key, 0, isLatest, 500),
        response -> {
          if (response instanceof Response.Context answer) {
            long coveredNanos = isLatest ? sentNanos : timeline.getNowNanos() - answer.boundNanos();
            if (answer.viewId() < minViewIdsByNanos.lowerEntry(coveredNanos).getValue()) {
              throw new InvariantViolation("a bound covers the catalog", answer.toString());
            }
          } else if (isLatest
              && sentNanos > viewExistsSinceNanos
              && response instanceof Response.Failure failure
              && (failure.code() == ErrorCode.UNKNOWN_VIEW
                  || failure.code() == ErrorCode.VIEW_NOT_READY)) {
            throw new InvariantViolation("latest finds a promoted view", failure.toString());
          }
        });
  }

  /** Half of the writes are duplicates, which append nothing. */
  private void sendWrite(SimulatedNode node) {
    ClusterMetadata metadata = node.getMetadata();
    StreamSchema stream = metadata == null ? null : metadata.catalog().findStream(NAME);
    if (stream == null) {
      return;
    }
    int eventId = cluster.getRandom().nextBoolean() ? 0 : ++eventCount;
    EncodedEvent.KeyRecord record =
        new EventEncoder(metadata::toRoutingTable, timeline::getWallMillis)
            .encode(NAME, Map.of("event_id", eventId, "event_time", eventTime, "card", KEY))
            .getRecords()
            .getFirst();
    boolean isDropped = stream.id() < minStreamId;
    node.onClientRequest(
        new Request.Write(
                1,
                record.partition(),
                metadata.version(),
                metadata.history().getCurrentId(),
                false,
                record.bytes())
            .withChecks(false, false, List.of()),
        response -> {
          if (isDropped && response instanceof Response.Written) {
            throw new InvariantViolation(
                "no write to a dropped stream is acknowledged", "stream id " + stream.id());
          }
        });
  }
}

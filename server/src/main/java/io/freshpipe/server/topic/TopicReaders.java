package io.freshpipe.server.topic;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.node.Node;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.kafka.KafkaBackend;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops a node's readers as its {@link ReaderAssignment}s change. The node's event loop
 * owns it.
 */
public final class TopicReaders {
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long LOAD_END_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long POSITIONS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Services services;
  private final Map<TopicKey, StoredPositions> positionsByTopic = new HashMap<>();
  private final Map<String, KafkaClusterConfig> clusters;
  private final Map<ReaderId, RunningReader> readers = new ConcurrentHashMap<>();
  private List<ReaderAssignment> assignments = List.of();
  private long metadataVersion;
  private Set<Integer> ledGroupIds = Set.of();
  private boolean isQueryPending;
  private long updateNanos = System.nanoTime();

  /**
   * What the readers share.
   *
   * @param backend the catalog, decoder and metrics of the Kafka port
   * @param heapBytes the heap for the buffers of all readers
   */
  public record Services(
      Node node,
      Executor nodeLoop,
      NodeGateway gateway,
      FreshpipeClient client,
      KafkaBackend backend,
      long heapBytes) {}

  private record ReaderId(TopicKey key, SourcePart part) {}

  private record RunningReader(
      ReaderThread thread, StandbyChain standbys, long assignedNanos, HandoverRule handover) {
    RunningReader(ReaderThread thread, StandbyChain standbys, long assignedNanos) {
      this(thread, standbys, assignedNanos, new HandoverRule(assignedNanos));
    }
  }

  private static final class StoredPositions {
    long requestNanos = System.nanoTime();
    CompletableFuture<?> endCommand = CompletableFuture.completedFuture(null);
    volatile @Nullable TopicState state;
  }

  public TopicReaders(Services services, Map<String, KafkaClusterConfig> clusters) {
    this.services = services;
    this.clusters = clusters;
  }

  /** Called in every cycle of the event loop. */
  public void updateReaders(ClusterMetadata metadata) {
    if (metadata.version() != metadataVersion) {
      assignments = ReaderAssignment.listAssignments(metadata);
      metadataVersion = metadata.version();
    } else if (assignments.isEmpty() || System.nanoTime() - updateNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    updateNanos = System.nanoTime();
    if (!isQueryPending) {
      isQueryPending = true;
      services
          .node()
          .listLedGroupIds(
              groupIds -> {
                isQueryPending = false;
                ledGroupIds = Set.copyOf(groupIds);
              });
    }
    for (ReaderAssignment assignment : assignments) {
      if (ledGroupIds.contains(assignment.anchorPartition())) {
        runAssignment(assignment.stream(), assignment.part());
      }
    }
    readers.forEach(
        (id, reader) -> {
          StreamSchema stream = metadata.catalog().findStream(id.key().streamId());
          if (stream == null
              || !stream.getTopic().hasReader()
              || !TopicKey.of(stream).equals(id.key())
              || advanceHandover(stream, id.part(), reader)) {
            reader.thread().stopReading();
            readers.remove(id);
            positionsByTopic.remove(id.key());
          }
        });
    services
        .node()
        .setTopicReaders(
            readers.values().stream().map(reader -> reader.thread().getStatus()).toList());
  }

  /** Returns whether {@code reader} must stop. */
  private boolean advanceHandover(StreamSchema stream, SourcePart part, RunningReader reader) {
    if (reader.assignedNanos() == updateNanos) {
      return false;
    }
    // After a change of the part count, the part has no successor.
    long claimedMillis =
        assignments.stream().anyMatch(assignment -> assignment.part().equals(part))
            ? services.node().getSourceWatermarks().getClaimedMillis(getSourceId(stream), part)
            : 0;
    HandoverRule.Action action =
        reader
            .handover()
            .selectAction(claimedMillis, services.node().getTrustedTimeMillis(), updateNanos);
    if (action != HandoverRule.Action.CONTINUE) {
      reader.thread().setReporting(action != HandoverRule.Action.SUSPEND_CLAIMS);
    }
    return action == HandoverRule.Action.STOP;
  }

  private static SourceWatermarks.SourceId getSourceId(StreamSchema stream) {
    return new SourceWatermarks.SourceId(stream.id(), stream.getTopic().getSourceName());
  }

  private void runAssignment(StreamSchema stream, SourcePart part) {
    SourceWatermarks claims = services.node().getSourceWatermarks();
    SourceWatermarks.SourceId id = getSourceId(stream);
    StandbyChain standbys = renewReader(stream, part).standbys();
    standbys
        .selectParts(
            part,
            other -> claims.getClaimedMillis(id, other),
            other -> sumStoredOffsets(stream, other),
            updateNanos)
        .forEach(other -> renewReader(stream, other));
    for (SourcePart ended : standbys.getEndedParts()) {
      RunningReader reader = readers.get(new ReaderId(TopicKey.of(stream), ended));
      if (reader != null && reader.assignedNanos() != updateNanos) {
        reader.thread().setReporting(false);
      }
    }
    if (part.index() == 0 && stream.getTopic().hasOpenLoad()) {
      endLoadIfStored(stream);
    }
  }

  private void endLoadIfStored(StreamSchema stream) {
    StoredPositions stored = pollPositions(stream, LOAD_END_INTERVAL_NANOS);
    TopicState state = stored.state;
    if (state != null && state.isLoaded() && stored.endCommand.isDone()) {
      stored.state = null;
      stored.endCommand =
          services
              .gateway()
              .submitCommand(
                  new AdminCommand.EndTopicLoad(
                      state.key(), state.loadStartTime(), state.loadEndTime()));
    }
  }

  /** Returns the last known positions, and asks for them again at {@code intervalNanos}. */
  private StoredPositions pollPositions(StreamSchema stream, long intervalNanos) {
    StoredPositions stored =
        positionsByTopic.computeIfAbsent(TopicKey.of(stream), _ -> new StoredPositions());
    if (updateNanos - stored.requestNanos > intervalNanos) {
      stored.requestNanos = updateNanos;
      var _ =
          services
              .gateway()
              .submitTopicCommand(new TopicCommand.Load(TopicKey.of(stream)))
              .thenAccept(
                  result -> stored.state = result.isCommitted() ? result.state() : stored.state);
    }
    return stored;
  }

  private long sumStoredOffsets(StreamSchema stream, SourcePart part) {
    TopicState state = pollPositions(stream, POSITIONS_INTERVAL_NANOS).state;
    return state == null
        ? 0
        : state.positions().entrySet().stream()
            .filter(entry -> entry.getKey() % part.count() == part.index())
            .mapToLong(entry -> entry.getValue().offset())
            .sum();
  }

  private RunningReader renewReader(StreamSchema stream, SourcePart part) {
    RunningReader reader =
        Objects.requireNonNull(
            readers.compute(
                new ReaderId(TopicKey.of(stream), part),
                (_, running) ->
                    running == null
                        ? new RunningReader(
                            startReader(stream, part), new StandbyChain(), updateNanos)
                        : new RunningReader(running.thread(), running.standbys(), updateNanos)));
    reader.thread().setReporting(true);
    return reader;
  }

  private ReaderThread startReader(StreamSchema stream, SourcePart part) {
    return new ReaderThread(
        stream,
        part,
        clusters.get(stream.getTopic().cluster()),
        new NodeReaderHost(stream, services),
        () -> services.heapBytes() / Math.max(1, readers.size()));
  }
}

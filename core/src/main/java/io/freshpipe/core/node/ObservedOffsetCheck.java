package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.restore.RecordedStart;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a loss if a session or an uploaded tail has an offset that the log lacked at a later
 * start. After two replicas return to copies of running disks, no node has evidence.
 */
final class ObservedOffsetCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ObservedOffsetCheck.class);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ShardContext context;
  // By partition, the highest one that no recorded start follows yet. Writes wait for that start.
  private final Map<Integer, Observation> pendingObservations = new TreeMap<>();

  private HistoryId checkedId = HistoryId.INITIAL;
  private long tailDeadlineNanos;

  private record Observation(HistoryId historyId, long offset) {}

  ObservedOffsetCheck(ShardContext context) {
    this.context = context;
  }

  Response checkOffsets(Request.CheckOffsets request) {
    ClusterMetadata metadata = context.getMetadata();
    boolean hasLostEvents = false;
    for (Map.Entry<Integer, Long> entry : request.offsets().entrySet()) {
      if (metadata != null) {
        hasLostEvents |=
            checkObservation(
                metadata, entry.getKey(), new Observation(request.historyId(), entry.getValue()));
      }
    }
    return new Response.OffsetCheck(request.requestId(), hasLostEvents);
  }

  /** The process that has added a history id after a full stop reads the earlier ids' tails. */
  void checkTailsIfDue(long nowNanos) {
    ObjectStorage storage = context.getRuntime().objectStorage();
    ClusterMetadata metadata = context.getMetadata();
    if (storage == null
        || !context.getShardId().hasControlPlane()
        || metadata == null
        || !context.getLocalHistory().hasAddedId()
        || checkedId.equals(metadata.history().getCurrentId())
        || nowNanos < tailDeadlineNanos) {
      return;
    }

    tailDeadlineNanos = Long.MAX_VALUE;
    context
        .getScheduler()
        .<List<LogTail.Chunk>>submitTask(
            WorkClass.STORE_REQUEST,
            ClusterMetadata.METADATA_GROUP,
            () -> readLastChunks(storage.store(), metadata.history()),
            chunks -> {
              checkedId = metadata.history().getCurrentId();
              tailDeadlineNanos = 0;
              chunks.forEach(
                  chunk ->
                      checkObservation(
                          Objects.requireNonNull(context.getMetadata()),
                          chunk.partition(),
                          new Observation(chunk.key().owner(), chunk.throughOffset())));
            },
            _ -> tailDeadlineNanos = context.getNowNanos() + RETRY_DELAY_NANOS);
  }

  /** Reads the index of each writer's last tail under the earlier valid ids of {@code history}. */
  private static List<LogTail.Chunk> readLastChunks(ObjectStore store, ClusterHistory history)
      throws IOException {
    Map<Long, ObjectKey> keysByWriterId = new TreeMap<>();
    for (ObjectKey key : ObjectKey.listKeys(store, ObjectKey.Kind.TAILS)) {
      if (history.isValid(key.owner()) && !key.owner().equals(history.getCurrentId())) {
        keysByWriterId.merge(key.term(), key, BinaryOperator.maxBy(ObjectKey.LOG_ORDER));
      }
    }
    List<LogTail.Chunk> chunks = new ArrayList<>();
    for (ObjectKey key : keysByWriterId.values()) {
      try {
        chunks.addAll(LogTail.readIndex(store, key));
      } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
        // A damaged or collected tail is no evidence.
      }
    }
    return chunks;
  }

  void applyMetadata(ClusterMetadata metadata) {
    Map<Integer, Observation> observations = new TreeMap<>(pendingObservations);
    pendingObservations.clear();
    observations.forEach(
        (partition, observation) -> checkObservation(metadata, partition, observation));
  }

  /** Returns whether {@code observation} shows a loss that the metadata has not recorded. */
  private boolean checkObservation(
      ClusterMetadata metadata, int partition, Observation observation) {
    if (partition >= metadata.getPartitionCount()
        || !metadata.history().isValid(observation.historyId())) {
      return false;
    }
    RecordedStart.Position start = metadata.getRecordedStart(partition).position();
    if (start == null
        || !start.historyId().followsVersion(observation.historyId().metadataVersion())) {
      pendingObservations.merge(
          partition,
          observation,
          (first, second) -> first.offset() > second.offset() ? first : second);
      return false;
    }
    if (observation.offset() <= start.offset()) {
      return false;
    }

    LOG.warn(
        "A session or the object store has offset {} of partition {}, whose log ended at offset {} after the stop of all nodes; its replicas started from older disks",
        observation.offset(),
        partition,
        start.offset());
    context.getLocalHistory().reportLoss(partition);
    return true;
  }
}

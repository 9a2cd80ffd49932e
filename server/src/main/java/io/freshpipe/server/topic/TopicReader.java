package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.server.format.SchemaPendingException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one part of a topic into its stream, reports the part's barriers, and stores its positions.
 * It has no I/O, clock or thread of its own. Several readers of one part may run at once; see
 * {@link PartitionQueue}.
 */
final class TopicReader {
  private static final long STORE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the error of an idle partition's {@link TopicPosition#minSendTime}. */
  private static final long IDLE_STORE_INTERVAL_MILLIS = TimeUnit.SECONDS.toMillis(30);

  private static final long IDLE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final String COMPACTION_LOSS = "were compacted unread";
  private static final String TOMBSTONE_LOSS =
      "were compacted after staying unread for over delete.retention.ms, so a tombstone may be missing";
  private static final Duration FETCH_TIMEOUT = Duration.ofMillis(10);
  private static final long BUSY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * Records wait this long for the rest of their barrier's input, so that one write carries all.
   */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final ReaderContext context;
  private final ReaderHost host;
  private final TopicState startState;
  private final BarrierTracker barriers;
  private final EndOffsetProber prober;
  private final TopicWriter writer;
  private final Map<Integer, TopicPosition> positions = new TreeMap<>();
  private Map<Integer, TopicPosition> storedPositions = Map.of();
  private Map<Integer, Long> endOffsets = Map.of();
  private @Nullable String loss;
  private @Nullable String unstoredLoss;
  private final Map<Integer, Long> gapEndOffsets = new TreeMap<>();
  private @Nullable SchemaPendingException pendingSchema;
  private List<Integer> acceptedSchemaIds;
  private CompletableFuture<?> positionUpdate = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<?> termination;
  private ReceivedBarrier reportedMinimum = ReceivedBarrier.NONE;
  private long pollNanos;
  private long reportNanos;
  private long storeNanos;
  private long storedSendTime;
  private boolean hasSpace = true;
  private boolean hasUnacknowledgedLoad;
  private long loadEndTime;
  private final boolean isTable;
  private final TombstoneCheck tombstoneCheck;
  // Stands in for the send time of a position that has none, as in an initial load.
  private final long firstReadTime;
  private long tombstoneCount;
  private long otherKeyCount;

  TopicReader(ReaderContext context, EndOffsetProber prober, TopicState startState, long nowNanos) {
    this.context = context;
    this.startState = startState;
    this.prober = prober;
    host = context.host();
    isTable = host.getCurrentStream().isTable();
    tombstoneCheck = new TombstoneCheck(prober::fetchDeleteRetentionMillis);
    firstReadTime = TombstoneCheck.computeFirstReadTime(startState, host.getClusterTimeMillis());
    loss = startState.loss();
    hasUnacknowledgedLoad =
        host.hasOpenLoad()
            && startState.loadRanges().keySet().stream()
                .anyMatch(
                    partition ->
                        partition % context.part().count() == context.part().index()
                            && startState.getPosition(partition).offset()
                                < startState.getLoadRange(partition).end());
    acceptedSchemaIds = startState.acceptedSchemaIds();
    barriers = new BarrierTracker(host, prober, context.thread(), nowNanos);
    writer = new TopicWriter(host, () -> context.thread().execute(() -> {}));
    pollNanos = nowNanos;
    reportNanos = nowNanos;
    storeNanos = nowNanos;
  }

  /** Returns whether a new reader must continue from the stored state. */
  boolean hasEnded() {
    return termination != null && termination.isDone();
  }

  /** Does the work that is due, and returns the delay until the next step. */
  long runStep(long nowNanos) {
    if (termination == null) {
      pollEndOffsets(nowNanos);
    }
    if (termination != null) {
      return BUSY_DELAY_NANOS;
    }
    writer.finishWrites(nowNanos);
    recordLoadEnd(nowNanos);
    boolean hasRead = readRecords(nowNanos);
    barriers.recordPositions(positions);
    if (!barriers.isAboutToAdvance(LINGER_NANOS, nowNanos)) {
      writer.startWrites(nowNanos);
    }
    reportProgress(nowNanos);
    storePositions(nowNanos);
    if (barriers.hasUnreadInput() || !writer.listRecoveringQueues(nowNanos).isEmpty()) {
      return hasRead ? 0 : BUSY_DELAY_NANOS;
    }
    return hasRead && barriers.isProbeLate(nowNanos)
        ? 0
        : barriers.computeProbeDelayNanos(nowNanos);
  }

  TopicReaderStatus describeStatus(String stream, String topic, long nowNanos) {
    return new TopicReaderStatus(
        stream,
        topic,
        context.part().index(),
        context.part().count(),
        sumPartitions(
            (partition, position) ->
                Math.max(0, endOffsets.getOrDefault(partition, 0L) - position.offset())),
        sumPartitions(
            (partition, position) ->
                startState.getLoadRange(partition).countOffsetsBelow(position.offset())),
        sumPartitions(
            (partition, _) -> startState.getLoadRange(partition).countOffsetsBelow(Long.MAX_VALUE)),
        sumPartitions((_, position) -> position.expiredCount()),
        findProblem(stream, nowNanos),
        loss == null ? findUnusableSchemaId() : null,
        tombstoneCount,
        otherKeyCount);
  }

  private void pollEndOffsets(long nowNanos) {
    EndOffsetProber.EndOffsets ends = barriers.pollProbe(positions, nowNanos);
    if (ends == null || ends.topicId().isEmpty()) {
      return;
    }
    if (!ends.topicId().equals(startState.topicId())) {
      termination = CompletableFuture.completedFuture(null);
    }
    endOffsets = ends.offsets();
    Brokers.View view = prober.getView();
    context.cursor().followLeaders(view);
    context.gapCursor().followLeaders(view);
    endOffsets
        .keySet()
        .forEach(
            partition ->
                positions.computeIfAbsent(
                    partition,
                    _ ->
                        startState
                            .getPosition(partition)
                            .withDefaultEpoch(
                                ends.leaderEpochs()
                                    .getOrDefault(partition, TopicPosition.NO_EPOCH))));
    prober.takeTruncations().forEach(this::recordTruncation);
  }

  private void recordTruncation(int partition, long endOffset) {
    barriers.clearTargets();
    // The cursor reports a truncation below its position.
    if (Objects.requireNonNull(positions.get(partition)).offset() <= endOffset) {
      recordLoss(
          "records from offset %d of Kafka partition %d were truncated unread"
              .formatted(endOffset, partition));
    }
  }

  private void recordLoss(String description) {
    unstoredLoss = TopicState.mergeLosses(unstoredLoss, description);
    loss = unstoredLoss;
  }

  /** Returns whether any record has arrived. */
  private boolean readRecords(long nowNanos) {
    hasSpace = writer.tryFreeSpace(context.bufferBytes().getAsLong(), positions, nowNanos);
    if (!hasSpace
        || (pendingSchema != null && !pendingSchema.getRetrySignal().isDone())
        || (isLoading() && !host.tryTakePermit())) {
      return false;
    }
    boolean hasRead = false;
    // Probes set the pace, so that a fetch has many records. Without them, the working brokers are
    // still read.
    if (barriers.hasUnreadInput()
        || barriers.isProbeLate(nowNanos)
        || nowNanos - pollNanos > IDLE_POLL_INTERVAL_NANOS) {
      pollNanos = nowNanos;
      hasRead =
          pollCursor(
              context.cursor(),
              positions,
              barriers.getReadBarrier(),
              record -> queue -> !queue.getGaps().containsKey(record.kafkaPartition()),
              nowNanos);
    }
    return fillGaps(writer.listRecoveringQueues(nowNanos), nowNanos) || hasRead;
  }

  /** Reads on from the lowest gaps, and closes those that have reached the reader's positions. */
  private boolean fillGaps(List<PartitionQueue> queues, long nowNanos) {
    Map<Integer, TopicPosition> gapPositions = new HashMap<>();
    for (PartitionQueue queue : queues) {
      queue
          .getGaps()
          .forEach((partition, gap) -> gapPositions.merge(partition, gap, TopicPosition::min));
    }
    boolean hasRead =
        pollCursor(
            context.gapCursor(),
            gapPositions,
            ReceivedBarrier.NONE,
            record -> writer.selectRefilledQueues(queues, record),
            nowNanos);
    queues.forEach(queue -> queue.raiseGaps(gapPositions, positions));
    return hasRead;
  }

  /**
   * Queues the records at {@code cursorPositions} and advances those. Returns whether there were
   * any.
   *
   * @param precedingBarrier Kafka acknowledged none of the records before it
   */
  private boolean pollCursor(
      TopicCursor cursor,
      Map<Integer, TopicPosition> cursorPositions,
      ReceivedBarrier precedingBarrier,
      Function<QueuedRecord, Predicate<PartitionQueue>> selectQueues,
      long nowNanos) {
    List<TopicCursor.Entry> entries = List.of();
    try {
      entries =
          cursor.pollEntries(
              cursorPositions, barriers.hasUnreadInput() ? FETCH_TIMEOUT : Duration.ZERO);
      if (entries.stream().anyMatch(this::isInput)) {
        // The records may follow an apply that changed the stream's fields, format or topic.
        host.confirmCatalog();
      }
      for (TopicCursor.Entry entry : entries) {
        TopicPosition position = Objects.requireNonNull(cursorPositions.get(entry.partition()));
        if (entry.nextOffset() == position.offset()) {
          // An empty fetch has no leader epoch, without which no reader would notice a truncation.
          continue;
        }
        if (entry.followsCompactedRecord() && !tryCheckGap(entry, position, precedingBarrier)) {
          return false;
        }
        long expiredCount = position.expiredCount();
        if (isInput(entry)) {
          EncodedEvent event = decodeEntry(entry, position, precedingBarrier);
          pendingSchema = null;
          if (event.isExpired()) {
            expiredCount++;
          } else {
            QueuedRecord record =
                new QueuedRecord(
                    entry.partition(),
                    entry.nextOffset() - 1,
                    entry.timestamp(),
                    position,
                    barriers.getReadBarrier(),
                    Objects.requireNonNullElse(
                        entry.isTombstone() ? entry.key() : entry.value(), new byte[0]),
                    event);
            writer.addRecord(record, selectQueues.apply(record), nowNanos);
          }
        } else if (entry.isTombstone()) {
          tombstoneCount++;
        }
        cursorPositions.put(
            entry.partition(),
            new TopicPosition(
                entry.nextOffset(),
                entry.leaderEpoch(),
                position.resetCount(),
                expiredCount,
                position.minSendTime()));
      }
      return !entries.isEmpty();
    } catch (SchemaPendingException e) {
      pendingSchema = e;
      // Many unknown schema ids then cost one wait.
      entries.stream()
          .flatMap(entry -> Stream.ofNullable(entry.value()))
          .forEach(host::prefetchSchema);
    } catch (TopicCursor.MissingPositionException e) {
      termination = context.submitCommand(createReset(cursorPositions, e.newOffsets));
    }
    return false;
  }

  /** Records a loss in the offsets before {@code entry}. Returns false if it cannot tell yet. */
  private boolean tryCheckGap(
      TopicCursor.Entry entry, TopicPosition position, ReceivedBarrier precedingBarrier) {
    long minSendTime =
        Math.max(
            Math.max(position.minSendTime(), storedSendTime),
            precedingBarrier.barrier().clusterMillis());
    Boolean isLoss =
        isTable
            ? tombstoneCheck.mayLackTombstone(
                minSendTime > 0 ? minSendTime : firstReadTime, host.getClusterTimeMillis())
            : Boolean.TRUE;
    if (Boolean.TRUE.equals(isLoss)) {
      recordLoss(
          "records from offset %d of Kafka partition %d %s"
              .formatted(
                  position.offset(),
                  entry.partition(),
                  isTable ? TOMBSTONE_LOSS : COMPACTION_LOSS));
      gapEndOffsets.merge(entry.partition(), entry.nextOffset(), Math::max);
    }
    return isLoss != null;
  }

  /**
   * After a truncation, reading continues no later than at the stored position, since the records
   * from there on may be intact and unacknowledged.
   */
  private TopicCommand createReset(
      Map<Integer, TopicPosition> cursorPositions, Map<Integer, Long> availableOffsets) {
    Map<Integer, TopicPosition> failedPositions = new HashMap<>(cursorPositions);
    failedPositions.keySet().retainAll(availableOffsets.keySet());
    Map<Integer, Long> newOffsets = new HashMap<>(availableOffsets);
    failedPositions.forEach(
        (partition, failed) -> {
          long storedOffset =
              storedPositions.getOrDefault(partition, startState.getPosition(partition)).offset();
          newOffsets.computeIfPresent(
              partition,
              (_, offset) -> offset > failed.offset() ? offset : Math.min(offset, storedOffset));
        });
    return new TopicCommand.Reset(context.key(), startState.topicId(), failedPositions, newOffsets);
  }

  private boolean isInput(TopicCursor.Entry entry) {
    return entry.value() != null || (isTable && entry.isTombstone());
  }

  private EncodedEvent decodeRow(
      TopicCursor.Entry entry, TopicPosition position, ReceivedBarrier precedingBarrier) {
    long minTime = Math.max(precedingBarrier.barrier().clusterMillis(), position.minSendTime());
    RowDecoder.Row row =
        host.decodeRow(
            entry,
            new RowEncoder.TopicOrigin(
                RowDecoder.computeSource(
                    startState.topicId(), entry.partition(), position.resetCount()),
                entry.nextOffset() - 1,
                Math.max(entry.timestamp(), minTime)));
    otherKeyCount += row.hasOtherKey() ? 1 : 0;
    return row.event();
  }

  private EncodedEvent decodeEntry(
      TopicCursor.Entry entry, TopicPosition position, ReceivedBarrier precedingBarrier) {
    if (entry.isOversized()) {
      return EncodedEvent.createInvalid(
          "the value exceeds the limit of " + BoundedRecord.MAX_VALUE_BYTES + " bytes");
    }
    try {
      return isTable
          ? decodeRow(entry, position, precedingBarrier)
          : host.decodeValue(Objects.requireNonNull(entry.value()));
    } catch (SchemaPendingException e) {
      return e.createInvalidEventOrThrow(acceptedSchemaIds);
    }
  }

  private @Nullable Integer findUnusableSchemaId() {
    return pendingSchema == null ? null : pendingSchema.getUnusableSchemaId();
  }

  /**
   * Reports when all partitions have advanced, which needs no list of them, or else at an interval.
   */
  private void reportProgress(long nowNanos) {
    if (loss != null) {
      return;
    }
    PartitionedWatermark<ReceivedBarrier> acknowledged =
        writer.computeBarriers(barriers.getReadBarrier());
    boolean isDue = nowNanos - reportNanos > 2 * BarrierTracker.PROBE_INTERVAL_NANOS;
    if ((isDue ? acknowledged.commonValue() : acknowledged.getMinimum()).compareTo(reportedMinimum)
        <= 0) {
      return;
    }
    reportedMinimum = acknowledged.getMinimum();
    reportNanos = nowNanos;
    Map<Integer, Barrier> olderBarriers = new HashMap<>();
    acknowledged
        .lowerValues()
        .forEach((partition, older) -> olderBarriers.put(partition, older.barrier()));
    host.reportProgress(
        new SourceProgress(
                context.part(),
                SourceProgress.NO_EVENT_TIMES,
                acknowledged.commonValue().barrier(),
                olderBarriers,
                acknowledged.partitionCount())
            .withKeyCounts(writer.listKeyCounts()));
  }

  /** Also learns whether a loss was recorded or accepted. */
  private void storePositions(long nowNanos) {
    if (!positionUpdate.isDone() || nowNanos - storeNanos < STORE_INTERVAL_NANOS) {
      return;
    }
    recordLoadEnd(nowNanos);
    Map<Integer, TopicPosition> newPositions = writer.computeStoredPositions(positions);
    storeNanos = nowNanos;
    long minSendTime =
        writer.computeBarriers(barriers.getReadBarrier()).getMinimum().barrier().clusterMillis();
    if (loss != null
        || findUnusableSchemaId() != null
        || !newPositions.equals(storedPositions)
        || minSendTime - storedSendTime > IDLE_STORE_INTERVAL_MILLIS) {
      Map<Integer, TopicPosition> sentPositions = new HashMap<>(newPositions);
      sentPositions.replaceAll((_, position) -> position.raiseMinSendTime(minSendTime));
      String sentLoss = unstoredLoss;
      positionUpdate =
          context
              .submitCommand(
                  new TopicCommand.Advance(
                      context.key(), startState.topicId(), sentPositions, sentLoss, loadEndTime))
              .thenAccept(
                  state ->
                      state.ifPresent(
                          stored -> {
                            storedPositions = newPositions;
                            storedSendTime = minSendTime;
                            acceptedSchemaIds = stored.acceptedSchemaIds();
                            unstoredLoss =
                                Objects.equals(unstoredLoss, sentLoss)
                                        && areStoredPositionsPastGaps()
                                    ? null
                                    : unstoredLoss;
                            loss = unstoredLoss == null ? stored.loss() : unstoredLoss;
                          }));
    }
  }

  /** Until they are, a reader can find an accepted gap again. */
  private boolean areStoredPositionsPastGaps() {
    return gapEndOffsets.entrySet().stream()
        .allMatch(
            gap -> {
              TopicPosition stored = storedPositions.get(gap.getKey());
              return stored != null && stored.offset() >= gap.getValue();
            });
  }

  /** Notes when the part's initial load is acknowledged, and makes the positions due. */
  private void recordLoadEnd(long nowNanos) {
    if (hasUnacknowledgedLoad
        && !positions.isEmpty()
        && !isLoading()
        && !isBeforeLoadEnd(writer.computeStoredPositions(positions))) {
      hasUnacknowledgedLoad = false;
      // A duplicate has no source time, but an earlier reader wrote it before the probe.
      loadEndTime = Math.max(writer.getLastSourceTime(), barriers.getProbedMillis());
      storeNanos = nowNanos - STORE_INTERVAL_NANOS;
    }
  }

  private boolean isLoading() {
    return isBeforeLoadEnd(positions);
  }

  private boolean isBeforeLoadEnd(Map<Integer, TopicPosition> checkedPositions) {
    return checkedPositions.entrySet().stream()
        .anyMatch(
            entry -> entry.getValue().offset() < startState.getLoadRange(entry.getKey()).end());
  }

  private @Nullable String findProblem(String stream, long nowNanos) {
    if (unstoredLoss != null) {
      return "a gap in the offsets is being recorded, and cannot be accepted yet";
    }
    if (loss != null) {
      return loss
          + (loss.contains(TOMBSTONE_LOSS)
              ? "; drop the table and apply it again, or delete the rows that the topic lacks"
              : isTable ? "; load the missing rows" : "; backfill the missing events")
          + ", then run 'freshpipe accept-loss "
          + stream
          + "'"
          + (loss.contains(COMPACTION_LOSS)
              ? "; to read a compacted topic, define it under 'tables'"
              : "");
    }
    if (pendingSchema != null) {
      return "a record waits, since "
          + pendingSchema.getMessage()
          + (findUnusableSchemaId() == null
              ? ""
              : "; correct the registry or the topic's format, or store such records as invalid with 'freshpipe accept-loss "
                  + stream
                  + "'");
    }
    String probeProblem = barriers.findProbeProblem(nowNanos);
    if (probeProblem != null) {
      return probeProblem;
    }
    Integer partition = barriers.findDelayedPartition(positions, nowNanos);
    TopicPosition position = partition == null ? null : positions.get(partition);
    return position != null
            && hasSpace
            && !isLoading()
            && position.equals(storedPositions.get(partition))
        ? "Kafka partition %d has acknowledged records, but returns none from offset %d on; a transaction is open there, or the fetch is slow"
            .formatted(partition, position.offset())
        : writer.findProblem();
  }

  private long sumPartitions(ToLongBiFunction<Integer, TopicPosition> getCount) {
    return positions.entrySet().stream()
        .mapToLong(entry -> getCount.applyAsLong(entry.getKey(), entry.getValue()))
        .sum();
  }
}

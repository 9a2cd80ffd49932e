package io.freshpipe.core.log.write;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;

import io.freshpipe.core.log.state.StagingTracker.AddedKey;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.StagedRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's part in the end of a rekey. Producers write the added key before its last copies are
 * stored, and their records must follow those copies. So the leader acknowledges them as {@link
 * StagedRecord}s, and appends the originals once the catalog says that the copies are complete. See
 * journal/ending-a-rekey-without-a-hold.md.
 */
final class RecordStager {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordStager.class);

  /**
   * Pending records prevent seals, and the copies of a partition without a quorum never end. After
   * this time the records are released, although a late copy may then follow them.
   */
  private static final long MAX_PENDING_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final WritableLog log;
  private final WriteHost host;
  private final Consumer<PendingWrite> appender;
  private @Nullable Catalog checkedCatalog;
  private boolean hasHandover;
  private long deadlineTerm;
  private long deadlineNanos;

  /** {@code appender} appends the released records, as a live write with origins. */
  RecordStager(WritableLog log, WriteHost host, Consumer<PendingWrite> appender) {
    this.log = log;
    this.host = host;
    this.appender = appender;
  }

  /** Returns whether a producer's new {@code record} must be staged. */
  @SuppressWarnings("ReferenceEquality") // Comparing catalogs would cost more than the check.
  boolean mustStage(RecordCursor record) {
    Catalog catalog = host.getCatalog();
    if (catalog != checkedCatalog) {
      checkedCatalog = catalog;
      hasHandover = catalog.streams().stream().anyMatch(StreamSchema::isInHandover);
    }
    StreamSchema stream = hasHandover ? catalog.findStream(record.getStreamId()) : null;
    KeyBinding key = stream == null ? null : stream.findKey(record.getEntityId());
    if (stream == null || key == null) {
      return false;
    }
    RekeyProgress progress = key.progress();
    return progress != null
        && (progress.stagesRecords()
            || log.getStaging().getPendingKeys().contains(AddedKey.of(record)))
        && hasEarlierKey(record, stream, key);
  }

  /** Nothing copies an event that has only the added key. */
  private static boolean hasEarlierKey(RecordCursor record, StreamSchema stream, KeyBinding key) {
    return stream.keys().subList(0, stream.keys().indexOf(key)).stream()
        .anyMatch(earlier -> !record.isNull(earlier.fieldIndex()));
  }

  boolean needsTicks() {
    return !log.getStaging().getPendingKeys().isEmpty() && log.getGroup().isLeader();
  }

  /** Releases the pending records if that is due. The log must accept entries. */
  void releaseIfDue() {
    if (deadlineTerm != log.getGroup().getTerm()) {
      deadlineTerm = log.getGroup().getTerm();
      deadlineNanos = host.getNowNanos() + MAX_PENDING_NANOS;
    }
    if (!log.getStaging().getPendingKeys().stream().allMatch(this::areCopiesComplete)) {
      if (host.getNowNanos() < deadlineNanos) {
        return;
      }
      LOGGER.warn(
          "partition {}: a rekey's last copies are incomplete after {} s, so they may follow later events",
          log.getGroup().getGroupId(),
          TimeUnit.NANOSECONDS.toSeconds(MAX_PENDING_NANOS));
    }
    releaseRecords();
    deadlineTerm = 0;
  }

  /** An outdated catalog may lack the stream or the key. */
  private boolean areCopiesComplete(AddedKey id) {
    Catalog catalog = host.getCatalog();
    StreamSchema stream = catalog.findStream(id.streamId());
    KeyBinding key = stream == null ? null : stream.findKey(id.entityId());
    if (key == null) {
      return catalog.isStreamDropped(id.streamId());
    }
    RekeyProgress progress = key.progress();
    return progress == null ? !key.isRekeying() : progress.releasesRecords();
  }

  /** A leader that fails before the marker commits leaves its successor only duplicates. */
  private void releaseRecords() {
    long firstOffset = log.getStaging().findFirstPendingOffset(log.getLastOffset());
    List<RecordBatch> batches = log.collectBatches(firstOffset - 1, log.getGroup().getLastIndex());
    Map<ByteBuffer, NavigableSet<Long>> copyTimes = collectCopyTimes(batches);
    ByteWriter originals = new ByteWriter();
    List<RecordOrigin> origins = new ArrayList<>();
    RecordCursor record = new RecordCursor();
    for (RecordBatch batch : batches) {
      for (batch.resetCursor(record); record.next(); ) {
        if (record.getStreamId() == StagedRecord.STREAM_ID
            && !host.getCatalog()
                .isStreamDropped(StagedRecord.openOriginal(record).getStreamId())) {
          originals.writeRaw(
              record.getArray(), record.getEventIdStart(), record.getEventIdLength());
          origins.add(createOrigin(record, batch, copyTimes.get(wrapKey(record))));
        }
      }
    }
    appender.accept(createWrite(originals.toByteArray(), origins));
    long timeMillis = log.getLastLogAppendTime();
    log.getGroup()
        .propose(
            RecordBatch.create(
                    log.getLastOffset() + 1,
                    1,
                    timeMillis,
                    false,
                    StagedRecord.encodeMarker(timeMillis))
                .payload());
  }

  /** Returns, by key, the order times of the copies of live events in {@code batches}. */
  private static Map<ByteBuffer, NavigableSet<Long>> collectCopyTimes(List<RecordBatch> batches) {
    Map<ByteBuffer, NavigableSet<Long>> timesByKey = new HashMap<>();
    RecordCursor record = new RecordCursor();
    for (RecordBatch batch : batches) {
      if (!batch.hasBatchTags() && !batch.backfill() && !batch.kind().isAlias()) {
        for (batch.resetCursor(record); record.next(); ) {
          timesByKey
              .computeIfAbsent(wrapKey(record), _ -> new TreeSet<>())
              .add(Math.min(record.getTimeMillis(), batch.orderCap()));
        }
      }
    }
    return timesByKey;
  }

  /** A future-dated record's order cap was chosen without the copies that had yet to arrive. */
  private static RecordOrigin createOrigin(
      RecordCursor staged, RecordBatch batch, @Nullable NavigableSet<Long> copyTimes) {
    long orderCap = RecordTimes.NO_ORDER_CAP;
    if (staged.getTimeMillis() >= batch.orderCap()) {
      Long copyTime =
          copyTimes == null ? null : copyTimes.lower(batch.logAppendTime() + MAX_ORDER_LEAD_MILLIS);
      orderCap = Math.max(batch.orderCap(), Objects.requireNonNullElse(copyTime, 0L));
    }
    return new RecordOrigin(RecordKind.EVENT, false, batch.logAppendTime(), orderCap);
  }

  private static ByteBuffer wrapKey(RecordCursor record) {
    return ByteBuffer.wrap(record.getArray(), record.getKeyStart(), record.getKeyLength());
  }

  private PendingWrite createWrite(byte[] records, List<RecordOrigin> origins) {
    Write request =
        new Write(
            0,
            log.getGroup().getGroupId(),
            host.getMetadataVersion(),
            HistoryId.INITIAL,
            /* backfill= */ false,
            records,
            /* dropsFields= */ false,
            /* allowsDeferral= */ false,
            List.of(),
            0,
            RecordBatch.NO_BATCH_ID,
            /* isDecision= */ false,
            0,
            origins,
            List.of(),
            /* isUrgent= */ false,
            /* readsOnlyActiveVersions= */ false);
    PendingWrite write = new PendingWrite(request, _ -> {}, host.getNowNanos());
    write.recordCount = origins.size();
    return write;
  }
}

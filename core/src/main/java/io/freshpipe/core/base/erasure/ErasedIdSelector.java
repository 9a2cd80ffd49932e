package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.ErasedEvents.ErasedId;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordTimes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Selects the erased events of the next batch that have, or can get, a copy with a time after their
 * erasure: future-dated events, events that were retried with a new time, and events whose resend
 * window is open. It takes a partition's records in any order.
 */
public final class ErasedIdSelector {
  /** The resend window, and a margin for its rounding and for the errors of leaders' clocks. */
  public static final long WINDOW_MILLIS = RecordTimes.RESEND_WINDOW_MILLIS + 5000;

  private final Catalog catalog;
  private final long scanTimeMillis;
  private final List<Erasure> erasures;
  private final Set<String> entities;
  private final Map<String, Long> minBatchIdsByEntity = new TreeMap<>();
  private final Map<Long, Candidates> candidatesByErasureId = new TreeMap<>();
  private byte[] key = new byte[0];
  private List<Erasure> keyErasures = List.of();

  /**
   * A record that the erasure covers by its time. Unless {@code isSelected}, its id is needed only
   * if it has a retry.
   */
  private record CoveredRecord(ErasedId id, long logAppendTime, boolean isSelected) {}

  /**
   * An alias with a time after the erasure.
   *
   * @param mayBeCopy whether a rekey may have copied it, with a new log append time
   */
  private record LaterAlias(long logAppendTime, long maxCopyTime, boolean mayBeCopy) {
    boolean mayRetryRecord(CoveredRecord record) {
      return mayBeCopy || Math.abs(logAppendTime - record.logAppendTime()) <= WINDOW_MILLIS;
    }
  }

  private static final class Candidates {
    final List<CoveredRecord> coveredRecords = new ArrayList<>();
    final Map<Long, List<LaterAlias>> laterAliasesById = new HashMap<>();
    final Set<Long> laterEventIds = new HashSet<>();

    List<ErasedId> selectIds() {
      List<ErasedId> ids = new ArrayList<>();
      for (CoveredRecord record : coveredRecords) {
        ErasedId id = record.id();
        if (id.minLogAppendTime() != 0 && laterEventIds.contains(id.hash())) {
          continue;
        }
        OptionalLong maxRetryTime =
            laterAliasesById.getOrDefault(id.hash(), List.of()).stream()
                .filter(alias -> alias.mayRetryRecord(record))
                .mapToLong(LaterAlias::maxCopyTime)
                .max();
        if (record.isSelected() || maxRetryTime.isPresent()) {
          long maxTime = Math.max(id.maxTime(), maxRetryTime.orElse(0));
          ids.add(new ErasedId(id.hash(), id.minLogAppendTime(), maxTime));
        }
      }
      return ids;
    }
  }

  /** The records must include all with a log append time up to {@code scanTimeMillis}. */
  public ErasedIdSelector(Catalog catalog, long scanTimeMillis) {
    this.catalog = catalog;
    this.scanTimeMillis = scanTimeMillis;
    catalog.streams().stream()
        .flatMap(stream -> stream.keys().stream())
        .forEach(
            binding ->
                minBatchIdsByEntity.merge(
                    binding.entity(), binding.computeMinBatchId(), Math::max));
    erasures = catalog.getErasures().entries().stream().filter(this::isInNextBatch).toList();
    entities = erasures.stream().map(Erasure::entity).collect(Collectors.toSet());
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public boolean hasEntity(String entity) {
    return entities.contains(entity);
  }

  /** Returns the time before which neither a log append time nor an event time matters. */
  public long computeMinTime() {
    return erasures.stream().mapToLong(Erasure::timeMillis).min().orElse(scanTimeMillis)
        - WINDOW_MILLIS;
  }

  /** Returns the ascending key fields that {@link #addRecord} reads in an entity's records. */
  public int[] listFieldIndexes(StreamSchema stream, int entityId) {
    return stream.keys().stream()
        .filter(binding -> binding.entityId() != entityId && hasEntity(binding.entity()))
        .mapToInt(StreamSchema.KeyBinding::fieldIndex)
        .distinct()
        .sorted()
        .toArray();
  }

  /**
   * Takes a record of any entity, since after a partial write only another entity's copy may show
   * that an event is from before the erasure. {@code recordKey} and {@code eventId} wrap arrays.
   */
  public void addRecord(
      StreamSchema stream,
      int entityId,
      ByteBuffer recordKey,
      ByteBuffer eventId,
      FieldValues record,
      boolean isBackfill) {
    StreamSchema.KeyBinding recordBinding = stream.findKey(entityId);
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      if (recordBinding == null || !hasEntity(binding.entity())) {
        continue;
      }
      ByteBuffer value =
          binding.entityId() == entityId
              ? recordKey
              : RecordEraser.findKeyField(stream, binding.fieldIndex(), record);
      for (Erasure erasure : value == null ? List.<Erasure>of() : findErasures(value)) {
        if (binding.entity().equals(erasure.entity()) && isInNextBatch(erasure)) {
          addCandidate(
              erasure,
              erasure.hashEventId(
                  stream.name(),
                  eventId.array(),
                  eventId.arrayOffset() + eventId.position(),
                  eventId.remaining()),
              record,
              binding.fieldIndex() == recordBinding.fieldIndex(),
              !isBackfill && !record.isRetryAlias(),
              stream.keys().stream()
                  .mapToLong(StreamSchema.KeyBinding::rekeyedTime)
                  .max()
                  .orElse(0));
        }
      }
    }
  }

  private List<Erasure> findErasures(ByteBuffer value) {
    int start = value.arrayOffset() + value.position();
    int end = start + value.remaining();
    if (!Arrays.equals(key, 0, key.length, value.array(), start, end)) {
      key = Arrays.copyOfRange(value.array(), start, end);
      keyErasures = catalog.getErasures().findErasures(key, 0, key.length);
    }
    return keyErasures;
  }

  /** Ends the selection. */
  public List<ErasedEvents> selectEvents() {
    return candidatesByErasureId.entrySet().stream()
        .map(entry -> ErasedEvents.fromIds(entry.getKey(), 0, entry.getValue().selectIds()))
        .filter(events -> !events.idHashes().isEmpty())
        .toList();
  }

  private void addCandidate(
      Erasure erasure,
      long idHash,
      FieldValues record,
      boolean isOwnKey,
      boolean startsResendWindow,
      long rekeyedTime) {
    Candidates candidates =
        candidatesByErasureId.computeIfAbsent(erasure.id(), _ -> new Candidates());
    long erasureTime = erasure.timeMillis();
    long logAppendTime = record.getLogAppendTimeMillis();
    long maxCopyTime = RecordTimes.computeMaxCopyTime(record.getTimeMillis());
    long windowEnd = startsResendWindow ? logAppendTime + WINDOW_MILLIS : 0;
    long time = Math.min(record.getTimeMillis(), logAppendTime);
    if (time > erasureTime) {
      if (record.isAlias()) {
        candidates
            .laterAliasesById
            .computeIfAbsent(idHash, _ -> new ArrayList<>(1))
            .add(
                new LaterAlias(
                    logAppendTime, maxCopyTime, logAppendTime <= rekeyedTime + WINDOW_MILLIS));
      } else if (time <= erasureTime + WINDOW_MILLIS) {
        candidates.laterEventIds.add(idHash);
      }
      return;
    }
    // A record that arrived after the erasure may be the resend of a later event, whose first
    // attempt only another partition has. The margin is for the clock of that partition's leader.
    boolean mayBeResend = logAppendTime > erasureTime && (record.isAlias() || !isOwnKey);
    long minLogAppendTime = mayBeResend ? logAppendTime + Erasure.TIME_MARGIN_MILLIS : 0;
    if (Math.max(windowEnd, maxCopyTime) <= erasureTime) {
      return;
    }
    boolean isWindowOpen = windowEnd > scanTimeMillis;
    // A retry that is still to come has the lead of the same producer's clock.
    long maxRetryTime = windowEnd + (isWindowOpen ? record.getTimeMillis() - time : 0);
    candidates.coveredRecords.add(
        new CoveredRecord(
            new ErasedId(idHash, minLogAppendTime, Math.max(maxCopyTime, maxRetryTime)),
            logAppendTime,
            isWindowOpen || maxCopyTime > erasureTime));
  }

  /** The batch that follows an added key repeats the earlier erasures of its entity. */
  private boolean isInNextBatch(Erasure erasure) {
    Erasures all = catalog.getErasures();
    return Math.max(erasure.id(), minBatchIdsByEntity.getOrDefault(erasure.entity(), 0L))
            > all.progress().batchId()
        && erasure.id() <= all.getResendFilter().requestedId();
  }
}

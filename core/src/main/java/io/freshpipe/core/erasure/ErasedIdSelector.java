package io.freshpipe.core.erasure;

import io.freshpipe.core.control.ErasureCommand;
import io.freshpipe.core.control.FeatureLevels;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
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
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Selects the erased events of the next batch that have, or can get, a copy with a time after their
 * erasure: future-dated events, events that were retried with a new time, and events whose resend
 * window is open. It takes a partition's records in any order.
 */
public final class ErasedIdSelector {
  /** The resend window, and a margin for its rounding and for the errors of leaders' clocks. */
  public static final long WINDOW_MILLIS = RecordTimes.RESEND_WINDOW_MILLIS + 5000;

  /** A client refuses an event time that is further ahead. */
  private static final long MAX_RETRY_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private final Catalog catalog;
  private final long scanTimeMillis;
  private final boolean allowsMinLogAppendTimes;
  private final List<Erasure> erasures;
  private final Set<String> entities;
  private final Map<String, Long> minBatchIdsByEntity = new TreeMap<>();
  private final Map<Long, Candidates> candidatesByErasureId = new TreeMap<>();
  private byte[] key = new byte[0];
  private List<Erasure> keyErasures = List.of();

  /**
   * A record of one attempt to write an event, whose copies have times up to {@code maxCopyTime}.
   */
  private record Attempt(long idHash, long logAppendTime, long maxCopyTime) {}

  private static final class Candidates {
    final LongStream.Builder selectedIds = LongStream.builder();
    final LongStream.Builder closedWindowIds = LongStream.builder();
    final Set<Long> laterAliasIds = new HashSet<>();
    final LongStream.Builder laterEventIds = LongStream.builder();
    final List<Attempt> laterAliases = new ArrayList<>();
    // A backdated record arrived after the erasure with an earlier time. It may be the resend of a
    // later event, whose first attempt only another partition has.
    final List<Attempt> backdatedRecords = new ArrayList<>();
    final Map<Long, List<Attempt>> closedBackdatedRecordsById = new HashMap<>();
    long maxTimeMillis;

    /** Returns the log append time of each id's first backdated record that can have a resend. */
    Map<Long, Long> selectBackdatedIds() {
      for (Attempt alias : laterAliases) {
        for (Attempt first : closedBackdatedRecordsById.getOrDefault(alias.idHash(), List.of())) {
          if (Math.abs(alias.logAppendTime() - first.logAppendTime()) <= WINDOW_MILLIS) {
            backdatedRecords.add(first);
            maxTimeMillis = Math.max(maxTimeMillis, alias.maxCopyTime());
          }
        }
      }
      Map<Long, Long> times = new HashMap<>();
      backdatedRecords.forEach(
          record -> times.merge(record.idHash(), record.logAppendTime(), Math::min));
      laterEventIds.build().forEach(times::remove);
      return times;
    }
  }

  /** The records must include all with a log append time up to {@code scanTimeMillis}. */
  public ErasedIdSelector(Catalog catalog, long scanTimeMillis, int featureLevel) {
    allowsMinLogAppendTimes = featureLevel >= FeatureLevels.FOURTH;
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
        .map(entry -> createEvents(entry.getKey(), entry.getValue()))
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
    Attempt attempt = new Attempt(idHash, logAppendTime, maxCopyTime);
    boolean mayBeResend = logAppendTime > erasureTime && (record.isAlias() || !isOwnKey);
    if (time > erasureTime) {
      if (!record.isAlias() && time <= erasureTime + WINDOW_MILLIS) {
        candidates.laterEventIds.add(idHash);
      }
      if (record.isAlias() && !isOwnKey) {
        candidates.laterAliases.add(attempt);
      }
      // A rekey stores covered events under any key, and copies aliases with new log append times.
      if (record.isAlias() && logAppendTime <= Math.max(erasureTime, rekeyedTime) + WINDOW_MILLIS) {
        candidates.laterAliasIds.add(idHash);
        candidates.maxTimeMillis = Math.max(candidates.maxTimeMillis, maxCopyTime);
      }
    } else if (windowEnd > scanTimeMillis || maxCopyTime > erasureTime) {
      if (mayBeResend) {
        candidates.backdatedRecords.add(attempt);
      } else {
        candidates.selectedIds.add(idHash);
      }
      long maxRetryTime = windowEnd > scanTimeMillis ? windowEnd + MAX_RETRY_LEAD_MILLIS : 0;
      candidates.maxTimeMillis =
          Math.max(candidates.maxTimeMillis, Math.max(maxCopyTime, maxRetryTime));
    } else if (windowEnd > erasureTime && mayBeResend) {
      candidates
          .closedBackdatedRecordsById
          .computeIfAbsent(idHash, _ -> new ArrayList<>(1))
          .add(attempt);
    } else if (windowEnd > erasureTime) {
      candidates.closedWindowIds.add(idHash);
    }
  }

  private ErasedEvents createEvents(long erasureId, Candidates candidates) {
    SortedMap<Long, Long> minLogAppendTimes = new TreeMap<>();
    if (allowsMinLogAppendTimes) {
      // The margin keeps an earlier attempt whose leader's clock is ahead.
      candidates
          .selectBackdatedIds()
          .forEach(
              (idHash, time) ->
                  minLogAppendTimes.put(idHash, time + ErasureCommand.TIME_MARGIN_MILLIS));
    }
    LongStream.concat(
            candidates.selectedIds.build(),
            candidates.closedWindowIds.build().filter(candidates.laterAliasIds::contains))
        .forEach(idHash -> minLogAppendTimes.put(idHash, 0L));
    return new ErasedEvents(erasureId, candidates.maxTimeMillis, minLogAppendTimes);
  }

  /** The batch that follows an added key repeats the earlier erasures of its entity. */
  private boolean isInNextBatch(Erasure erasure) {
    Erasures all = catalog.getErasures();
    return Math.max(erasure.id(), minBatchIdsByEntity.getOrDefault(erasure.entity(), 0L))
            > all.progress().batchId()
        && erasure.id() <= all.getResendFilter().requestedId();
  }
}

package io.freshpipe.core.erasure;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final List<Erasure> erasures;
  private final Set<String> entities;
  private final Map<Long, Candidates> candidatesByErasureId = new TreeMap<>();
  private byte[] key = new byte[0];
  private List<Erasure> keyErasures = List.of();

  private static final class Candidates {
    final LongStream.Builder selectedIds = LongStream.builder();
    final LongStream.Builder closedWindowIds = LongStream.builder();
    final Set<Long> laterAliasIds = new HashSet<>();
    long maxTimeMillis;
  }

  /** The records must include all with a log append time up to {@code scanTimeMillis}. */
  public ErasedIdSelector(Catalog catalog, long scanTimeMillis) {
    this.catalog = catalog;
    this.scanTimeMillis = scanTimeMillis;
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

  /** Selects the key of the next records, and returns whether it has an erasure. */
  public boolean selectKey(byte[] array, int start, int length) {
    if (!Arrays.equals(key, 0, key.length, array, start, start + length)) {
      key = Arrays.copyOfRange(array, start, start + length);
      keyErasures = catalog.getErasures().findErasures(array, start, length);
    }
    return !keyErasures.isEmpty();
  }

  public void addRecord(
      StreamSchema stream,
      int entityId,
      byte[] idArray,
      int idStart,
      int idLength,
      FieldValues record,
      boolean isBackfill) {
    StreamSchema.KeyBinding binding = stream.findKey(entityId);
    for (Erasure erasure : keyErasures) {
      if (binding != null && binding.entity().equals(erasure.entity()) && isInNextBatch(erasure)) {
        addCandidate(
            erasure,
            erasure.hashEventId(stream.name(), idArray, idStart, idLength),
            record,
            !isBackfill && !record.isRetryAlias(),
            binding.rekeyedTime());
      }
    }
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
      boolean startsResendWindow,
      long rekeyedTime) {
    Candidates candidates =
        candidatesByErasureId.computeIfAbsent(erasure.id(), _ -> new Candidates());
    long erasureTime = erasure.timeMillis();
    long logAppendTime = record.getLogAppendTimeMillis();
    long maxCopyTime = RecordTimes.computeMaxCopyTime(record.getTimeMillis());
    long windowEnd = startsResendWindow ? logAppendTime + WINDOW_MILLIS : 0;
    if (Math.min(record.getTimeMillis(), logAppendTime) > erasureTime) {
      // A rekey's copy of an alias has the log append time of the copying.
      if (record.isAlias() && logAppendTime <= Math.max(erasureTime, rekeyedTime) + WINDOW_MILLIS) {
        candidates.laterAliasIds.add(idHash);
        candidates.maxTimeMillis = Math.max(candidates.maxTimeMillis, maxCopyTime);
      }
    } else if (windowEnd > scanTimeMillis) {
      candidates.selectedIds.add(idHash);
      candidates.maxTimeMillis =
          Math.max(
              candidates.maxTimeMillis, Math.max(maxCopyTime, windowEnd + MAX_RETRY_LEAD_MILLIS));
    } else if (maxCopyTime > erasureTime) {
      candidates.selectedIds.add(idHash);
      candidates.maxTimeMillis = Math.max(candidates.maxTimeMillis, maxCopyTime);
    } else if (windowEnd > erasureTime) {
      candidates.closedWindowIds.add(idHash);
    }
  }

  private static ErasedEvents createEvents(long erasureId, Candidates candidates) {
    return new ErasedEvents(
        erasureId,
        candidates.maxTimeMillis,
        LongStream.concat(
                candidates.selectedIds.build(),
                candidates.closedWindowIds.build().filter(candidates.laterAliasIds::contains))
            .sorted()
            .distinct()
            .boxed()
            .toList());
  }

  private boolean isInNextBatch(Erasure erasure) {
    Erasures all = catalog.getErasures();
    return erasure.id() > all.progress().batchId()
        && erasure.id() <= all.getResendFilter().requestedId();
  }
}

package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event ids that replace duplicate detection for erased records. Leaders collect them before a
 * batch deletes the records, and report a retry as soon as they see it.
 *
 * @param requestedId the last erasure of the next batch, or else of the last one
 * @param collectedId {@code entries} is complete for the erasures through this one
 * @param maxTimeMillis at least that of every entry
 * @param entries by ascending erasure id. Most erasures have none.
 */
public record ResendFilter(
    long requestedId, long collectedId, long maxTimeMillis, List<ErasedEvents> entries) {
  static final ResendFilter NONE = new ResendFilter(0, 0, 0, List.of());

  public @Nullable ErasedEvents findEvents(long erasureId) {
    int index =
        Collections.binarySearch(
            entries,
            new ErasedEvents(erasureId, 0, List.of()),
            Comparator.comparingLong(ErasedEvents::erasureId));
    return index < 0 ? null : entries.get(index);
  }

  public boolean isCollecting() {
    return collectedId < requestedId;
  }

  public ResendFilter startCollection(long lastErasureId) {
    return new ResendFilter(lastErasureId, collectedId, maxTimeMillis, entries);
  }

  public ResendFilter finishCollection() {
    return new ResendFilter(requestedId, requestedId, maxTimeMillis, entries);
  }

  public ResendFilter addEvents(List<ErasedEvents> added) {
    Map<Long, ErasedEvents> eventsByErasureId = new TreeMap<>();
    Stream.concat(entries.stream(), added.stream())
        .forEach(
            events ->
                eventsByErasureId.merge(events.erasureId(), events, ErasedEvents::mergeEvents));
    return new ResendFilter(
        requestedId,
        collectedId,
        added.stream().mapToLong(ErasedEvents::maxTimeMillis).reduce(maxTimeMillis, Math::max),
        List.copyOf(eventsByErasureId.values()));
  }

  /** A cheap test of whether {@code events} have yet to be added. */
  public boolean lacksFirstId(ErasedEvents events) {
    ErasedEvents known = findEvents(events.erasureId());
    return !events.idHashes().isEmpty() && (known == null || !known.coversId(events.getId(0)));
  }

  /**
   * Returns whether {@code events} is a reported retry that is still to be added. After an
   * erasure's collection its ids are final, since replicas would otherwise rewrite differently.
   */
  public boolean lacksRetry(ErasedEvents events) {
    if (events.maxRetryTimeMillis() == 0 || events.erasureId() <= collectedId) {
      return false;
    }
    ErasedEvents known = findEvents(events.erasureId());
    return known == null
        || lacksFirstId(events)
        || events.maxRetryTimeMillis() > known.maxRetryTimeMillis();
  }

  /** Returns what {@code events} would add to this filter. */
  public List<ErasedEvents> selectMissingEvents(List<ErasedEvents> events) {
    List<ErasedEvents> missing = new ArrayList<>();
    for (ErasedEvents erased : events) {
      ErasedEvents known = findEvents(erased.erasureId());
      if (known == null) {
        missing.add(erased);
      } else if (!known.equals(erased)) {
        ErasedEvents added = known.selectMissingIds(erased);
        if (!added.idHashes().isEmpty()
            || erased.maxTimeMillis() > known.maxTimeMillis()
            || erased.maxRetryTimeMillis() > known.maxRetryTimeMillis()) {
          missing.add(added);
        }
      }
    }
    return missing;
  }

  ResendFilter removeThrough(long erasureId) {
    return new ResendFilter(
        requestedId,
        collectedId,
        maxTimeMillis,
        entries.stream().filter(events -> events.erasureId() > erasureId).toList());
  }

  ResendFilter createDelta(ResendFilter base) {
    return new ResendFilter(
        requestedId, collectedId, maxTimeMillis, base.selectMissingEvents(entries));
  }

  ResendFilter applyDelta(ResendFilter delta) {
    ResendFilter updated =
        new ResendFilter(delta.requestedId, delta.collectedId, delta.maxTimeMillis, entries);
    return delta.entries.isEmpty() ? updated : updated.addEvents(delta.entries);
  }
}

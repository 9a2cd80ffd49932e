package io.freshpipe.core.base.freshness;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of the declared sources' progress.
 *
 * <p>A source claims that all its input up to an instant is acknowledged, so the log accepted it
 * before any node received the claim. An answer therefore includes the claim once its proof instant
 * is later than this node's receipt. Claims spread from peer to peer, and are not stored: a source
 * that is on time makes a new claim well within the budget.
 */
public final class SourceWatermarks {
  private static final int MAX_RECEIPTS = 128;

  private final Map<SourceId, Map<SourcePart, List<Receipt>>> partsBySource = new LinkedHashMap<>();

  /** A declared source of a stream. */
  public record SourceId(int streamId, String source) {}

  /**
   * The source that is furthest behind in an answer.
   *
   * @param name {@code stream/source}
   * @param instant at least as old as that of every source
   */
  public record OldestSource(String name, SourceInstant instant) {}

  /**
   * A declared source's watermark and its age, in the partition where it is furthest behind.
   *
   * @param eventTime null if the source has reported none
   * @param ageMillis null until the source has echoed a barrier for every partition
   * @param isLagging whether the source takes the bound of any partition over the budget
   * @param laggingPartitions those partitions, unless all of them are
   */
  public record Status(
      String stream,
      String source,
      @Nullable Long eventTime,
      @Nullable Long ageMillis,
      boolean isLagging,
      List<Integer> laggingPartitions) {}

  private record Receipt(SourceClaim claim, long receivedNanos) {}

  /** Merges a claim with the earlier ones, and returns whether it has a report that peers need. */
  public boolean addClaim(SourceClaim received, long nowNanos) {
    List<Receipt> receipts =
        partsBySource
            .computeIfAbsent(received.id(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(received.part(), _ -> new ArrayList<>());
    SourceClaim newest = receipts.isEmpty() ? null : receipts.getLast().claim();
    SourceClaim claim = newest == null ? received : newest.mergeWith(received);
    if (claim.equals(newest)) {
      return false;
    }
    if (receipts.size() == MAX_RECEIPTS) {
      // Only a stalled index needs the older half, and an earlier claim merely overstates its age.
      for (int i = MAX_RECEIPTS / 2 - 1; i > 0; i -= 2) {
        receipts.remove(i);
      }
    }
    receipts.add(new Receipt(claim, nowNanos));
    // The copies of one report differ in their monotonic readings, by the delays of their paths.
    Function<SourceInstant, SourceInstant> toClusterTime =
        instant -> new SourceInstant(0, 0, instant.clusterMillis());
    return newest == null
        || !claim.mapInstants(toClusterTime).equals(newest.mapInstants(toClusterTime));
  }

  public PartitionedWatermark<Long> getHighestEventTimes(SourceId id) {
    List<Receipt> receipts = getParts(id).get(SourcePart.WHOLE);
    return receipts == null
        ? SourceProgress.NO_EVENT_TIMES
        : receipts.getLast().claim().eventTimes();
  }

  /** {@code suspensionCover} dates an instant back by the time that the clock can have lost. */
  public List<Status> listStatuses(
      Catalog catalog,
      int partitionCount,
      SourceInstant now,
      UnaryOperator<SourceInstant> suspensionCover) {
    List<Status> statuses = new ArrayList<>();
    for (StreamSchema stream : catalog.streams()) {
      for (String source : stream.sources()) {
        SourceId id = new SourceId(stream.id(), source);
        List<SourceInstant> instants =
            IntStream.range(0, partitionCount)
                .mapToObj(
                    partition ->
                        findCoveredInstant(
                            id, claim -> claim.instants().getValue(partition), Long.MAX_VALUE))
                .toList();
        List<SourceInstant> laggingInstants =
            instants.stream()
                .distinct()
                .filter(
                    instant ->
                        suspensionCover.apply(instant).computeAgeNanos(now) > FreshnessBudget.NANOS)
                .toList();
        List<Integer> laggingPartitions =
            IntStream.range(0, partitionCount)
                .filter(index -> laggingInstants.contains(instants.get(index)))
                .boxed()
                .toList();
        PartitionedWatermark<Long> eventTimes = getHighestEventTimes(id);
        statuses.add(
            new Status(
                stream.name(),
                source,
                eventTimes.equals(SourceProgress.NO_EVENT_TIMES) ? null : eventTimes.getMinimum(),
                Collections.min(instants).equals(SourceInstant.NONE)
                    ? null
                    : TimeUnit.NANOSECONDS.toMillis(Collections.min(instants).computeAgeNanos(now)),
                !laggingPartitions.isEmpty(),
                laggingPartitions.size() == partitionCount ? List.of() : laggingPartitions));
      }
    }
    return statuses;
  }

  /** Removes the claims of the sources that {@code catalog} does not declare. */
  public void retainDeclared(Catalog catalog) {
    partsBySource.keySet().removeIf(id -> !isDeclared(id, catalog));
  }

  public static boolean isDeclared(SourceId id, Catalog catalog) {
    StreamSchema stream = catalog.findStream(id.streamId());
    return stream != null && stream.sources().contains(id.source());
  }

  public List<SourceClaim> listNewestClaims() {
    return partsBySource.values().stream()
        .flatMap(parts -> parts.values().stream())
        .map(receipts -> receipts.getLast().claim())
        .toList();
  }

  /**
   * Returns the oldest source of the selected streams at a proof instant, or null if they have
   * none.
   */
  public @Nullable OldestSource findOldestSource(
      int entityId,
      IntPredicate isStreamSelected,
      Catalog catalog,
      int partition,
      long proofNanos) {
    OldestSource oldestSource = null;
    for (StreamSchema stream : catalog.streams()) {
      if (stream.sources().isEmpty() || !isStreamSelected.test(stream.id())) {
        continue;
      }
      StreamSchema.KeyBinding key = stream.findKey(entityId);
      Function<SourceClaim, SourceInstant> selectInstant =
          key != null && key.addedTime() != 0
              ? claim ->
                  claim.selectAddedKeyInstants(stream.keys().indexOf(key) + 1).getValue(partition)
              : claim -> claim.instants().getValue(partition);
      for (String source : stream.sources()) {
        SourceInstant instant =
            findCoveredInstant(new SourceId(stream.id(), source), selectInstant, proofNanos);
        SourceInstant previous = oldestSource == null ? instant : oldestSource.instant();
        oldestSource =
            new OldestSource(
                oldestSource == null || instant.compareTo(previous) < 0
                    ? stream.name() + "/" + source
                    : oldestSource.name(),
                instant.limitTo(previous));
      }
    }
    return oldestSource;
  }

  /** Returns the instant of the oldest part, for the part count that gives the latest one. */
  private SourceInstant findCoveredInstant(
      SourceId id, Function<SourceClaim, SourceInstant> selectInstant, long proofNanos) {
    Map<SourcePart, List<Receipt>> parts = getParts(id);
    SourceInstant latest = SourceInstant.NONE;
    for (SourcePart first : parts.keySet()) {
      if (first.index() == 0) {
        SourceInstant oldest =
            findCoveredInstant(parts.getOrDefault(first, List.of()), selectInstant, proofNanos);
        for (int index = 1; index < first.count(); index++) {
          SourceInstant instant =
              findCoveredInstant(
                  parts.getOrDefault(new SourcePart(index, first.count()), List.of()),
                  selectInstant,
                  proofNanos);
          oldest = instant.limitTo(oldest);
        }
        latest = oldest.compareTo(latest) > 0 ? oldest : latest;
      }
    }
    return latest;
  }

  private static SourceInstant findCoveredInstant(
      List<Receipt> receipts, Function<SourceClaim, SourceInstant> selectInstant, long proofNanos) {
    for (int index = receipts.size() - 1; index >= 0; index--) {
      if (receipts.get(index).receivedNanos() < proofNanos) {
        return selectInstant.apply(receipts.get(index).claim());
      }
    }
    return SourceInstant.NONE;
  }

  /** Returns the cluster time of a part's newest claim, or 0 if it has none. */
  public long getClaimedMillis(SourceId id, SourcePart part) {
    List<Receipt> receipts = getParts(id).getOrDefault(part, List.of());
    return receipts.isEmpty()
        ? 0
        : receipts.getLast().claim().instants().commonValue().clusterMillis();
  }

  private Map<SourcePart, List<Receipt>> getParts(SourceId id) {
    return partsBySource.getOrDefault(id, Map.of());
  }
}

package io.freshpipe.core.freshness;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of the declared sources' {@code event_time} watermarks.
 *
 * <p>A source claims that all its events up to an event time are acknowledged, so the log accepted
 * them before any node received the claim. An answer therefore includes the claim once its proof
 * instant is later than this node's receipt. Claims spread from peer to peer, and are not stored: a
 * source that is on time repeats its claim well within the budget.
 */
public final class SourceWatermarks {
  /** A later claim that is at most this far below a claim from the future is merged into it. */
  private static final long MAX_MERGED_STEP_MILLIS = 1000;

  private static final int MAX_SERIES_COUNT = 8;
  private static final int MAX_RECEIPTS = 128;

  private final Map<SeriesId, List<Receipt>> receiptsBySource = new LinkedHashMap<>();

  /** A declared source of a stream. */
  public record SourceId(int streamId, String source) {}

  /**
   * How far a source has come in a partition. Of two equal event times, the earlier receipt wins.
   *
   * @param agedFromMillis the earlier of {@code eventTime} and the cluster time of its first
   *     receipt, so that a fast producer clock cannot hide silence
   */
  public record Progress(long eventTime, long agedFromMillis) implements Comparable<Progress> {
    @Override
    public int compareTo(Progress other) {
      return eventTime == other.eventTime
          ? Long.compare(other.agedFromMillis, agedFromMillis)
          : Long.compare(eventTime, other.eventTime);
    }

    private long computeAgeMillis(long clusterMillis) {
      return Math.max(0, clusterMillis - Math.max(0, agedFromMillis));
    }
  }

  /** A source's claim. */
  public record Claim(SourceId id, PartitionedWatermark<Progress> progress) {
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(id.streamId());
      writer.writeString(id.source());
      progress.writeTo(
          writer,
          value -> {
            writer.writeLong(value.eventTime());
            writer.writeLong(value.agedFromMillis());
          });
    }

    public static Claim readFrom(ByteReader reader) {
      return new Claim(
          new SourceId(reader.readVarInt(), reader.readString()),
          PartitionedWatermark.readFrom(
              reader, () -> new Progress(reader.readLong(), reader.readLong())));
    }
  }

  /**
   * The source that is furthest behind in an answer.
   *
   * @param name {@code stream/source}
   * @param agedFromMillis 0 if the answer includes no claim of the source
   */
  public record OldestSource(String name, long agedFromMillis) {}

  /**
   * A declared source's watermark and its age, in the partition where it is lowest. Both are null
   * before its first report.
   *
   * @param laggingPartitions the partitions over the budget, unless all of them are
   */
  public record Status(
      String stream,
      String source,
      @Nullable Long eventTime,
      @Nullable Long ageMillis,
      List<Integer> laggingPartitions) {}

  /**
   * Claims from the future are merged apart from the others. Otherwise one of them would supersede
   * every correct claim until its time has come. Series 0 has the claims that are not from the
   * future, and each series above 1 those that would stall in the one before it.
   */
  private record SeriesId(SourceId source, int index) {}

  private record Receipt(Claim claim, long receivedNanos) {}

  /** Merges a claim with the earlier ones, and returns the result if it is news that peers need. */
  public @Nullable Claim addClaim(Claim received, long nowNanos) {
    SeriesId seriesId = selectSeries(received);
    List<Receipt> receipts = receiptsBySource.computeIfAbsent(seriesId, _ -> new ArrayList<>());
    Claim newest = receipts.isEmpty() ? null : receipts.getLast().claim();
    Claim claim =
        newest == null
            ? received
            : new Claim(received.id(), newest.progress().mergeWith(received.progress()));
    if (claim.equals(newest)) {
      return null;
    }

    if (receipts.size() == MAX_RECEIPTS) {
      // Only a stalled index needs the older half, and an earlier claim merely overstates its age.
      for (int i = MAX_RECEIPTS / 2 - 1; i > 0; i -= 2) {
        receipts.remove(i);
      }
    }
    receipts.add(new Receipt(claim, nowNanos));
    return claim;
  }

  private SeriesId selectSeries(Claim claim) {
    Progress common = claim.progress().commonValue();
    // A repeat keeps the age of its first receipt, also once its time has come.
    for (int index = 1; index < MAX_SERIES_COUNT; index++) {
      Progress highest = findHighestProgress(new SeriesId(claim.id(), index));
      if (highest != null && isRepeat(claim, highest)) {
        return new SeriesId(claim.id(), index);
      }
    }
    int index = common.eventTime() > common.agedFromMillis() ? 1 : 0;
    while (index > 0
        && index < MAX_SERIES_COUNT - 1
        && isStepBack(common, new SeriesId(claim.id(), index))) {
      index++;
    }
    return new SeriesId(claim.id(), index);
  }

  /**
   * Returns whether {@code claim} adds nothing to {@code highest}, which is from the future. A
   * slightly lower claim does only if the source has since returned to correct times.
   */
  private boolean isRepeat(Claim claim, Progress highest) {
    Progress correct = findHighestProgress(new SeriesId(claim.id(), 0));
    boolean isCorrected = correct != null && correct.agedFromMillis() > highest.agedFromMillis();
    long stepMillis = highest.eventTime() - claim.progress().commonValue().eventTime();
    return stepMillis >= 0 && stepMillis <= (isCorrected ? 0 : MAX_MERGED_STEP_MILLIS);
  }

  /** Returns whether {@code progress} was reported after a series' claim, and is far below it. */
  private boolean isStepBack(Progress progress, SeriesId seriesId) {
    Progress highest = findHighestProgress(seriesId);
    return highest != null
        && progress.agedFromMillis() > highest.agedFromMillis()
        && progress.eventTime() < highest.eventTime() - MAX_MERGED_STEP_MILLIS;
  }

  private @Nullable Progress findHighestProgress(SeriesId seriesId) {
    List<Receipt> receipts = receiptsBySource.get(seriesId);
    return receipts == null ? null : receipts.getLast().claim().progress().commonValue();
  }

  public @Nullable Claim findNewestClaim(SourceId id) {
    return streamNewestProgress(id)
        .reduce(PartitionedWatermark::mergeWith)
        .map(progress -> new Claim(id, progress))
        .orElse(null);
  }

  private Stream<PartitionedWatermark<Progress>> streamNewestProgress(SourceId id) {
    return IntStream.range(0, MAX_SERIES_COUNT)
        .mapToObj(index -> receiptsBySource.get(new SeriesId(id, index)))
        .filter(Objects::nonNull)
        .map(receipts -> receipts.getLast().claim().progress());
  }

  public List<Status> listStatuses(Catalog catalog, long clusterMillis, long budgetMillis) {
    List<Status> statuses = new ArrayList<>();
    for (StreamSchema stream : catalog.streams()) {
      for (String source : stream.sources()) {
        PartitionedWatermark<Progress> progress =
            streamNewestProgress(new SourceId(stream.id(), source))
                .max(Comparator.comparingLong(each -> each.commonValue().agedFromMillis()))
                .orElse(null);
        if (progress == null) {
          statuses.add(new Status(stream.name(), source, null, null, List.of()));
          continue;
        }

        List<Integer> laggingPartitions =
            progress.commonValue().computeAgeMillis(clusterMillis) > budgetMillis
                ? List.of()
                : progress.lowerValues().keySet().stream()
                    .filter(
                        partition ->
                            progress.getValue(partition).computeAgeMillis(clusterMillis)
                                > budgetMillis)
                    .toList();
        Progress lowest = progress.getMinimum();
        statuses.add(
            new Status(
                stream.name(),
                source,
                lowest.eventTime(),
                lowest.computeAgeMillis(clusterMillis),
                laggingPartitions));
      }
    }
    return statuses;
  }

  /** Removes the claims of the sources that {@code catalog} does not declare. */
  public void retainDeclared(Catalog catalog) {
    receiptsBySource.keySet().removeIf(id -> !isDeclared(id.source(), catalog));
  }

  public static boolean isDeclared(SourceId id, Catalog catalog) {
    StreamSchema stream = catalog.findStream(id.streamId());
    return stream != null && stream.sources().contains(id.source());
  }

  public List<Claim> getNewestClaims() {
    return receiptsBySource.values().stream().map(receipts -> receipts.getLast().claim()).toList();
  }

  /** Returns the least watermark among a view's sources at a proof instant; null if it has none. */
  public @Nullable OldestSource findOldestSource(
      ViewDefinition view, Catalog catalog, int partition, long proofNanos) {
    OldestSource oldestSource = null;
    for (StreamSchema stream : catalog.streams()) {
      if (stream.sources().isEmpty()
          || view.features().stream().noneMatch(feature -> feature.streamId() == stream.id())) {
        continue;
      }
      for (String source : stream.sources()) {
        SourceId id = new SourceId(stream.id(), source);
        long agedFromMillis = findCoveredMillis(new SeriesId(id, 0), partition, proofNanos);
        for (int index = 1; receiptsBySource.containsKey(new SeriesId(id, index)); index++) {
          agedFromMillis =
              Math.max(
                  agedFromMillis,
                  findCoveredMillis(new SeriesId(id, index), partition, proofNanos));
        }
        if (oldestSource == null || agedFromMillis < oldestSource.agedFromMillis()) {
          oldestSource = new OldestSource(stream.name() + "/" + source, agedFromMillis);
        }
      }
    }
    return oldestSource;
  }

  private long findCoveredMillis(SeriesId id, int partition, long proofNanos) {
    for (Receipt receipt : receiptsBySource.getOrDefault(id, List.of()).reversed()) {
      if (receipt.receivedNanos() < proofNanos) {
        return Math.max(0, receipt.claim().progress().getValue(partition).agedFromMillis());
      }
    }
    return 0;
  }
}

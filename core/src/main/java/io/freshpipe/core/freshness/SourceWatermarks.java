package io.freshpipe.core.freshness;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private static final int MAX_RECEIPTS = 128;

  private final Map<SourceId, List<Receipt>> receiptsBySource = new LinkedHashMap<>();

  /** A declared source of a stream. */
  public record SourceId(int streamId, String source) {}

  /**
   * A source's claim.
   *
   * @param agedFromMillis the earlier of {@code eventTime} and the cluster time of the claim's
   *     first receipt, so that a fast producer clock cannot hide silence
   */
  public record Claim(SourceId id, long eventTime, long agedFromMillis) {
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(id.streamId());
      writer.writeString(id.source());
      writer.writeLong(eventTime);
      writer.writeLong(agedFromMillis);
    }

    public static Claim readFrom(ByteReader reader) {
      return new Claim(
          new SourceId(reader.readVarInt(), reader.readString()),
          reader.readLong(),
          reader.readLong());
    }

    private boolean supersedes(Claim other) {
      return eventTime > other.eventTime
          || (eventTime == other.eventTime && agedFromMillis < other.agedFromMillis);
    }
  }

  /**
   * The source that is furthest behind in an answer.
   *
   * @param name {@code stream/source}
   * @param agedFromMillis 0 if the answer includes no claim of the source
   */
  public record OldestSource(String name, long agedFromMillis) {}

  /** A declared source's newest watermark and its age. Both are null before its first report. */
  public record Status(
      String stream, String source, @Nullable Long eventTime, @Nullable Long ageMillis) {}

  private record Receipt(Claim claim, long receivedNanos) {}

  /** Records a claim, and returns whether it is news that peers need. */
  public boolean addClaim(Claim claim, long nowNanos) {
    List<Receipt> receipts = receiptsBySource.computeIfAbsent(claim.id(), _ -> new ArrayList<>());
    if (!receipts.isEmpty() && !claim.supersedes(receipts.getLast().claim())) {
      return false;
    }
    if (receipts.size() == MAX_RECEIPTS) {
      // Only a stalled index needs the older half, and an earlier claim merely overstates its age.
      for (int i = MAX_RECEIPTS / 2 - 1; i > 0; i -= 2) {
        receipts.remove(i);
      }
    }
    receipts.add(new Receipt(claim, nowNanos));
    return true;
  }

  public @Nullable Claim findNewestClaim(SourceId id) {
    List<Receipt> receipts = receiptsBySource.get(id);
    return receipts == null ? null : receipts.getLast().claim();
  }

  public List<Status> listStatuses(Catalog catalog, long clusterMillis) {
    List<Status> statuses = new ArrayList<>();
    for (StreamSchema stream : catalog.streams()) {
      for (String source : stream.sources()) {
        Claim claim = findNewestClaim(new SourceId(stream.id(), source));
        statuses.add(
            claim == null
                ? new Status(stream.name(), source, null, null)
                : new Status(
                    stream.name(),
                    source,
                    claim.eventTime(),
                    Math.max(0, clusterMillis - Math.max(0, claim.agedFromMillis()))));
      }
    }
    return statuses;
  }

  /** Forgets the claims of the sources that {@code catalog} does not declare. */
  public void retainDeclared(Catalog catalog) {
    receiptsBySource.keySet().removeIf(id -> !isDeclared(id, catalog));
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
      ViewDefinition view, Catalog catalog, long proofNanos) {
    OldestSource oldestSource = null;
    for (StreamSchema stream : catalog.streams()) {
      if (stream.sources().isEmpty()
          || view.features().stream().noneMatch(feature -> feature.streamId() == stream.id())) {
        continue;
      }
      for (String source : stream.sources()) {
        long agedFromMillis = findCoveredMillis(new SourceId(stream.id(), source), proofNanos);
        if (oldestSource == null || agedFromMillis < oldestSource.agedFromMillis()) {
          oldestSource = new OldestSource(stream.name() + "/" + source, agedFromMillis);
        }
      }
    }
    return oldestSource;
  }

  private long findCoveredMillis(SourceId id, long proofNanos) {
    for (Receipt receipt : receiptsBySource.getOrDefault(id, List.of()).reversed()) {
      if (receipt.receivedNanos() < proofNanos) {
        return Math.max(0, receipt.claim().agedFromMillis());
      }
    }
    return 0;
  }
}

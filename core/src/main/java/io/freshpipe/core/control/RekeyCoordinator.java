package io.freshpipe.core.control;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.RekeyProgress.Partition;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the metadata leader, starts the copies to each added key, commits their progress, and ends
 * them. See journal/rekeying.md.
 */
public final class RekeyCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RekeyCoordinator.class);

  // Each checkpoint is a metadata version, which every node and client fetches.
  private static final long MIN_CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CHECKPOINT_INTERVAL_PER_PARTITION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(10);

  private final NodeTracker tracker;
  // By stream id and entity id, a metadata version that has the key.
  private final Map<List<Integer>, Long> keyVersions = new HashMap<>();
  private long checkpointDeadlineNanos = Long.MIN_VALUE;

  RekeyCoordinator(NodeTracker tracker) {
    this.tracker = tracker;
  }

  /** Describes the state of a key that is being rekeyed. */
  public static String describeProgress(KeyBinding key) {
    RekeyProgress progress = key.progress();
    return progress == null
        ? "waiting until every partition's replicas have stored the key " + key.entity()
        : "rekeying by %s: %d%%, %d events"
            .formatted(
                key.entity(), (int) (100 * progress.computeFraction()), progress.countEvents());
  }

  /**
   * Starts each rekey again whose last copies may be missing from logs that are complete only until
   * {@code completeTime}.
   */
  public static ClusterMetadata reopenRekeys(ClusterMetadata metadata, long completeTime) {
    Catalog catalog =
        mapKeys(
            metadata.catalog(),
            (_, key) ->
                key.rekeyedTime() > completeTime - RetentionHorizons.CLOCK_ERROR_MILLIS
                    ? key.withRekeyState(0, null)
                    : key);
    if (catalog.equals(metadata.catalog())) {
      return metadata;
    }
    List<ViewEntry> views =
        catalog.views().stream()
            .map(
                view ->
                    view.state() == ViewState.READY && findIncompleteKey(catalog, view) != null
                        ? view.withState(ViewState.REPLAYING, null)
                        : view)
            .toList();
    return MetadataDelta.createCatalogDelta(metadata, catalog.withViews(views), Map.of())
        .applyTo(metadata);
  }

  static @Nullable KeyBinding findIncompleteKey(Catalog catalog, ViewEntry view) {
    return catalog.listKeys(view.definition()).stream()
        .filter(KeyBinding::isRekeying)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the catalog after the steps that are due, or null if none is. A time of 0 is unknown.
   */
  @Nullable Catalog advanceRekeys(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    if (timeMillis == 0 || !metadata.catalog().isRekeying()) {
      return null;
    }
    boolean isCheckpointDue = nowNanos >= checkpointDeadlineNanos;
    Catalog catalog =
        mapKeys(
            metadata.catalog(),
            (stream, key) ->
                key.isRekeying()
                    ? advanceKey(stream, key, metadata, timeMillis, isCheckpointDue)
                    : key);
    if (catalog.streams().equals(metadata.catalog().streams())) {
      return null;
    }
    checkpointDeadlineNanos =
        nowNanos
            + Math.max(
                MIN_CHECKPOINT_INTERVAL_NANOS,
                metadata.getPartitionCount() * CHECKPOINT_INTERVAL_PER_PARTITION_NANOS);
    return catalog;
  }

  private KeyBinding advanceKey(
      StreamSchema stream,
      KeyBinding key,
      ClusterMetadata metadata,
      long timeMillis,
      boolean isCheckpointDue) {
    RekeyProgress progress = key.progress();
    // After a loss of events or a split, the offsets have another meaning.
    if (progress == null
        || progress.startVersion() < metadata.history().firstValidVersion()
        || progress.partitions().size() != metadata.getPartitionCount()) {
      long version =
          keyVersions.computeIfAbsent(
              List.of(stream.id(), key.entityId()), _ -> metadata.version());
      return isFenced(metadata, version) && !metadata.getSplit().hasChildren()
          ? key.withRekeyState(
              0,
              new RekeyProgress(
                  metadata.version() + 1,
                  Collections.nCopies(metadata.getPartitionCount(), Partition.UNSTARTED)))
          : key;
    }
    RekeyProgress merged =
        new RekeyProgress(progress.startVersion(), mergeReports(stream, key, progress));
    if (merged.isComplete()) {
      LOGGER.info(
          "Rekeyed {} events of stream {} by {}",
          merged.countEvents(),
          stream.name(),
          key.entity());
      return key.withRekeyState(timeMillis, null);
    }
    return isCheckpointDue ? key.withRekeyState(0, merged) : key;
  }

  /**
   * Returns whether every new leader learns of {@code version} from a voter, before it appends. The
   * present leaders have it before they copy.
   */
  private boolean isFenced(ClusterMetadata metadata, long version) {
    return IntStream.range(0, metadata.getPartitionCount())
        .allMatch(
            partition ->
                tracker.findHostsBelowStoredVersion(metadata, partition, version).size() <= 1);
  }

  private List<Partition> mergeReports(
      StreamSchema stream, KeyBinding key, RekeyProgress progress) {
    List<Partition> partitions = new ArrayList<>(progress.partitions());
    tracker.getReports().values().stream()
        .flatMap(report -> report.getReport().health().rekeys().stream())
        .filter(report -> report.describesKey(stream, key))
        .forEach(
            report ->
                report
                    .partitions()
                    .forEach(
                        (index, reported) ->
                            partitions.set(index, partitions.get(index).mergeWith(reported))));
    return List.copyOf(partitions);
  }

  private static Catalog mapKeys(
      Catalog catalog, BiFunction<StreamSchema, KeyBinding, KeyBinding> mapper) {
    return catalog.withStreams(
        catalog.streams().stream()
            .map(
                stream ->
                    stream.withKeys(
                        stream.keys().stream().map(key -> mapper.apply(stream, key)).toList()))
            .toList());
  }
}

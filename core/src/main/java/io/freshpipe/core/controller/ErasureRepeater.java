package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests a batch once a stream has gained a key whose entity has earlier erasures, since their
 * batches did not search that field. A batch applies every erasure up to its id, so one entry with
 * a new id repeats all of them.
 */
public final class ErasureRepeater {
  private long checkedVersion;

  /** Returns the lowest id of a batch that applies {@code erasure} to all keys of the catalog. */
  public static long computeMinBatchId(Catalog catalog, Erasure erasure) {
    return catalog.streams().stream()
        .flatMap(stream -> stream.keys().stream())
        .filter(key -> key.entity().equals(erasure.entity()))
        .mapToLong(StreamSchema.KeyBinding::computeMinBatchId)
        .reduce(erasure.id(), Math::max);
  }

  /** Returns the catalog with the request, or null if none is needed. */
  @Nullable Catalog requestBatch(ClusterMetadata metadata) {
    if (metadata.version() == checkedVersion) {
      return null;
    }
    Catalog catalog = repeatErasures(metadata.catalog());
    if (catalog.getErasures().lastId() != metadata.catalog().getErasures().lastId()) {
      return catalog;
    }
    checkedVersion = metadata.version();
    return null;
  }

  /**
   * Returns {@code catalog} with the request, if it needs one. Reads skip all erasures while their
   * rows have applied the last one, so the request must be in the version that adds the key.
   */
  static Catalog repeatErasures(Catalog catalog) {
    Erasures erasures = catalog.getErasures();
    Erasure newest =
        catalog.streams().stream()
            .flatMap(stream -> stream.keys().stream())
            .filter(key -> key.computeMinBatchId() > erasures.lastId())
            .flatMap(
                key ->
                    erasures.entries().stream().filter(each -> each.entity().equals(key.entity())))
            .max(Comparator.comparingLong(Erasure::id))
            .orElse(null);
    if (newest == null) {
      return catalog;
    }
    Erasures added = erasures.addErasures(List.of(newest), computeMinBatchId(catalog, newest));
    return catalog.withErasures(added.withProgress(added.progress().withUrgentId(added.lastId())));
  }
}

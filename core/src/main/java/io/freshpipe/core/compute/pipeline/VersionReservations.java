package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Catalog.DroppedVersion;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Bounds the metadata with which dropped version numbers keep their meaning. */
public final class VersionReservations {
  /** A drop adds two reservations, and one for its definition. */
  private static final int MAX_DEFINITION_COUNT = 4096;

  private static final int MAX_KEPT_DEFINITION_BYTES = 1 << 20;

  private static final int MAX_NAME_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES_PER_NAME = 16;

  private VersionReservations() {}

  /** Keeps the definition of {@code view} for {@code explain}, in place of the oldest ones. */
  public static List<DroppedVersion> keepDefinition(
      Collection<DroppedVersion> reservations, ViewEntry view, Catalog catalog) {
    ViewDefinition definition = view.definition();
    // A shared feature has the start of history of the version that added it.
    List<ViewDefinition.Feature> features = new ArrayList<>();
    for (ViewEntry.FeatureLocation location : view.locations()) {
      ViewDefinition.Feature stored =
          Objects.requireNonNull(catalog.findGroup(location.groupId()))
              .definition()
              .features()
              .get(location.featureIndex());
      features.add(
          definition
              .features()
              .get(features.size())
              .withHistoryLimits(stored.minEventTime(), stored.getExpiredRecords()));
    }
    List<DroppedVersion> kept = new ArrayList<>(reservations);
    kept.add(
        new DroppedVersion(
            definition.name(),
            definition.version(),
            DefinitionHashes.computeHash(definition),
            null,
            definition.withFeatures(features, definition.derived())));
    long byteCount = 0;
    for (int i = kept.size() - 1; i >= 0; i--) {
      ViewDefinition each = kept.get(i).definition();
      if (each != null
          && (byteCount += CatalogCodec.encodeDefinition(each).length)
              > MAX_KEPT_DEFINITION_BYTES) {
        kept.remove(i);
      }
    }
    return kept;
  }

  /**
   * Replaces the oldest reservations by one range of numbers for each view, in which no definition
   * is accepted.
   */
  public static Catalog mergeOldest(Catalog catalog) {
    List<DroppedVersion> reservations = catalog.droppedVersions();
    int mergedCount = reservations.size() - MAX_DEFINITION_COUNT;
    if (mergedCount <= 0) {
      return catalog;
    }
    Map<String, DroppedVersion> rangesByName = new LinkedHashMap<>();
    for (DroppedVersion dropped : reservations.subList(0, mergedCount)) {
      DroppedVersion range = rangesByName.getOrDefault(dropped.name(), dropped);
      rangesByName.put(
          dropped.name(),
          new DroppedVersion(
              dropped.name(),
              Math.max(range.version(), dropped.version()),
              0,
              Math.min(range.getMinVersion(), dropped.getMinVersion()),
              null));
    }
    return catalog.withDroppedVersions(
        Stream.concat(rangesByName.values().stream(), reservations.stream().skip(mergedCount))
            .toList());
  }

  /** Throws {@link PipelineException} if {@code next} adds a view name beyond the limit. */
  static void checkNameLimit(Catalog previous, Catalog next) {
    long byteCount = countNameBytes(next);
    if (byteCount > MAX_NAME_BYTES && byteCount > countNameBytes(previous)) {
      throw new PipelineException(
          "the names of all views, with the dropped ones, would take "
              + byteCount
              + " bytes; the limit is "
              + MAX_NAME_BYTES
              + "; use a new version of an earlier name");
    }
  }

  private static long countNameBytes(Catalog catalog) {
    return Stream.concat(
            catalog.views().stream().map(view -> view.definition().name()),
            catalog.droppedVersions().stream().map(DroppedVersion::name))
        .distinct()
        .mapToLong(name -> name.length() + OVERHEAD_BYTES_PER_NAME)
        .sum();
  }
}

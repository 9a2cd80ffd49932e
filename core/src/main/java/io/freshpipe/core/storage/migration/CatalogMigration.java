package io.freshpipe.core.storage.migration;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.LegacyOrder;

/**
 * The first step of the upgrade to 0.3.0: the metadata leader commits each stream's {@link
 * LegacyOrder}. Until a node has that catalog, it neither folds nor deletes records.
 */
public final class CatalogMigration {
  private CatalogMigration() {}

  public static boolean isPending(Catalog catalog) {
    return catalog.streams().stream().anyMatch(stream -> stream.legacyOrder() == null);
  }

  /** Must precede every other change of {@code catalog}. */
  public static Catalog migrateCatalog(Catalog catalog, long secondLevelTime) {
    return catalog.withStreams(
        catalog.streams().stream()
            .map(
                stream ->
                    stream.withLegacyOrder(
                        new LegacyOrder(stream.retentionHorizon(), secondLevelTime)))
            .toList());
  }
}

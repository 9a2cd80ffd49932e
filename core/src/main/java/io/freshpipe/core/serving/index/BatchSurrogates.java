package io.freshpipe.core.serving.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.compute.feature.Fingerprints;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import java.util.HashMap;
import java.util.Map;

/**
 * The surrogates that new records can have while a group's rows have their keys. It outlives
 * catalogs, since a batch can have thousands.
 */
final class BatchSurrogates {
  private final Map<Long, Map<Long, Erasure>> erasuresByAppliedId = new HashMap<>();
  private long maxId;

  /**
   * Returns the erasures that are pending after {@code appliedId}, by both fingerprints of their
   * surrogates.
   */
  Map<Long, Erasure> getErasures(Catalog catalog, long appliedId) {
    long newMaxId = RecordEraser.forRequestedBatch(catalog).maxId();
    if (newMaxId != maxId || catalog.getErasureProgress().rebuiltId() == newMaxId) {
      maxId = newMaxId;
      erasuresByAppliedId.clear();
    }
    return appliedId >= maxId
        ? Map.of()
        : erasuresByAppliedId.computeIfAbsent(appliedId, _ -> indexErasures(catalog, appliedId));
  }

  private Map<Long, Erasure> indexErasures(Catalog catalog, long appliedId) {
    Map<Long, Erasure> erasures = new HashMap<>();
    for (Erasure erasure :
        PendingErasures.forStreams(catalog.getErasures(), appliedId, catalog.streams().stream())
            .listErasures()) {
      if (erasure.id() <= maxId) {
        erasures.put(erasure.surrogate(), erasure);
        erasures.put(Fingerprints.hashText(erasure.formatSurrogate().getBytes(UTF_8)), erasure);
      }
    }
    return erasures;
  }
}

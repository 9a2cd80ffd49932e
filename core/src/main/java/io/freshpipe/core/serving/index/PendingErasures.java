package io.freshpipe.core.serving.index;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The erasures that rows lack after the batch {@code appliedId}: all later ones, and the earlier
 * ones of {@code addedEntities}, which have a key that this batch did not search.
 */
record PendingErasures(Erasures erasures, long appliedId, Set<String> addedEntities) {
  static PendingErasures forGroup(Catalog catalog, ViewDefinition group) {
    return forStreams(
        catalog.getErasures(),
        catalog.getErasureProgress().getAppliedId(group.id()),
        group.features().stream()
            .map(feature -> catalog.findStream(feature.streamId()))
            .filter(Objects::nonNull));
  }

  static PendingErasures forStreams(
      Erasures erasures, long appliedId, Stream<StreamSchema> streams) {
    return new PendingErasures(
        erasures,
        appliedId,
        streams
            .flatMap(stream -> stream.keys().stream())
            .filter(key -> key.computeMinBatchId() > appliedId)
            .map(StreamSchema.KeyBinding::entity)
            .collect(Collectors.toSet()));
  }

  boolean containsErasure(Erasure erasure) {
    return erasure.id() > appliedId || addedEntities.contains(erasure.entity());
  }

  List<Erasure> listErasures() {
    return (addedEntities.isEmpty() ? erasures.listErasuresAfter(appliedId) : erasures.entries())
        .stream().filter(this::containsErasure).toList();
  }
}

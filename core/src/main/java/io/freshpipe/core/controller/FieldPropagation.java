package io.freshpipe.core.controller;

import io.freshpipe.core.log.write.CatalogCheck;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records the {@link Field#propagatedTime} of added fields, from feature level 4. */
final class FieldPropagation {
  private FieldPropagation() {}

  /** Returns {@code catalog} with the fields that {@code previous} lacks marked as propagating. */
  static Catalog markAddedFields(Catalog previous, Catalog catalog) {
    return catalog.withStreams(
        catalog.streams().stream()
            .map(stream -> markAddedFields(previous.findStream(stream.id()), stream))
            .toList());
  }

  private static StreamSchema markAddedFields(
      @Nullable StreamSchema previous, StreamSchema stream) {
    if (previous == null) {
      return stream;
    }
    List<Field> fields = new ArrayList<>(stream.fields());
    fields
        .subList(previous.fields().size(), fields.size())
        .replaceAll(field -> field.withPropagatedTime(Field.PROPAGATING));
    return stream.withFieldsAndKeys(List.copyOf(fields), stream.keys());
  }

  /**
   * Returns the catalog with the times of its propagating fields, once no further write can pass
   * the {@link CatalogCheck} without them; otherwise null. {@code timeMillis} is 0 while the
   * cluster time is not trusted.
   */
  static @Nullable Catalog finishPropagation(
      ClusterMetadata metadata, NodeTracker tracker, long timeMillis) {
    Catalog catalog = metadata.catalog();
    // Fields are only appended.
    if (timeMillis == 0
        || catalog.streams().stream().noneMatch(stream -> isPropagating(stream.fields().getLast()))
        || IntStream.range(0, metadata.getPartitionCount())
            .mapToObj(
                partition ->
                    tracker.findHostsBelowStoredVersion(metadata, partition, metadata.version()))
            .anyMatch(outdatedIds -> outdatedIds.size() > 1)) {
      return null;
    }
    long time = timeMillis + CatalogCheck.MAX_WAIT_MILLIS + Erasure.TIME_MARGIN_MILLIS;
    return catalog.withStreams(
        catalog.streams().stream()
            .map(
                stream ->
                    stream.withFieldsAndKeys(
                        stream.fields().stream()
                            .map(
                                field ->
                                    isPropagating(field) ? field.withPropagatedTime(time) : field)
                            .toList(),
                        stream.keys()))
            .toList());
  }

  private static boolean isPropagating(Field field) {
    return field.propagatedTime() == Field.PROPAGATING;
  }
}

package io.freshpipe.core.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.rowstore.RowStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The parts of a view's {@code group_by} that are an entity's key field in all of its streams. */
record ErasedGroups(List<Part> parts) {
  record Part(int index, String entity) {}

  static ErasedGroups findParts(Catalog catalog, ViewDefinition view) {
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index < view.groupBy().size(); index++) {
      String expression = view.groupBy().get(index).expression();
      List<List<String>> entitiesByStream =
          view.features().stream()
              .map(ViewDefinition.Feature::streamId)
              .distinct()
              .map(id -> listEntities(Objects.requireNonNull(catalog.findStream(id)), expression))
              .toList();
      for (String entity : entitiesByStream.stream().flatMap(List::stream).distinct().toList()) {
        if (entitiesByStream.stream().allMatch(entities -> entities.contains(entity))) {
          parts.add(new Part(index, entity));
        }
      }
    }
    return new ErasedGroups(parts);
  }

  /** Like {@link ErasedKeyRows#findErasureTime}, for the keys among the values of {@code group}. */
  long findErasureTime(Catalog catalog, List<Object> group, RowStore[] groups) {
    long time = ErasedKeyRows.NOT_ERASED;
    for (Part part : parts) {
      if (part.index() >= group.size()) {
        continue;
      }
      byte[] key = group.get(part.index()).toString().getBytes(UTF_8);
      time =
          Math.max(
              time,
              ErasedKeyRows.findErasureTime(catalog.getErasures(), part.entity(), key, groups));
    }
    return time;
  }

  private static List<String> listEntities(StreamSchema stream, String expression) {
    return stream.keys().stream()
        .filter(key -> ErasedValueMasker.isField(expression, stream.fields().get(key.fieldIndex())))
        .map(StreamSchema.KeyBinding::entity)
        .toList();
  }
}

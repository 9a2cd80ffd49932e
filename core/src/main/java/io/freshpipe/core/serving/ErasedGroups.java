package io.freshpipe.core.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.expression.Value;
import io.freshpipe.core.rowstore.RowStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The parts of a view's {@code group_by} that are an entity's key field in any of its streams. */
record ErasedGroups(List<Part> parts) {
  /** {@code unkeyedStreamIds} are the view's streams in which the part is no such key. */
  record Part(int index, String entity, List<Integer> unkeyedStreamIds) {
    long findErasureTime(Catalog catalog, List<Object> group, RowStore[] groups) {
      return index >= group.size()
          ? ErasedKeyRows.NOT_ERASED
          : ErasedKeyRows.findErasureTime(
              catalog, entity, group.get(index).toString().getBytes(UTF_8), groups);
    }
  }

  static ErasedGroups findParts(Catalog catalog, ViewDefinition view) {
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index < view.groupBy().size(); index++) {
      String expression = view.groupBy().get(index).expression();
      Map<Integer, List<String>> entitiesByStreamId = new TreeMap<>();
      for (ViewDefinition.Feature feature : view.features()) {
        entitiesByStreamId.computeIfAbsent(
            feature.streamId(),
            id -> listEntities(Objects.requireNonNull(catalog.findStream(id)), expression));
      }
      for (String entity :
          entitiesByStreamId.values().stream().flatMap(List::stream).distinct().toList()) {
        List<Integer> unkeyedStreamIds =
            entitiesByStreamId.entrySet().stream()
                .filter(entry -> !entry.getValue().contains(entity))
                .map(Map.Entry::getKey)
                .toList();
        parts.add(new Part(index, entity, unkeyedStreamIds));
      }
    }
    return new ErasedGroups(parts);
  }

  /** Like {@link ErasedKeyRows#findErasureTime}, for the keys among the values of {@code group}. */
  long findErasureTime(Catalog catalog, List<Object> group, RowStore[] groups) {
    long time = ErasedKeyRows.NOT_ERASED;
    for (Part part : parts) {
      time = Math.max(time, part.findErasureTime(catalog, group, groups));
    }
    return time;
  }

  /**
   * A folded row lacks all earlier records, also those that the erasure does not cover. This marks
   * their streams' features of {@code groups[groupIndex]} as incomplete, which are those in {@code
   * features} from {@code start}.
   */
  void markUnkeyedFeatures(
      Catalog catalog,
      List<Object> group,
      RowStore[] groups,
      int groupIndex,
      ByteWriter features,
      int start) {
    for (Part part : parts) {
      if (part.unkeyedStreamIds().isEmpty()
          || part.findErasureTime(catalog, group, groups) == ErasedKeyRows.NOT_ERASED) {
        continue;
      }
      List<ViewDefinition.Feature> definitions =
          groups[groupIndex].getProgram().getDefinition().features();
      ByteReader input = new ByteReader(features.getArray(), start, features.getSize() - start);
      Value value = new Value();
      BitSet incompleteFeatures = new BitSet();
      for (int index = 0; index < definitions.size(); index++) {
        value.readTagged(input);
        incompleteFeatures.set(
            index, part.unkeyedStreamIds().contains(definitions.get(index).streamId()));
      }
      int valuesEnd = input.getPosition();
      IncompleteFeatures.readIndexes(input, incompleteFeatures);
      features.truncate(valuesEnd);
      IncompleteFeatures.writeIndexes(incompleteFeatures, features);
    }
  }

  private static List<String> listEntities(StreamSchema stream, String expression) {
    return stream.keys().stream()
        .filter(key -> ErasedValueMasker.isField(expression, stream.fields().get(key.fieldIndex())))
        .map(StreamSchema.KeyBinding::entity)
        .toList();
  }
}

package io.freshpipe.core.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.expression.Value;
import io.freshpipe.core.rowstore.RowStore;
import io.freshpipe.core.serving.EmbeddedKeySearch.EmbeddedKey;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a view's {@code group_by} that have an entity's key in any of its streams. */
final class ErasedGroups {
  private final List<Part> parts;

  /** Like {@link ErasedKeyRows#findErasureTime}, for the value of a part. */
  private interface ErasureLookup {
    long findErasureTime(String value, RowStore[] groups);
  }

  /** In {@code sharedStreamIds}, a value of the part can have records that are not the key's. */
  private record Part(int index, ErasureLookup lookup, Set<Integer> sharedStreamIds) {
    long findErasureTime(List<Object> group, RowStore[] groups) {
      return index >= group.size()
          ? ErasedKeyRows.NOT_ERASED
          : lookup.findErasureTime(group.get(index).toString(), groups);
    }
  }

  private ErasedGroups(List<Part> parts) {
    this.parts = parts;
  }

  static ErasedGroups findParts(Catalog catalog, ViewEntry view) {
    List<ViewDefinition.GroupPart> groupBy = view.definition().groupBy();
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index < groupBy.size(); index++) {
      String expression = groupBy.get(index).expression();
      List<StreamSchema> streams =
          view.definition().features().stream()
              .map(ViewDefinition.Feature::streamId)
              .distinct()
              .map(id -> Objects.requireNonNull(catalog.findStream(id)))
              .toList();
      for (String entity :
          streams.stream()
              .flatMap(stream -> listEntities(stream, expression).stream())
              .distinct()
              .toList()) {
        parts.add(
            new Part(
                index,
                (value, groups) ->
                    ErasedKeyRows.findErasureTime(catalog, entity, value.getBytes(UTF_8), groups),
                collectIds(
                    streams.stream()
                        .filter(stream -> !listEntities(stream, expression).contains(entity)))));
      }
      ErasureLookup lookup = createComputedLookup(catalog, view, streams, expression);
      if (lookup != null) {
        parts.add(new Part(index, lookup, collectIds(streams.stream())));
      }
    }
    return new ErasedGroups(parts);
  }

  /**
   * Returns null unless an erasure is pending, and {@code expression} delimits a key on both sides.
   * Otherwise the group of a longer key would lose its records.
   */
  private static @Nullable ErasureLookup createComputedLookup(
      Catalog catalog, ViewEntry view, List<StreamSchema> streams, String expression) {
    long appliedId =
        view.listGroupIds().stream()
            .mapToLong(catalog.getErasureProgress()::getAppliedId)
            .min()
            .orElse(Long.MAX_VALUE);
    if (appliedId >= catalog.getErasures().lastId()) {
      return null;
    }
    List<EmbeddedKey> keys =
        streams.stream()
            .flatMap(stream -> EmbeddedKeySearch.listEmbeddedKeys(stream, expression).stream())
            .filter(
                key -> !key.embedding().start().isUnknown() && !key.embedding().end().isUnknown())
            .distinct()
            .toList();
    if (keys.isEmpty()) {
      return null;
    }
    EmbeddedKeySearch search =
        new EmbeddedKeySearch(
            catalog.getErasures(),
            PendingErasures.forStreams(catalog.getErasures(), appliedId, streams.stream())
                .listErasures());
    return (value, _) -> {
      List<Erasure> found = new ArrayList<>(0);
      search.startAnswer();
      keys.forEach(key -> search.tryFindErasures(value, key, found));
      return found.stream().mapToLong(Erasure::timeMillis).max().orElse(ErasedKeyRows.NOT_ERASED);
    };
  }

  /** Like {@link ErasedKeyRows#findErasureTime}, for the keys among the values of {@code group}. */
  long findErasureTime(List<Object> group, RowStore[] groups) {
    long time = ErasedKeyRows.NOT_ERASED;
    for (Part part : parts) {
      time = Math.max(time, part.findErasureTime(group, groups));
    }
    return time;
  }

  /**
   * A folded row lacks all earlier records, also those that the erasure does not cover. This marks
   * their streams' features of {@code groups[groupIndex]} as incomplete, which are those in {@code
   * features} from {@code start}.
   */
  void markUnkeyedFeatures(
      List<Object> group, RowStore[] groups, int groupIndex, ByteWriter features, int start) {
    for (Part part : parts) {
      if (part.sharedStreamIds().isEmpty()
          || part.findErasureTime(group, groups) == ErasedKeyRows.NOT_ERASED) {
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
            index, part.sharedStreamIds().contains(definitions.get(index).streamId()));
      }
      int valuesEnd = input.getPosition();
      IncompleteFeatures.readIndexes(input, incompleteFeatures);
      features.truncate(valuesEnd);
      IncompleteFeatures.writeIndexes(incompleteFeatures, features);
    }
  }

  private static Set<Integer> collectIds(Stream<StreamSchema> streams) {
    return streams.map(StreamSchema::id).collect(Collectors.toSet());
  }

  private static List<String> listEntities(StreamSchema stream, String expression) {
    return stream.keys().stream()
        .filter(key -> EmbeddedKeySearch.isField(expression, stream.fields().get(key.fieldIndex())))
        .map(StreamSchema.KeyBinding::entity)
        .toList();
  }
}

package io.freshpipe.core.serving.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.core.serving.index.EmbeddedKeySearch.EmbeddedKey;
import io.freshpipe.core.storage.rowstore.RowStore;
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
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a view's rows that have another entity's key in any of its streams: those of its
 * {@code group_by}, and its own key if that shares a field.
 */
final class ErasedGroups {
  /** The index of a part that is the view's own key. */
  private static final int KEY_INDEX = -1;

  private final List<Part> parts;
  // Whether one command has erased a key under the view's entity and those that share its field.
  private final Predicate<byte[]> isErasedJointly;

  /** Like {@link ErasedKeyRows#findErasureTime}, for the value of a part. */
  private interface ErasureLookup {
    long findErasureTime(String value, RowStore[] groups);
  }

  /** In {@code sharedStreamIds}, a value of the part can have records that are not the key's. */
  private record Part(int index, ErasureLookup lookup, Set<Integer> sharedStreamIds) {
    long findErasureTime(byte[] key, List<Object> group, RowStore[] groups) {
      if (index == KEY_INDEX) {
        return lookup.findErasureTime(new String(key, UTF_8), groups);
      }
      return index >= group.size()
          ? ErasedKeyRows.NOT_ERASED
          : lookup.findErasureTime(group.get(index).toString(), groups);
    }
  }

  private ErasedGroups(List<Part> parts, Predicate<byte[]> isErasedJointly) {
    this.parts = parts;
    this.isErasedJointly = isErasedJointly;
  }

  static ErasedGroups findParts(Catalog catalog, ViewEntry view) {
    List<ViewDefinition.GroupPart> groupBy = view.definition().groupBy();
    List<Part> parts = new ArrayList<>();
    List<StreamSchema> streams =
        view.definition().features().stream()
            .map(ViewDefinition.Feature::streamId)
            .distinct()
            .map(id -> Objects.requireNonNull(catalog.findStream(id)))
            .toList();
    parts.addAll(
        createParts(
            catalog, streams, KEY_INDEX, stream -> listSharingEntities(stream, view.definition())));
    for (int index = 0; index < groupBy.size(); index++) {
      String expression = groupBy.get(index).expression();
      parts.addAll(
          createParts(catalog, streams, index, stream -> listEntities(stream, expression)));
      ErasureLookup lookup = createComputedLookup(catalog, view, streams, expression);
      if (lookup != null) {
        parts.add(new Part(index, lookup, collectIds(streams.stream())));
      }
    }
    return new ErasedGroups(
        parts, key -> hasErasureSinceSharing(catalog, streams, view.definition(), key));
  }

  /**
   * Returns whether the view's entity has an erasure of {@code key} from after the last key was
   * added to its field.
   */
  private static boolean hasErasureSinceSharing(
      Catalog catalog, List<StreamSchema> streams, ViewDefinition view, byte[] key) {
    long minId =
        streams.stream()
            .flatMap(stream -> listKeysOfField(stream, view))
            .mapToLong(StreamSchema.KeyBinding::computeMinBatchId)
            .max()
            .orElse(0);
    return catalog.getErasures().findErasures(key, 0, key.length).stream()
        .anyMatch(erasure -> erasure.entity().equals(view.entity()) && erasure.id() >= minId);
  }

  /** Returns a part for each entity that {@code listEntities} returns for any of the streams. */
  private static List<Part> createParts(
      Catalog catalog,
      List<StreamSchema> streams,
      int index,
      Function<StreamSchema, List<String>> listEntities) {
    return streams.stream()
        .flatMap(stream -> listEntities.apply(stream).stream())
        .distinct()
        .map(
            entity ->
                new Part(
                    index,
                    (value, groups) ->
                        ErasedKeyRows.findErasureTime(
                            catalog, entity, value.getBytes(UTF_8), groups),
                    collectIds(
                        streams.stream()
                            .filter(stream -> !listEntities.apply(stream).contains(entity)))))
        .toList();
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

  /** Like {@link ErasedKeyRows#findErasureTime}, for the parts of {@code key} and {@code group}. */
  long findErasureTime(byte[] key, List<Object> group, RowStore[] groups) {
    long time = ErasedKeyRows.NOT_ERASED;
    for (Part part : parts) {
      time = Math.max(time, part.findErasureTime(key, group, groups));
    }
    return time;
  }

  /**
   * A folded row lacks all earlier records, also those that the erasure does not cover. This marks
   * their streams' features of {@code groups[groupIndex]} as incomplete, which are those in {@code
   * features} from {@code start}.
   */
  void markUnkeyedFeatures(
      byte[] key,
      List<Object> group,
      RowStore[] groups,
      int groupIndex,
      ByteWriter features,
      int start) {
    for (Part part : parts) {
      if (part.sharedStreamIds().isEmpty()
          || part.findErasureTime(key, group, groups) == ErasedKeyRows.NOT_ERASED
          || (part.index() == KEY_INDEX && isErasedJointly.test(key))) {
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

  /** Returns the other entities that {@code stream} binds to the field of the view's key. */
  private static List<String> listSharingEntities(StreamSchema stream, ViewDefinition view) {
    return listKeysOfField(stream, view)
        .filter(key -> key.entityId() != view.entityId())
        .map(StreamSchema.KeyBinding::entity)
        .toList();
  }

  private static Stream<StreamSchema.KeyBinding> listKeysOfField(
      StreamSchema stream, ViewDefinition view) {
    StreamSchema.KeyBinding ownKey = stream.findKey(view.entityId());
    return stream.keys().stream()
        .filter(key -> ownKey != null && key.fieldIndex() == ownKey.fieldIndex());
  }

  private static List<String> listEntities(StreamSchema stream, String expression) {
    return stream.keys().stream()
        .filter(key -> EmbeddedKeySearch.isField(expression, stream.fields().get(key.fieldIndex())))
        .map(StreamSchema.KeyBinding::entity)
        .toList();
  }
}

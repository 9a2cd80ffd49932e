package io.freshpipe.core.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.expression.ReturnedVariables;
import io.freshpipe.core.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces other entities' erased keys in one group's features by their surrogates, until a batch
 * has rebuilt the group. A row does not tell whether a value is from before the erasure, so such a
 * feature is marked as incomplete.
 *
 * @param entitiesByFeature for each feature, the entities whose keys it can return
 */
record ErasedValueMasker(Erasures erasures, long appliedId, List<Set<String>> entitiesByFeature) {
  private static final Set<FeatureFunction> SELECTING_FUNCTIONS =
      EnumSet.of(
          FeatureFunction.MIN,
          FeatureFunction.MAX,
          FeatureFunction.FIRST,
          FeatureFunction.LAST,
          FeatureFunction.LAST_N,
          FeatureFunction.TOP_K);

  /** Returns null if the group's rows have applied all erasures, or can return no such key. */
  static @Nullable ErasedValueMasker createMasker(Catalog catalog, int groupId) {
    Erasures erasures = catalog.getErasures();
    long appliedId = erasures.progress().getAppliedId(groupId);
    if (appliedId == erasures.lastId()) {
      return null;
    }
    ViewDefinition group = Objects.requireNonNull(catalog.findGroup(groupId)).definition();
    List<Set<String>> entities =
        group.features().stream()
            .map(feature -> findEntities(catalog.findStream(feature.streamId()), group, feature))
            .toList();
    return entities.stream().allMatch(Set::isEmpty)
        ? null
        : new ErasedValueMasker(erasures, appliedId, entities);
  }

  /** Rewrites the group's features, which are the bytes of {@code features} from {@code start}. */
  void maskFeatures(ByteWriter features, int start) {
    ByteReader input = new ByteReader(features.getArray(), start, features.getSize() - start);
    ByteWriter output = new ByteWriter();
    List<Integer> maskedIndexes = new ArrayList<>();
    Value scratch = new Value();
    for (int index = 0; index < entitiesByFeature.size(); index++) {
      if (copyValue(input, entitiesByFeature.get(index), scratch, output)) {
        maskedIndexes.add(index);
      }
    }
    if (maskedIndexes.isEmpty()) {
      return;
    }
    if (input.hasRemaining()) {
      input.skipBytes(1);
      maskedIndexes.addAll(input.readList(input::readVarInt));
    }
    output.writeByte(ValueTag.INCOMPLETE_FEATURES);
    output.writeList(
        maskedIndexes.stream().distinct().sorted().toList(), index -> output.writeVarLong(index));
    features.truncate(start);
    features.writeRaw(output.getArray(), 0, output.getSize());
  }

  /** Returns whether the value had an erased key. */
  private boolean copyValue(
      ByteReader input, Set<String> entities, Value value, ByteWriter output) {
    int start = input.getPosition();
    int tag = input.getArray()[start];
    if (tag == ValueTag.LIST && !entities.isEmpty()) {
      output.writeByte(input.readByte());
      int elementCount = input.readVarInt();
      output.writeVarLong(elementCount);
      boolean isMasked = false;
      for (int i = 0; i < elementCount; i++) {
        isMasked |= copyValue(input, entities, value, output);
      }
      return isMasked;
    }
    if (tag == ValueTag.ERROR) {
      input.skipBytes(1);
      input.skipBytes(input.readVarInt());
    } else {
      value.readTagged(input);
    }
    Erasure erasure = entities.isEmpty() ? null : findErasure(tag, value, entities);
    if (erasure == null) {
      output.writeRaw(input.getArray(), start, input.getPosition() - start);
      return false;
    }
    output.writeByte(tag);
    if (tag == ValueTag.LONG) {
      output.writeSignedVarLong(erasure.surrogate());
    } else {
      output.writeString(erasure.formatSurrogate());
    }
    return true;
  }

  private @Nullable Erasure findErasure(int tag, Value value, Set<String> entities) {
    List<Erasure> candidates = List.of();
    if (tag == ValueTag.STRING) {
      candidates =
          erasures.findErasures(
              value.getStringArray(), value.getStringStart(), value.getStringLength());
    } else if (tag == ValueTag.LONG) {
      byte[] key = Long.toString(value.getLong()).getBytes(UTF_8);
      candidates = erasures.findErasures(key, 0, key.length);
    }
    return candidates.stream()
        .filter(erasure -> erasure.id() > appliedId && entities.contains(erasure.entity()))
        .min(Comparator.comparingLong(Erasure::id))
        .orElse(null);
  }

  private static Set<String> findEntities(
      @Nullable StreamSchema stream, ViewDefinition group, ViewDefinition.Feature feature) {
    String expression = feature.value();
    if (stream == null || expression == null || !SELECTING_FUNCTIONS.contains(feature.function())) {
      return Set.of();
    }
    return stream.keys().stream()
        .filter(key -> key.entityId() != group.entityId())
        .filter(key -> mayReturnField(expression, stream.fields().get(key.fieldIndex())))
        .map(StreamSchema.KeyBinding::entity)
        .collect(Collectors.toSet());
  }

  /** A computed number can equal a key by chance, so a long must be selected or cast. */
  private static boolean mayReturnField(String expression, StreamSchema.Field field) {
    String text = expression.replace("\"", "").strip();
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(field.name()) + "(?!\\w)")
            .matcher(text)
            .find()
        && (field.type() != FieldType.LONG
            || text.equalsIgnoreCase(field.name())
            || ReturnedVariables.mayReturnVariable(expression, field.name()));
  }
}

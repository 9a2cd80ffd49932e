package io.freshpipe.core.serving.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.compute.expression.EmbeddedVariables.Embedding;
import io.freshpipe.core.compute.expression.ReturnedVariables;
import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.core.serving.index.EmbeddedKeySearch.EmbeddedKey;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces other entities' erased keys in one group's features by their surrogates, until a batch
 * has rebuilt the group, and marks those features as incomplete. A computed string that has such a
 * key is replaced whole. During the batch, it also counts a key and its surrogate as one distinct
 * value.
 */
public final class ErasedValueMasker {
  private static final Set<FeatureFunction> SELECTING_FUNCTIONS =
      EnumSet.of(
          FeatureFunction.MIN,
          FeatureFunction.MAX,
          FeatureFunction.FIRST,
          FeatureFunction.LAST,
          FeatureFunction.LAST_N,
          FeatureFunction.TOP_K);

  private static final String SEARCH_LIMIT_ERROR =
      "withheld until the next batch of erasures, since the search for erased keys exceeds %d MiB of hashing; put a separator on both sides of the key field"
          .formatted(EmbeddedKeySearch.MAX_HASHED_BYTES >> 20);

  private final Erasures erasures;
  private final PendingErasures pendingErasures;
  private final List<ViewDefinition.Feature> definitions;
  // For each feature, the entities whose keys it can return or count.
  private final List<Set<String>> entitiesByFeature;
  // For each feature, the keys that its string functions can put into a value.
  private final List<List<EmbeddedKey>> embeddingsByFeature;
  private final Map<Long, Erasure> erasuresBySurrogate;
  private final @Nullable EmbeddedKeySearch keySearch;

  private ErasedValueMasker(
      Catalog catalog, ViewDefinition group, long appliedId, BatchSurrogates surrogates) {
    erasures = catalog.getErasures();
    pendingErasures = PendingErasures.forGroup(catalog, group);
    definitions = group.features();
    erasuresBySurrogate =
        definitions.stream().anyMatch(ErasedValueMasker::isDistinctCount)
            ? surrogates.getErasures(catalog, appliedId)
            : Map.of();
    entitiesByFeature =
        definitions.stream()
            .map(
                feature ->
                    SELECTING_FUNCTIONS.contains(feature.function())
                            || (isDistinctCount(feature) && !erasuresBySurrogate.isEmpty())
                        ? findEntities(catalog.findStream(feature.streamId()), group, feature)
                        : Set.<String>of())
            .toList();
    embeddingsByFeature =
        definitions.stream()
            .map(feature -> findEmbeddings(catalog.findStream(feature.streamId()), group, feature))
            .toList();
    keySearch =
        embeddingsByFeature.stream().allMatch(List::isEmpty)
            ? null
            : new EmbeddedKeySearch(erasures, pendingErasures.listErasures());
  }

  /** Returns null if the group's rows have applied all erasures, or can have no such key. */
  static @Nullable ErasedValueMasker createMasker(
      Catalog catalog, int groupId, BatchSurrogates surrogates) {
    long appliedId = catalog.getErasureProgress().getAppliedId(groupId);
    if (appliedId == catalog.getErasures().lastId()) {
      return null;
    }
    ViewDefinition group = Objects.requireNonNull(catalog.findGroup(groupId)).definition();
    ErasedValueMasker masker = new ErasedValueMasker(catalog, group, appliedId, surrogates);
    return masker.keySearch == null && masker.entitiesByFeature.stream().allMatch(Set::isEmpty)
        ? null
        : masker;
  }

  /**
   * Rewrites the features of {@code row}, which are those in {@code features} from {@code start}.
   */
  public void maskFeatures(EvaluatedRow row, ByteWriter features, int start) {
    if (keySearch != null) {
      keySearch.startAnswer();
    }
    Masking masking =
        new Masking(row, new ByteReader(features.getArray(), start, features.getSize() - start));
    if (masking.copyFeatures()) {
      features.truncate(start);
      features.writeRaw(masking.output.getArray(), 0, masking.output.getSize());
    }
  }

  /** The masking of one answer. */
  private final class Masking {
    final ByteWriter output = new ByteWriter();
    private final EvaluatedRow row;
    private final ByteReader input;
    private final Value value = new Value();
    private final BitSet incompleteFeatures = new BitSet();
    private boolean isChanged;
    private int featureIndex;
    private boolean isSearchIncomplete;
    private long @Nullable [] minRecordTimes;

    Masking(EvaluatedRow row, ByteReader input) {
      this.row = row;
      this.input = input;
    }

    /** Returns whether {@link #output} differs from the input. */
    boolean copyFeatures() {
      for (; featureIndex < definitions.size(); featureIndex++) {
        minRecordTimes = null;
        isSearchIncomplete = false;
        int outputStart = output.getSize();
        copyValue(0);
        if (isSearchIncomplete) {
          output.truncate(outputStart);
          output.writeByte(ValueTag.ERROR);
          output.writeString(SEARCH_LIMIT_ERROR);
          isChanged = true;
        }
      }
      IncompleteFeatures.readIndexes(input, incompleteFeatures);
      IncompleteFeatures.writeIndexes(incompleteFeatures, output);
      return isChanged;
    }

    private void copyValue(int elementIndex) {
      boolean mayHaveKey =
          !entitiesByFeature.get(featureIndex).isEmpty()
              || !embeddingsByFeature.get(featureIndex).isEmpty();
      int start = input.getPosition();
      int tag = input.getArray()[start];
      if (tag == ValueTag.LIST && mayHaveKey) {
        output.writeByte(input.readByte());
        int elementCount = input.readVarInt();
        output.writeVarLong(elementCount);
        for (int i = 0; i < elementCount; i++) {
          copyValue(i);
        }
        return;
      }
      if (tag == ValueTag.ERROR) {
        input.skipBytes(1);
        input.skipBytes(input.readVarInt());
      } else {
        value.readTagged(input);
      }
      boolean isReplaced =
          mayHaveKey
              && (isDistinctCount(definitions.get(featureIndex))
                  ? tryCorrectCount(tag)
                  : tryReplaceKey(tag, elementIndex));
      if (!isReplaced) {
        output.writeRaw(input.getArray(), start, input.getPosition() - start);
      }
      isChanged |= isReplaced;
    }

    private boolean tryReplaceKey(int tag, int elementIndex) {
      List<Erasure> candidates = new ArrayList<>(findErasures(tag, value));
      candidates.removeIf(candidate -> !isPending(candidate));
      if (keySearch != null && tag == ValueTag.STRING) {
        addEmbeddedKeys(keySearch, candidates);
      }
      Erasure erasure =
          candidates.stream()
              .filter(candidate -> mayCover(candidate, elementIndex))
              .min(Comparator.comparingLong(Erasure::id))
              .orElse(null);
      if (erasure == null) {
        return false;
      }
      incompleteFeatures.set(featureIndex);
      output.writeByte(tag);
      if (tag == ValueTag.LONG) {
        output.writeSignedVarLong(erasure.surrogate());
      } else {
        output.writeString(erasure.formatSurrogate());
      }
      return true;
    }

    private void addEmbeddedKeys(EmbeddedKeySearch search, List<Erasure> candidates) {
      for (EmbeddedKey key : embeddingsByFeature.get(featureIndex)) {
        String text =
            new String(
                value.getStringArray(), value.getStringStart(), value.getStringLength(), UTF_8);
        isSearchIncomplete |= !search.tryFindErasures(text, key, candidates);
      }
    }

    private boolean mayCover(Erasure erasure, int elementIndex) {
      if (minRecordTimes == null) {
        minRecordTimes = row.listMinRecordTimes(featureIndex);
      }
      // Rows have no event ids, so a retry is known only by its time.
      ErasedEvents events = erasures.getResendFilter().findEvents(erasure.id());
      return elementIndex >= minRecordTimes.length
          || minRecordTimes[elementIndex]
              <= Math.max(erasure.timeMillis(), events == null ? 0 : events.maxRetryTimeMillis());
    }

    private boolean tryCorrectCount(int tag) {
      if (tag != ValueTag.LONG || value.getLong() < 2) {
        return false;
      }
      long[] fingerprints = row.listFingerprints(featureIndex);
      long count = value.getLong();
      for (long fingerprint : fingerprints) {
        Erasure erasure = erasuresBySurrogate.get(fingerprint);
        if (erasure == null || !isPending(erasure)) {
          continue;
        }
        boolean isLong = fingerprint == erasure.surrogate();
        if (!isLong && erasure.fingerprintHash() == 0) {
          incompleteFeatures.set(featureIndex);
          isChanged = true;
        } else if (Arrays.stream(fingerprints).anyMatch(each -> isKey(erasure, each, isLong))) {
          count--;
        }
      }
      output.writeByte(tag);
      output.writeSignedVarLong(count);
      return true;
    }

    private boolean isPending(Erasure erasure) {
      return pendingErasures.containsErasure(erasure)
          && entitiesByFeature.get(featureIndex).contains(erasure.entity());
    }
  }

  private boolean isKey(Erasure erasure, long fingerprint, boolean isLong) {
    return isLong
        ? findErasures(fingerprint).contains(erasure)
        : Erasure.hashFingerprint(erasure.secret(), fingerprint) == erasure.fingerprintHash();
  }

  private List<Erasure> findErasures(int tag, Value value) {
    return switch (tag) {
      case ValueTag.STRING ->
          erasures.findErasures(
              value.getStringArray(), value.getStringStart(), value.getStringLength());
      case ValueTag.LONG -> findErasures(value.getLong());
      default -> List.of();
    };
  }

  private List<Erasure> findErasures(long number) {
    byte[] key = Long.toString(number).getBytes(UTF_8);
    return erasures.findErasures(key, 0, key.length);
  }

  private static boolean isDistinctCount(ViewDefinition.Feature feature) {
    return feature.function() == FeatureFunction.COUNT_DISTINCT;
  }

  private static Set<String> findEntities(
      @Nullable StreamSchema stream, ViewDefinition group, ViewDefinition.Feature feature) {
    String expression = feature.value();
    if (stream == null || expression == null) {
      return Set.of();
    }
    return stream.keys().stream()
        .filter(key -> key.entityId() != group.entityId())
        .filter(key -> mayReturnField(expression, stream.fields().get(key.fieldIndex())))
        .map(StreamSchema.KeyBinding::entity)
        .collect(Collectors.toSet());
  }

  private static List<EmbeddedKey> findEmbeddings(
      @Nullable StreamSchema stream, ViewDefinition group, ViewDefinition.Feature feature) {
    String expression = feature.value();
    if (stream == null || expression == null || !SELECTING_FUNCTIONS.contains(feature.function())) {
      return List.of();
    }
    return EmbeddedKeySearch.listEmbeddedKeys(stream, expression).stream()
        .filter(key -> !key.entity().equals(group.entity()))
        .filter(key -> !key.embedding().equals(Embedding.UNCHANGED))
        .toList();
  }

  /** A computed number can equal a key by chance, so a long must be selected or cast. */
  private static boolean mayReturnField(String expression, StreamSchema.Field field) {
    return EmbeddedKeySearch.hasFieldName(expression, field)
        && (field.type() != FieldType.LONG
            || EmbeddedKeySearch.isField(expression, field)
            || ReturnedVariables.mayReturnVariable(expression, field.name()));
  }
}

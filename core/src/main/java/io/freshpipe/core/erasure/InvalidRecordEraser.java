package io.freshpipe.core.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.erasure.JsonScalars.Scalar;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.InputRules;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * Overwrites erased keys in a stream's invalid Kafka records. A valid key is compared as a whole,
 * the stream's value fields never change, and {@link KeySearch} gets all remaining bytes. Used by
 * one thread at a time.
 */
public final class InvalidRecordEraser {
  /** The {@code maxSearchedTime} under which only key fields are masked. */
  public static final long NO_SEARCH = Long.MIN_VALUE;

  private static final byte MASK = '*';

  private final Erasures erasures;
  private final StreamSchema stream;
  private final long maxSearchedTime;
  private final Set<String> exactNames = new HashSet<>();
  private final Set<String> normalizedNames = new HashSet<>();
  private final Map<String, List<StreamSchema.KeyBinding>> keysByNormalizedName = new HashMap<>();
  private @Nullable KeySearch search;

  /** Searches only the records with a log append time up to {@code maxSearchedTime}. */
  public InvalidRecordEraser(Erasures erasures, StreamSchema stream, long maxSearchedTime) {
    this.erasures = erasures;
    this.stream = stream;
    this.maxSearchedTime = maxSearchedTime;
    stream.fields().forEach(field -> exactNames.add(field.name()));
    exactNames.add(stream.eventIdField());
    exactNames.add(stream.eventTimeField());
    exactNames.forEach(name -> normalizedNames.add(InputRules.normalizeName(name)));
    for (StreamSchema.KeyBinding key : stream.keys()) {
      keysByNormalizedName
          .computeIfAbsent(InputRules.normalizeName(getField(key).name()), _ -> new ArrayList<>())
          .add(key);
    }
  }

  public FieldValues eraseRecord(FieldValues record) {
    if (erasures.entries().isEmpty() || RejectedFormat.isMarker(record)) {
      return record;
    }
    Masking masking = new Masking(record);
    if (!masking.maskKeys()) {
      return record;
    }
    ErasedFields erased = new ErasedFields(record);
    erased.replaceField(RejectedFormat.REASON_FIELD, 0, masking.formatReason().getBytes(UTF_8));
    erased.replaceField(RejectedFormat.CHUNK_FIELD, 0, masking.chunk);
    return erased;
  }

  private StreamSchema.Field getField(StreamSchema.KeyBinding key) {
    return stream.fields().get(key.fieldIndex());
  }

  /** Returns the keys whose fields {@code path} can fill, or null if it names no field. */
  private @Nullable List<StreamSchema.KeyBinding> findKeys(String path) {
    String name = InputRules.normalizeName(path);
    if (!normalizedNames.contains(name)) {
      name = name.replace(".", "");
    }
    return normalizedNames.contains(name)
        ? keysByNormalizedName.getOrDefault(name, List.of()).stream()
            .filter(key -> !exactNames.contains(path) || getField(key).name().equals(path))
            .toList()
        : null;
  }

  private boolean isErased(StreamSchema.KeyBinding binding, @Nullable String text) {
    if (text == null) {
      return false;
    }
    byte[] key = text.getBytes(UTF_8);
    return erasures.findErasures(key, 0, key.length).stream()
        .anyMatch(erasure -> erasure.entity().equals(binding.entity()));
  }

  /** Returns whether {@code path} is a nested copy of a key field of {@code entity}. */
  private boolean endsInKeyField(String path, String entity) {
    for (int index = path.indexOf('.'); index >= 0; index = path.indexOf('.', index + 1)) {
      List<StreamSchema.KeyBinding> keys = findKeys(path.substring(index + 1));
      if (keys != null && keys.stream().anyMatch(key -> key.entity().equals(entity))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the key is too long to equal a quantity or a part of a time by chance. */
  private static boolean isDistinctive(Erasure erasure) {
    return erasure.keyLength() >= KeySearch.MIN_SUBSTRING_KEY_BYTES;
  }

  private static byte[] copyField(FieldValues record, int field) {
    int start = record.getStringStart(field);
    return Arrays.copyOfRange(
        record.getStringArray(field), start, start + record.getStringLength(field));
  }

  /** The masking of one record. */
  private final class Masking {
    final byte[] chunk;
    private final boolean isFirstChunk;
    private final @Nullable KeySearch recordSearch;
    private final Set<String> namedEntities = new HashSet<>();
    private String reason;
    private @Nullable String properties;
    private boolean isChanged;

    Masking(FieldValues record) {
      chunk = copyField(record, RejectedFormat.CHUNK_FIELD);
      isFirstChunk = record.getLong(RejectedFormat.CHUNK_START_FIELD) == 0;
      String storedReason = new String(copyField(record, RejectedFormat.REASON_FIELD), UTF_8);
      reason = RejectedFormat.removeProperties(storedReason);
      properties = RejectedFormat.findProperties(storedReason);
      boolean isSearched =
          maxSearchedTime != NO_SEARCH && record.getLogAppendTimeMillis() <= maxSearchedTime;
      if (isSearched && search == null) {
        search = new KeySearch(erasures);
      }
      recordSearch = isSearched ? search : null;
    }

    /** Returns whether the record has changed. */
    boolean maskKeys() {
      if (properties == null) {
        JsonScalars json =
            isFirstChunk ? JsonScalars.parseValue(chunk) : new JsonScalars(List.of(), 0);
        maskScalars(json, chunk);
        searchRemainder(json.parsedEnd(), Set.of());
        return isChanged;
      }
      byte[] text = properties.getBytes(UTF_8);
      maskScalars(JsonScalars.parseValue(text), text);
      if (isChanged) {
        // The decoders do not report which bytes of the value a property comes from.
        Arrays.fill(chunk, MASK);
        properties = null;
      } else if (!stream.keys().stream().allMatch(key -> namedEntities.contains(key.entity()))) {
        searchRemainder(0, namedEntities);
      }
      return isChanged;
    }

    String formatReason() {
      return properties == null ? reason : RejectedFormat.appendProperties(reason, properties);
    }

    private void maskScalars(JsonScalars json, byte[] text) {
      List<Scalar> unknownScalars = new ArrayList<>();
      for (Scalar scalar : json.scalars()) {
        List<StreamSchema.KeyBinding> keys = findKeys(scalar.path());
        if (keys == null) {
          unknownScalars.add(scalar);
        }
        if (keys == null || scalar.token() == JsonToken.PROPERTY_NAME) {
          continue;
        }
        if (scalar.path().equals(stream.eventTimeField())) {
          searchScalar(scalar, text, InvalidRecordEraser::isDistinctive);
        }
        for (StreamSchema.KeyBinding key : keys) {
          namedEntities.add(key.entity());
          if (scalar.token() != JsonToken.VALUE_NULL) {
            maskKeyField(key, scalar, text);
          }
        }
      }
      if (recordSearch == null) {
        return;
      }
      for (Scalar scalar : unknownScalars) {
        // Beside the entity's own key field, an equal short number is more likely a quantity.
        boolean isString =
            scalar.token() == JsonToken.VALUE_STRING || scalar.token() == JsonToken.PROPERTY_NAME;
        if (isString || scalar.token().isNumeric()) {
          searchScalar(
              scalar,
              text,
              erasure ->
                  isString
                      || isDistinctive(erasure)
                      || !namedEntities.contains(erasure.entity())
                      || endsInKeyField(scalar.path(), erasure.entity()));
        }
      }
    }

    private void maskKeyField(StreamSchema.KeyBinding key, Scalar scalar, byte[] text) {
      boolean isLong = getField(key).type() == FieldType.LONG;
      String stripped = scalar.text().strip();
      String canonicalKey = isLong ? LongKeys.findCanonicalKey(stripped) : stripped;
      if (isErased(key, scalar.text()) || isErased(key, canonicalKey)) {
        maskScalar(scalar, text);
      } else if (canonicalKey == null) {
        // A value that the field refuses cannot be another key.
        searchScalar(scalar, text, erasure -> erasure.entity().equals(key.entity()));
      }
    }

    /** Masks {@code scalar} if it has, as a whole word, a key that {@code filter} accepts. */
    private void searchScalar(Scalar scalar, byte[] text, Predicate<Erasure> filter) {
      if (recordSearch != null
          && !recordSearch.findWords(scalar.text().getBytes(UTF_8), filter).isEmpty()) {
        maskScalar(scalar, text);
        // The reason may quote an abbreviation of the value.
        searchReason(recordSearch, filter);
      }
    }

    private void searchReason(KeySearch keySearch, Predicate<Erasure> filter) {
      byte[] reasonText = reason.getBytes(UTF_8);
      BitSet matches = keySearch.findWords(reasonText, filter);
      matches.stream().forEach(index -> reasonText[index] = MASK);
      reason = new String(reasonText, UTF_8);
      isChanged |= !matches.isEmpty();
    }

    /** A number becomes a string of the same length, so that the value still parses. */
    private void maskScalar(Scalar scalar, byte[] text) {
      Arrays.fill(text, scalar.start(), scalar.end(), MASK);
      if (scalar.end() - scalar.start() > 1) {
        text[scalar.start()] = '"';
        text[scalar.end() - 1] = '"';
      }
      reason = reason.replace(scalar.text(), "*");
      if (!scalar.text().isBlank()) {
        reason = reason.replace(scalar.text().strip(), "*");
      }
      isChanged = true;
    }

    private void searchRemainder(int start, Set<String> excludedEntities) {
      if (recordSearch == null || start == chunk.length) {
        return;
      }
      byte[] remainder = Arrays.copyOfRange(chunk, start, chunk.length);
      boolean isBinary = start == 0 && (!isFirstChunk || JsonScalars.hasSchemaPrefix(chunk));
      Predicate<Erasure> filter = erasure -> !excludedEntities.contains(erasure.entity());
      BitSet matches = recordSearch.findWords(remainder, filter);
      if (isBinary) {
        matches.or(recordSearch.findInBinary(remainder, filter));
      }
      matches.stream().forEach(index -> chunk[start + index] = MASK);
      isChanged |= !matches.isEmpty();
      searchReason(recordSearch, filter);
    }
  }
}

package io.freshpipe.core.base.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.base.erasure.JsonScalars.Scalar;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.InputRules;
import io.freshpipe.protocol.record.KeyFields;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
  private @Nullable Chunk previousChunk;

  /** A part of a value, before its masking. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Chunk(long identity, long start, byte[] bytes) {
    Chunk(FieldValues record) {
      this(
          record.getLong(RejectedFormat.IDENTITY_FIELD),
          record.getLong(RejectedFormat.CHUNK_START_FIELD),
          copyField(record, RejectedFormat.CHUNK_FIELD));
    }

    boolean precedesChunk(Chunk other) {
      return identity == other.identity && start + RejectedFormat.CHUNK_BYTES == other.start;
    }
  }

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

  /** Returns whether the search of {@code record} needs the record that follows it. */
  public boolean needsNextRecord(FieldValues record) {
    return isSearched(record)
        && !RejectedFormat.isMarker(record)
        && !RejectedFormat.isLastChunk(record);
  }

  public FieldValues eraseRecord(FieldValues record) {
    return eraseRecord(record, null);
  }

  /**
   * A key can span two chunks of a value, so a search includes the edges of {@code next} and of the
   * previous call's record. Where that is not the adjacent chunk, it overwrites the edge of a value
   * without decoded properties.
   */
  public FieldValues eraseRecord(FieldValues record, @Nullable FieldValues next) {
    if (erasures.entries().isEmpty() || RejectedFormat.isMarker(record)) {
      return record;
    }
    Masking masking = new Masking(record, next);
    previousChunk = masking.original;
    if (!masking.maskKeys()) {
      return record;
    }
    ErasedFields erased = new ErasedFields(record);
    erased.replaceField(RejectedFormat.REASON_FIELD, 0, masking.formatReason().getBytes(UTF_8));
    erased.replaceField(RejectedFormat.CHUNK_FIELD, 0, masking.chunk);
    return erased;
  }

  /** Masks an entry from before 0.3.0, whose reason has no properties. */
  public RejectedEntry eraseEntry(RejectedEntry entry) {
    if (erasures.entries().isEmpty()) {
      return entry;
    }
    RejectedRecord record = entry.record();
    String reason = RejectedFormat.escapeReason(record.reason());
    return new RejectedEntry(
        entry.id(),
        entry.storedAtMillis(),
        eraseWholeRecord(
            new RejectedRecord(record.identity(), record.clientId(), reason, record.value())));
  }

  /** Masks {@code record} as if it were stored in chunks. */
  public RejectedRecord eraseWholeRecord(RejectedRecord record) {
    byte[] value = record.value().clone();
    String reason = record.reason();
    for (int start = 0; start == 0 || start < value.length; start += RejectedFormat.CHUNK_BYTES) {
      int nextStart = start + RejectedFormat.CHUNK_BYTES;
      FieldValues erased =
          eraseRecord(
              encodeChunk(record, start),
              nextStart < value.length ? encodeChunk(record, nextStart) : null);
      byte[] chunk = copyField(erased, RejectedFormat.CHUNK_FIELD);
      System.arraycopy(chunk, 0, value, start, chunk.length);
      if (start == 0) {
        reason = new String(copyField(erased, RejectedFormat.REASON_FIELD), UTF_8);
      }
    }
    return new RejectedRecord(record.identity(), record.clientId(), reason, value);
  }

  private FieldValues encodeChunk(RejectedRecord record, int start) {
    RecordWriter writer = new RecordWriter();
    RejectedFormat.beginChunk(writer, record, 0, start, 0);
    ByteWriter output = new ByteWriter();
    writer.writeRecord(stream.id(), RejectedFormat.ENTITY_ID, new byte[1], output);
    return RecordCursor.openRecord(output.toByteArray());
  }

  private boolean isSearched(FieldValues record) {
    return maxSearchedTime != NO_SEARCH && record.getLogAppendTimeMillis() <= maxSearchedTime;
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

  /** Returns whether an occurrence of one of {@code parts} in {@code text} includes the range. */
  private static boolean isWithinAny(String text, int start, int end, List<String> parts) {
    return parts.stream()
        .anyMatch(
            part ->
                IntStream.rangeClosed(end - part.length(), start)
                    .anyMatch(index -> text.startsWith(part, index)));
  }

  private static byte[] copyField(FieldValues record, int field) {
    int start = record.getStringStart(field);
    return Arrays.copyOfRange(
        record.getStringArray(field), start, start + record.getStringLength(field));
  }

  /** The masking of one record. */
  private final class Masking {
    final byte[] chunk;
    final Chunk original;
    private final @Nullable Chunk previous;
    private final @Nullable Chunk next;
    private final boolean isFirstChunk;
    private final boolean isLastChunk;
    private final @Nullable KeySearch recordSearch;
    private final Set<String> namedEntities = new HashSet<>();
    private String reason;
    private @Nullable String properties;
    private boolean isChanged;

    Masking(FieldValues record, @Nullable FieldValues nextRecord) {
      original = new Chunk(record);
      chunk = original.bytes().clone();
      previous =
          previousChunk != null && previousChunk.precedesChunk(original) ? previousChunk : null;
      Chunk following = nextRecord == null ? null : new Chunk(nextRecord);
      next = following != null && original.precedesChunk(following) ? following : null;
      isFirstChunk = original.start() == 0;
      isLastChunk = RejectedFormat.isLastChunk(record);
      String storedReason = new String(copyField(record, RejectedFormat.REASON_FIELD), UTF_8);
      reason = RejectedFormat.removeProperties(storedReason);
      properties = RejectedFormat.findProperties(storedReason);
      boolean isSearched = isSearched(record);
      if (isSearched && search == null) {
        search = new KeySearch(erasures);
      }
      recordSearch = isSearched ? search : null;
    }

    /** Returns whether the record has changed. */
    boolean maskKeys() {
      if (properties == null) {
        maskChunk(Set.of());
        return isChanged;
      }
      byte[] text = properties.getBytes(UTF_8);
      JsonScalars recorded = JsonScalars.parseValue(text);
      maskScalars(recorded, text);
      if (isChanged) {
        // The decoders do not report which bytes of the value a property comes from.
        Arrays.fill(chunk, MASK);
        properties = null;
      } else if (!isFirstChunk || !isLastChunk) {
        // The recorded properties can lack those that the stream does not know.
        if (recordSearch != null) {
          maskChunk(Set.copyOf(namedEntities));
        }
      } else if (recordSearch != null) {
        searchUnrecordedBytes(recordSearch, recorded);
        if (!namesAllEntities(namedEntities)) {
          searchRemainder(0, namedEntities);
        }
      }
      return isChanged;
    }

    /** Searches what no property records, such as an array or a field that the schema lacks. */
    private void searchUnrecordedBytes(KeySearch keySearch, JsonScalars recorded) {
      BitSet matches = keySearch.findInBinary(chunk, InvalidRecordEraser::isDistinctive);
      matches.or(keySearch.findShortStrings(chunk));
      if (recorded.scalars().stream()
          .anyMatch(scalar -> scalar.path().equals(RejectedFormat.OMISSION_MARKER))) {
        matches.or(keySearch.findWords(chunk, _ -> true));
      }
      String bytes = new String(chunk, ISO_8859_1);
      List<String> encodings = matches.isEmpty() ? List.of() : recorded.listBinaryEncodings();
      for (int start = matches.nextSetBit(0); start >= 0; ) {
        int end = matches.nextClearBit(start);
        if (!isWithinAny(bytes, start, end, encodings)) {
          Arrays.fill(chunk, start, end, MASK);
          isChanged = true;
        }
        start = matches.nextSetBit(end);
      }
    }

    private void maskChunk(Set<String> decodedEntities) {
      JsonScalars json =
          isFirstChunk ? JsonScalars.parseValue(chunk) : new JsonScalars(List.of(), 0);
      maskScalars(json, chunk);
      searchRemainder(json.parsedEnd(), decodedEntities);
    }

    private boolean namesAllEntities(Set<String> entities) {
      return stream.keys().stream().allMatch(key -> entities.contains(key.entity()));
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
      boolean isFloat = scalar.token() == JsonToken.VALUE_NUMBER_FLOAT;
      String stripped = scalar.text().strip();
      String canonicalKey = isLong || isFloat ? LongKeys.findCanonicalKey(stripped) : stripped;
      // A string that lacks its closing quotation mark ends at the next name.
      boolean isUnterminated =
          scalar.end() < text.length && " \t\r\n,]}".indexOf(text[scalar.end()]) < 0;
      if (isErased(key, scalar.text()) || isErased(key, canonicalKey)) {
        maskScalar(scalar, text);
      } else if (canonicalKey == null
          || isUnterminated
          || scalar.text().getBytes(UTF_8).length > KeyFields.MAX_KEY_BYTES
          || !UTF_8.newEncoder().canEncode(stripped)) {
        // A value that the field refuses cannot be another key.
        searchScalar(scalar, text, erasure -> erasure.entity().equals(key.entity()));
      }
    }

    /** Masks {@code scalar} if it has, as a whole word, a key that {@code filter} accepts. */
    private void searchScalar(Scalar scalar, byte[] text, Predicate<Erasure> filter) {
      // Java writes a double of 8 digits or more with an exponent.
      String integer =
          scalar.token() == JsonToken.VALUE_NUMBER_FLOAT
              ? LongKeys.findCanonicalKey(scalar.text())
              : null;
      String words = integer == null ? scalar.text() : scalar.text() + " " + integer;
      if (recordSearch != null
          && !recordSearch.findWords(words.getBytes(UTF_8), filter).isEmpty()) {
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

    /**
     * The keys of {@code decodedEntities} are searched only as whole words, and only in a value of
     * several chunks.
     */
    private void searchRemainder(int start, Set<String> decodedEntities) {
      if (recordSearch == null || (start == chunk.length && isLastChunk)) {
        return;
      }
      // One more byte tells whether a key ends at a delimiter.
      int edgeLength = Math.min(recordSearch.getMaxEncodedBytes() + 1, RejectedFormat.CHUNK_BYTES);
      int searchStart = start;
      // The parser accepts a number that the next chunk continues.
      while (start == chunk.length
          && searchStart > 0
          && Character.isDigit(chunk[searchStart - 1])) {
        searchStart--;
      }
      ByteWriter text = new ByteWriter(chunk.length + 2 * edgeLength);
      if (previous != null) {
        text.writeRaw(previous.bytes(), previous.bytes().length - edgeLength, edgeLength);
      }
      int origin = text.getSize() - searchStart;
      text.writeRaw(original.bytes(), searchStart, chunk.length - searchStart);
      if (next != null) {
        text.writeRaw(next.bytes(), 0, Math.min(edgeLength, next.bytes().length));
      }
      byte[] remainder = text.toByteArray();
      Predicate<Erasure> filter = erasure -> !decodedEntities.contains(erasure.entity());
      boolean isDivided = !isFirstChunk || !isLastChunk;
      BitSet matches = recordSearch.findWords(remainder, isDivided ? _ -> true : filter);
      if (!namesAllEntities(decodedEntities)
          && (isDivided || (start == 0 && JsonScalars.hasSchemaPrefix(chunk)))) {
        matches.or(recordSearch.findInBinary(remainder, filter));
      }
      if (properties == null && !isFirstChunk && previous == null) {
        matches.set(0, edgeLength);
      }
      if (properties == null && !isLastChunk && next == null) {
        matches.set(remainder.length - edgeLength, remainder.length);
      }
      for (int index = searchStart; index < chunk.length; index++) {
        if (matches.get(origin + index)) {
          chunk[index] = MASK;
          isChanged = true;
        }
      }
      searchReason(recordSearch, filter);
    }
  }
}

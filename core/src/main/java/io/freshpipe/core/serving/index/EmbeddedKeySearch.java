package io.freshpipe.core.serving.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.core.base.erasure.KeySearch;
import io.freshpipe.core.compute.expression.EmbeddedVariables;
import io.freshpipe.core.compute.expression.EmbeddedVariables.Boundary;
import io.freshpipe.core.compute.expression.EmbeddedVariables.Conversion;
import io.freshpipe.core.compute.expression.EmbeddedVariables.Embedding;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FoldedKey;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds the keys of pending erasures in computed strings, where their expression can put one. */
final class EmbeddedKeySearch {
  /** Limits the time for which one group's answer occupies the event loop. */
  static final int MAX_HASHED_BYTES = 32 << 20;

  private static final int HASH_BLOCK_BYTES = 64;

  private final List<Long> secrets;
  private final Map<IndexId, KeyIndex> indexes = new HashMap<>();
  private long hashedBytes;

  /** An occurrence of a key field of {@code entity} in the result of an expression. */
  record EmbeddedKey(String entity, Embedding embedding) {}

  private record IndexId(String entity, Conversion conversion) {}

  private record KeyIndex(Map<Long, List<Erasure>> erasuresByHash, BitSet keyLengths) {}

  /** The byte indexes at which a key can start and end. */
  private record Positions(BitSet starts, BitSet ends) {}

  EmbeddedKeySearch(Erasures erasures, List<Erasure> pending) {
    secrets = erasures.secrets();
    for (Erasure erasure : pending) {
      FoldedKey folded = erasure.getFoldedKey();
      addKey(erasure, Conversion.NONE, erasure.keyHash(), erasure.keyLength());
      addKey(erasure, Conversion.CASE_OR_TRIM, folded.hash(), folded.length());
      // A trim changes only a key with surrounding spaces, which only its folded hash then matches.
      if (folded.length() != erasure.keyLength()) {
        addKey(erasure, Conversion.TRIM, folded.hash(), folded.length());
      }
    }
  }

  /** Returns the occurrences of the stream's keys, except where one is the whole expression. */
  static List<EmbeddedKey> listEmbeddedKeys(StreamSchema stream, String expression) {
    List<EmbeddedKey> embeddedKeys = new ArrayList<>();
    for (StreamSchema.KeyBinding key : stream.keys()) {
      StreamSchema.Field field = stream.fields().get(key.fieldIndex());
      if (hasFieldName(expression, field) && !isField(expression, field)) {
        EmbeddedVariables.listEmbeddings(expression, field.name())
            .forEach(embedding -> embeddedKeys.add(new EmbeddedKey(key.entity(), embedding)));
      }
    }
    return embeddedKeys;
  }

  static boolean hasFieldName(String expression, StreamSchema.Field field) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(field.name()) + "(?!\\w)")
        .matcher(expression.replace("\"", "").strip())
        .find();
  }

  static boolean isField(String expression, StreamSchema.Field field) {
    return expression.replace("\"", "").strip().equalsIgnoreCase(field.name());
  }

  void startAnswer() {
    hashedBytes = 0;
  }

  /**
   * Adds the erasures whose keys {@code value} has to {@code found}. Returns false if that would
   * exceed {@link #MAX_HASHED_BYTES} since {@link #startAnswer}.
   */
  boolean tryFindErasures(String value, EmbeddedKey key, List<Erasure> found) {
    Conversion conversion = key.embedding().conversion();
    return (conversion != Conversion.TRIM || trySearchIndex(value, key, Conversion.NONE, found))
        && trySearchIndex(value, key, conversion, found);
  }

  private boolean trySearchIndex(
      String value, EmbeddedKey key, Conversion conversion, List<Erasure> found) {
    Embedding embedding = key.embedding();
    KeyIndex index = indexes.get(new IndexId(key.entity(), conversion));
    if (index == null) {
      return true;
    }
    boolean isFolded = conversion != Conversion.NONE;
    String text = isFolded ? FoldedKey.foldCase(value) : value;
    byte[] bytes = text.getBytes(UTF_8);
    Positions positions = findPositions(text, embedding, isFolded);
    // With one position, the cost is that of a plain key field.
    boolean isLimited = !embedding.start().isAnchored() || !embedding.end().isAnchored();
    for (int start = positions.starts().nextSetBit(0);
        start >= 0;
        start = positions.starts().nextSetBit(start + 1)) {
      for (int length = index.keyLengths().nextSetBit(1);
          length > 0 && start + length <= bytes.length;
          length = index.keyLengths().nextSetBit(length + 1)) {
        if (isLimited && hashedBytes++ > MAX_HASHED_BYTES) {
          return false;
        }
        if (positions.ends().get(start + length)
            && (length >= KeySearch.MIN_SUBSTRING_KEY_BYTES
                || (isDelimited(embedding.start(), bytes, start - 1)
                    && isDelimited(embedding.end(), bytes, start + length)))) {
          addMatches(index, bytes, start, length, found);
        }
      }
    }
    return true;
  }

  private void addKey(Erasure erasure, Conversion conversion, long hash, int length) {
    KeyIndex index =
        indexes.computeIfAbsent(
            new IndexId(erasure.entity(), conversion),
            _ -> new KeyIndex(new HashMap<>(), new BitSet()));
    index.erasuresByHash().computeIfAbsent(hash, _ -> new ArrayList<>(1)).add(erasure);
    index.keyLengths().set(length);
  }

  /** A folded key has no surrounding spaces, so its positions exclude them. */
  private static Positions findPositions(String text, Embedding embedding, boolean isFolded) {
    Boundary start = embedding.start();
    Boundary end = embedding.end();
    String prefix = isFolded ? FoldedKey.foldCase(start.literal()) : start.literal();
    String suffix = isFolded ? FoldedKey.foldCase(end.literal()) : end.literal();
    Positions positions = new Positions(new BitSet(), new BitSet());
    boolean hasStarted = false;
    int byteIndex = 0;
    int contentEnd = 0;
    for (int index = 0; ; ) {
      if (text.startsWith(suffix, index)
          && (!end.isAnchored() || index + suffix.length() == text.length())) {
        positions.ends().set(contentEnd);
      }
      if (index == text.length()) {
        return positions;
      }
      hasStarted |=
          text.startsWith(prefix, index - prefix.length())
              && (!start.isAnchored() || index == prefix.length());
      int codePoint = text.codePointAt(index);
      int byteCount = codePoint < 0x80 ? 1 : Character.toString(codePoint).getBytes(UTF_8).length;
      if (!isFolded || !Character.isWhitespace(codePoint)) {
        positions.starts().set(byteIndex, hasStarted);
        hasStarted = false;
        contentEnd = byteIndex + byteCount;
      }
      byteIndex += byteCount;
      index += Character.charCount(codePoint);
    }
  }

  /** Beside another value, a short key would often match by chance. */
  private static boolean isDelimited(Boundary boundary, byte[] text, int neighborIndex) {
    return !boundary.isUnknown() || KeySearch.isDelimiter(text, neighborIndex);
  }

  private void addMatches(KeyIndex index, byte[] text, int start, int length, List<Erasure> found) {
    for (long secret : secrets) {
      hashedBytes += Math.max(HASH_BLOCK_BYTES, length);
      found.addAll(
          index
              .erasuresByHash()
              .getOrDefault(Erasure.hashKey(secret, text, start, length), List.of()));
    }
  }
}

package io.freshpipe.core.serving;

import io.freshpipe.core.erasure.KeySearch;
import io.freshpipe.core.expression.EmbeddedVariables.Embedding;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FoldedKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the keys of pending erasures in computed strings, in any case. */
final class EmbeddedKeySearch {
  /** Limits the time for which one group's answer occupies the event loop. */
  private static final long MAX_HASHED_BYTES = 2 << 20;

  private static final int HASH_BLOCK_BYTES = 64;

  private final List<Long> secrets;
  private final Map<Long, List<Erasure>> erasuresByHash;
  private final BitSet keyLengths = new BitSet();
  private final List<Erasure> newestErasures;
  private long hashedBytes;

  EmbeddedKeySearch(Erasures erasures, List<Erasure> pending) {
    secrets = erasures.secrets();
    erasuresByHash =
        pending.stream().collect(Collectors.groupingBy(erasure -> erasure.getFoldedKey().hash()));
    pending.forEach(erasure -> keyLengths.set(erasure.getFoldedKey().length()));
    newestErasures =
        List.copyOf(
            pending.stream()
                .collect(
                    Collectors.toMap(
                        Erasure::entity,
                        erasure -> erasure,
                        (first, second) ->
                            first.timeMillis() >= second.timeMillis() ? first : second))
                .values());
  }

  void startAnswer() {
    hashedBytes = 0;
  }

  /**
   * Returns the erasures whose keys {@code value} has. Beyond {@link #MAX_HASHED_BYTES} in an
   * answer, it returns each entity's newest erasure instead, so that the caller masks the value.
   */
  List<Erasure> findErasures(String value, Embedding embedding) {
    byte[] text = FoldedKey.foldText(value);
    List<Erasure> found = new ArrayList<>(0);
    if (embedding == Embedding.CONVERTED) {
      if (keyLengths.get(text.length)) {
        addMatches(text, 0, text.length, found);
      }
      return found;
    }
    for (int start = 0; start < text.length; start++) {
      boolean isWordStart = KeySearch.isDelimiter(text, start - 1);
      if (!isWordStart && embedding == Embedding.WORD) {
        continue;
      }
      for (int length = keyLengths.nextSetBit(1);
          length > 0 && start + length <= text.length;
          length = keyLengths.nextSetBit(length + 1)) {
        if (hashedBytes++ > MAX_HASHED_BYTES) {
          return newestErasures;
        }
        if ((isWordStart && KeySearch.isDelimiter(text, start + length))
            || (embedding == Embedding.SUBSTRING && length >= KeySearch.MIN_SUBSTRING_KEY_BYTES)) {
          addMatches(text, start, length, found);
        }
      }
    }
    return found;
  }

  private void addMatches(byte[] text, int start, int length, List<Erasure> found) {
    for (long secret : secrets) {
      hashedBytes += Math.max(HASH_BLOCK_BYTES, length);
      found.addAll(
          erasuresByHash.getOrDefault(Erasure.hashKey(secret, text, start, length), List.of()));
    }
  }
}

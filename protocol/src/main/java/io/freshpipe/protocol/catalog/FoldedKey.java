package io.freshpipe.protocol.catalog;

import java.nio.charset.StandardCharsets;

/** The {@link Erasure#hashKey} and the byte length of a key without case and surrounding spaces. */
public record FoldedKey(long hash, int length) {
  public static FoldedKey hashKey(long secret, String key) {
    byte[] folded = foldCase(key.strip()).getBytes(StandardCharsets.UTF_8);
    return new FoldedKey(Erasure.hashKey(secret, folded, 0, folded.length), folded.length);
  }

  /** Returns equal results for texts that differ only in case. */
  public static String foldCase(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    text.codePoints()
        .map(codePoint -> Character.toLowerCase(Character.toUpperCase(codePoint)))
        .forEach(folded::appendCodePoint);
    return folded.toString();
  }
}

package io.freshpipe.protocol.catalog;

import java.nio.charset.StandardCharsets;

/** The {@link Erasure#hashKey} and the byte length of a key after {@link #foldText}. */
public record FoldedKey(long hash, int length) {
  public static FoldedKey hashKey(long secret, String key) {
    byte[] folded = foldText(key);
    return new FoldedKey(Erasure.hashKey(secret, folded, 0, folded.length), folded.length);
  }

  /** Returns UTF-8 that is equal for texts that differ only in case and surrounding spaces. */
  public static byte[] foldText(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    text.strip()
        .codePoints()
        .map(codePoint -> Character.toLowerCase(Character.toUpperCase(codePoint)))
        .forEach(folded::appendCodePoint);
    return folded.toString().getBytes(StandardCharsets.UTF_8);
  }
}

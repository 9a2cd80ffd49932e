package io.freshpipe.protocol.catalog;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The erasure of one key. It covers each record whose event time or log append time is at most
 * {@code timeMillis}, and the resends in the {@link ResendFilter}.
 *
 * @param id a cluster time, so that ids also rise across restores
 * @param surrogate the random number that replaces the key under other entities
 * @param fingerprintHash the {@link #hashFingerprint} of the key as a string in a {@code
 *     count_distinct}, or 0 for an erasure from before feature level 4
 * @param foldedKey null if folding does not change the key, and before feature level 4
 */
public record Erasure(
    long id,
    String entity,
    long secret,
    long keyHash,
    int keyLength,
    long timeMillis,
    long surrogate,
    long fingerprintHash,
    @Nullable FoldedKey foldedKey) {
  private static final String SURROGATE_PREFIX = "erased-";
  private static final Pattern SURROGATE_PATTERN =
      Pattern.compile(SURROGATE_PREFIX + "[0-9a-f]{16}");

  /**
   * An erasure's time is this far from both its request and its reply, since nodes' cluster times
   * differ. The metadata leader waits for a larger difference.
   */
  public static final long TIME_MARGIN_MILLIS = 100;

  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Erasure::createDigest);

  /** Creates an erasure as before feature level 4. */
  public Erasure(
      long id,
      String entity,
      long secret,
      long keyHash,
      int keyLength,
      long timeMillis,
      long surrogate) {
    this(id, entity, secret, keyHash, keyLength, timeMillis, surrogate, 0, null);
  }

  public FoldedKey getFoldedKey() {
    return foldedKey == null ? new FoldedKey(keyHash, keyLength) : foldedKey;
  }

  public static long hashFingerprint(long secret, long fingerprint) {
    return hashKey(
        secret, ByteBuffer.allocate(Long.BYTES).putLong(fingerprint).array(), 0, Long.BYTES);
  }

  /** Returns the first 8 bytes of the SHA-256 of the big-endian secret and the key. */
  public static long hashKey(long secret, byte[] array, int start, int length) {
    MessageDigest digest = DIGEST.get();
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(secret).array());
    digest.update(array, start, length);
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** Hashes an event id of the key, with a secret for each key and stream. */
  public long hashEventId(String streamName, byte[] array, int start, int length) {
    byte[] name = streamName.getBytes(StandardCharsets.UTF_8);
    return hashKey(hashKey(keyHash, name, 0, name.length), array, start, length);
  }

  /** Returns the surrogate of a string field. */
  public String formatSurrogate() {
    return SURROGATE_PREFIX + HexFormat.of().toHexDigits(surrogate);
  }

  /**
   * Returns the surrogate that a field's {@code value} would be, as a long or a string, or null.
   */
  static @Nullable Long parseSurrogate(@Nullable Object value) {
    if (value instanceof String text && SURROGATE_PATTERN.matcher(text).matches()) {
      return HexFormat.fromHexDigitsToLong(text, SURROGATE_PREFIX.length(), text.length());
    }
    return value instanceof Long number ? number : null;
  }

  Erasure withId(long newId) {
    return new Erasure(
        newId,
        entity,
        secret,
        keyHash,
        keyLength,
        timeMillis,
        surrogate,
        fingerprintHash,
        foldedKey);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}

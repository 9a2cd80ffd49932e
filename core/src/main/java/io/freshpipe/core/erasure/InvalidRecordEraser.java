package io.freshpipe.core.erasure;

import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.Arrays;

/**
 * Overwrites erased keys in invalid Kafka records. Those have no fields, so it hashes every
 * substring of a key's length.
 */
public final class InvalidRecordEraser {
  /** A shorter key matches only between bytes that are no letters or digits. */
  private static final int MIN_SUBSTRING_KEY_BYTES = 8;

  private final Erasures erasures;
  private final int[] keyLengths;

  public InvalidRecordEraser(Erasures erasures) {
    this.erasures = erasures;
    keyLengths = erasures.entries().stream().mapToInt(Erasure::keyLength).distinct().toArray();
  }

  public FieldValues eraseRecord(FieldValues record) {
    if (keyLengths.length == 0) {
      return record;
    }
    ErasedFields erased = new ErasedFields(record);
    for (int field = RejectedFormat.CLIENT_ID_FIELD; field <= RejectedFormat.CHUNK_FIELD; field++) {
      int start = record.getStringStart(field);
      erased.replaceField(
          field,
          0,
          maskKeys(
              Arrays.copyOfRange(
                  record.getStringArray(field), start, start + record.getStringLength(field))));
    }
    return erased;
  }

  private byte[] maskKeys(byte[] text) {
    byte[] masked = text.clone();
    for (int length : keyLengths) {
      for (int start = 0; start + length <= text.length; start++) {
        if ((length >= MIN_SUBSTRING_KEY_BYTES
                || (isDelimiter(text, start - 1) && isDelimiter(text, start + length)))
            && !erasures.findErasures(text, start, length).isEmpty()) {
          Arrays.fill(masked, start, start + length, (byte) '*');
        }
      }
    }
    return masked;
  }

  private static boolean isDelimiter(byte[] text, int index) {
    return index < 0 || index == text.length || !Character.isLetterOrDigit(text[index]);
  }
}

package io.freshpipe.protocol.rejected;

import java.nio.charset.StandardCharsets;

/**
 * An invalid Kafka record.
 *
 * @param identity equal only for a record and its resent copies
 */
@SuppressWarnings("ArrayRecordComponent") // The value is shared, not copied or compared.
public record RejectedRecord(long identity, String clientId, String reason, byte[] value) {
  public static final int MAX_VALUE_BYTES = 8 << 20;

  /** What a record's size has beyond its value, reason and client id. */
  public static final int OVERHEAD_BYTES = 64;

  public int computeSizeBytes() {
    return OVERHEAD_BYTES
        + clientId.getBytes(StandardCharsets.UTF_8).length
        + reason.getBytes(StandardCharsets.UTF_8).length
        + value.length;
  }
}

package io.freshpipe.core.rejected;

import java.nio.charset.StandardCharsets;

/**
 * An invalid Kafka record.
 *
 * @param identity equal for a record and its resent copies, which are stored once
 */
@SuppressWarnings("ArrayRecordComponent") // The value is shared, not copied or compared.
public record RejectedRecord(long identity, String clientId, String reason, byte[] value) {
  private static final int OVERHEAD_BYTES = 64;

  /** Returns the size that counts toward the limits of the {@link RejectedStore}. */
  public int computeSizeBytes() {
    return OVERHEAD_BYTES
        + clientId.getBytes(StandardCharsets.UTF_8).length
        + reason.getBytes(StandardCharsets.UTF_8).length
        + value.length;
  }
}

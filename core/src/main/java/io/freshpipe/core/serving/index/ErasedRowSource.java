package io.freshpipe.core.serving.index;

import java.util.function.Consumer;

/**
 * Computes the row of an erased key from its later records, while its group's rows still have the
 * earlier ones.
 */
public interface ErasedRowSource {
  /**
   * The row {@code rowKey} of {@code key}, with the records after {@code erasureTime} through
   * {@code offset}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Query(
      int groupId, byte[] key, byte[] rowKey, long erasureTime, long offset, long evictionTime) {}

  /**
   * Passes the encoded row to {@code onFolded} in a later step of the event loop, or after a
   * failure never.
   */
  void foldRow(Query query, Consumer<byte[]> onFolded);
}

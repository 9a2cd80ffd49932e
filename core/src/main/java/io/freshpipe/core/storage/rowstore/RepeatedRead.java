package io.freshpipe.core.storage.rowstore;

import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The features of a store's last read, if it repeated the one before. A busy key is read many times
 * in one millisecond, and its features depend only on the offset and that time.
 */
final class RepeatedRead {
  private static final int MAX_BYTES = 4 << 10;

  private final byte[] key;
  private final long offset;
  private boolean isEvaluated;
  // Null if the features are too large to keep, or the row is oversized.
  private @Nullable ByteWriter features;

  /** See {@link RowStore#writeFeatures}. */
  interface Evaluation {
    boolean writeFeatures(IntPredicate isFeatureUsed, ByteWriter output);
  }

  RepeatedRead(byte[] key, long offset) {
    this.key = key;
    this.offset = offset;
  }

  boolean matchesRead(byte[] readKey, long readOffset) {
    return offset == readOffset && Arrays.equals(key, readKey);
  }

  /** Returns all features, which only the first call evaluates; or null if they cannot be kept. */
  @Nullable ByteWriter findFeatures(Evaluation evaluation) {
    if (!isEvaluated) {
      isEvaluated = true;
      ByteWriter output = new ByteWriter();
      boolean isReadable = evaluation.writeFeatures(_ -> output.getSize() <= MAX_BYTES, output);
      features = isReadable && output.getSize() <= MAX_BYTES ? output : null;
    }
    return features;
  }
}

package io.freshpipe.core.serving.scan;

import io.freshpipe.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One key's rows in all feature groups of a {@link KeyFold}. */
public final class KeyRows {
  private static final int ROW_OVERHEAD_BYTES = 320;

  /** An encoded row, and the updates that are not yet folded into it. */
  static final class Row {
    byte[] state = new byte[0];
    ByteWriter updates = new ByteWriter(0);
    long evictionTime = Long.MIN_VALUE;

    /** The sequence of the newest update, and the position of the first update that has it. */
    long lastSequence = Long.MIN_VALUE;

    int lastSequenceStart;

    /** The windowless features that have a value from an event that has not expired. */
    final BitSet renewedFeatures = new BitSet(0);

    /** The same, with the updates at {@link #lastSequence}. */
    final BitSet lastRenewedFeatures = new BitSet(0);
  }

  private record RowId(int groupId, ByteBuffer rowKey) {}

  private final Map<RowId, Row> rows = new HashMap<>(2);
  private long heapBytes;
  private boolean isRestricted;

  /** Returns null if {@link #restrictToCurrentRows} has excluded the row. */
  @Nullable Row findOrCreateRow(int groupId, byte[] rowKey) {
    RowId id = new RowId(groupId, ByteBuffer.wrap(rowKey));
    if (isRestricted) {
      return rows.get(id);
    }
    return rows.computeIfAbsent(
        id,
        _ -> {
          heapBytes += ROW_OVERHEAD_BYTES + rowKey.length;
          return new Row();
        });
  }

  /** Empties the rows, and excludes all others from now on. */
  void restrictToCurrentRows() {
    isRestricted = true;
    rows.replaceAll((_, _) -> new Row());
  }

  void addHeapBytes(long byteCount) {
    heapBytes += byteCount;
  }

  long getHeapBytes() {
    return heapBytes;
  }
}

package io.freshpipe.core.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps partitions to values in an array. A lookup in a hash map has two more cache misses. */
final class PartitionTable<T> {
  private final List<@Nullable T> values = new ArrayList<>();

  /** Accepts any {@code partition}, a negative one too. */
  @Nullable T findValue(int partition) {
    return partition >= 0 && partition < values.size() ? values.get(partition) : null;
  }

  /** A null {@code value} removes the partition's. */
  void setValue(int partition, @Nullable T value) {
    values.addAll(Collections.nCopies(Math.max(0, partition + 1 - values.size()), null));
    values.set(partition, value);
  }

  void clear() {
    values.clear();
  }
}

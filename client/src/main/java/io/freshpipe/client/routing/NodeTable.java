package io.freshpipe.client.routing;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A value for each node id, created on first use. A decision looks up its nine replicas many times,
 * and a {@code HashMap} adds two cache misses to each. Ids are mostly consecutive, so they are
 * their own hashes.
 */
final class NodeTable<T> {
  private static final int INITIAL_CAPACITY = 16;

  private final IntFunction<T> factory;
  private int[] nodeIds = new int[INITIAL_CAPACITY];
  private @Nullable Object[] values = new Object[INITIAL_CAPACITY];
  private int size;

  NodeTable(IntFunction<T> factory) {
    this.factory = factory;
  }

  @SuppressWarnings("unchecked") // Every value comes from the factory.
  T get(int nodeId) {
    Object value = values[findIndex(nodeId)];
    return value == null ? createValue(nodeId) : (T) value;
  }

  private T createValue(int nodeId) {
    T value = factory.apply(nodeId);
    if (2 * ++size > values.length) {
      int[] oldIds = nodeIds;
      @Nullable Object[] oldValues = values;
      nodeIds = new int[2 * oldIds.length];
      values = new Object[2 * oldIds.length];
      for (int i = 0; i < oldIds.length; i++) {
        if (oldValues[i] != null) {
          putValue(oldIds[i], oldValues[i]);
        }
      }
    }
    putValue(nodeId, value);
    return value;
  }

  private void putValue(int nodeId, @Nullable Object value) {
    int index = findIndex(nodeId);
    nodeIds[index] = nodeId;
    values[index] = value;
  }

  private int findIndex(int nodeId) {
    int mask = nodeIds.length - 1;
    int index = nodeId & mask;
    while (nodeIds[index] != nodeId && values[index] != null) {
      index = (index + 1) & mask;
    }
    return index;
  }
}

package io.freshpipe.core.partition;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;

/** The writes that wait in one stage of a {@link WriteQueue}, in order, and their size. */
final class WriteDeque {
  private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>();
  private long byteCount;

  void addLast(PendingWrite write) {
    writes.addLast(write);
    byteCount += write.getByteCount();
  }

  PendingWrite getFirst() {
    return writes.getFirst();
  }

  PendingWrite removeFirst() {
    byteCount -= getFirst().getByteCount();
    return writes.removeFirst();
  }

  void removeWrite(PendingWrite write) {
    writes.remove(write);
    byteCount -= write.getByteCount();
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  int getWriteCount() {
    return writes.size();
  }

  long getByteCount() {
    return byteCount;
  }

  Collection<PendingWrite> getWrites() {
    return Collections.unmodifiableCollection(writes);
  }
}

package io.freshpipe.core.log.write;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;

/** The writes that wait in one stage of a {@link WriteQueue}, in order, and their size. */
final class WriteDeque {
  private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>();
  // Most deques are empty whenever they are checked, and this saves the check a cache miss.
  private int writeCount;
  private long byteCount;

  void addLast(PendingWrite write) {
    writes.addLast(write);
    writeCount++;
    byteCount += write.getByteCount();
  }

  PendingWrite getFirst() {
    return writes.getFirst();
  }

  PendingWrite removeFirst() {
    byteCount -= getFirst().getByteCount();
    writeCount--;
    return writes.removeFirst();
  }

  void removeWrite(PendingWrite write) {
    writes.remove(write);
    writeCount--;
    byteCount -= write.getByteCount();
  }

  boolean isEmpty() {
    return writeCount == 0;
  }

  int getWriteCount() {
    return writeCount;
  }

  long getByteCount() {
    return byteCount;
  }

  Collection<PendingWrite> getWrites() {
    return Collections.unmodifiableCollection(writes);
  }
}

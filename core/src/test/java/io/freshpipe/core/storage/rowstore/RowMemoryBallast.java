package io.freshpipe.core.storage.rowstore;

/** Bytes that count against a node's {@code memory_limit}, and so displace its resident bases. */
public record RowMemoryBallast(RowMemory memory, long byteCount) {
  public static RowMemoryBallast add(RowMemory memory, long byteCount) {
    memory.addPageBytes(byteCount);
    return new RowMemoryBallast(memory, byteCount);
  }

  public void remove() {
    memory.addPageBytes(-byteCount);
  }
}

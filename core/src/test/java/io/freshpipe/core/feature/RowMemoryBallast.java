package io.freshpipe.core.feature;

/** Off-heap bytes that count against a node's row limit, as the rows of other keys would. */
public record RowMemoryBallast(RowMemory memory, long byteCount) {
  public static RowMemoryBallast add(RowMemory memory, long byteCount) {
    memory.addPageBytes(byteCount);
    return new RowMemoryBallast(memory, byteCount);
  }

  public void remove() {
    memory.addPageBytes(-byteCount);
  }
}

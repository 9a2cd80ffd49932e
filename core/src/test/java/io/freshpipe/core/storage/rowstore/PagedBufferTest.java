package io.freshpipe.core.storage.rowstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PagedBufferTest {
  @AutoClose private final RowMemory memory = new RowMemory(1 << 30, 1 << 30);

  @Test
  void reservedPagesStayWithinTheLimitAndServeBuffers() {
    try (RowMemory limited = new RowMemory(40 << 20, 1 << 30)) {
      while (limited.tryReservePages(1 << 30)) {
        assertThat(limited.getUsedBytes()).isZero();
      }
      new PagedBuffer(limited).appendBytes(new byte[16 << 20], 0, 16 << 20);

      assertThat(limited.getReservedBytes()).isEqualTo(32 << 20);
    }
  }

  @Test
  void buffersInDividedHugePagesDoNotOverlapAndAreReused() {
    int length = 1 << 20;
    int bufferCount = 110;
    byte[] source = new byte[length + bufferCount];
    new SplittableRandom(1).nextBytes(source);
    byte[] actual = new byte[length];

    for (int round = 0; round < 2; round++) {
      List<PagedBuffer> buffers = new ArrayList<>();
      for (int i = 0; i < bufferCount; i++) {
        buffers.add(new PagedBuffer(memory));
        buffers.getLast().appendBytes(source, i, length);
      }
      for (int i = 0; i < bufferCount; i++) {
        buffers.get(i).readBytes(0, actual, 0, length);
        assertThat(Arrays.mismatch(actual, 0, length, source, i, i + length)).isEqualTo(-1);
      }
      assertThat(memory.getReservedBytes() - memory.getUsedBytes()).isBetween(1L, 8L << 20);
      buffers.forEach(PagedBuffer::release);
    }
  }

  @Test
  void accessOutsideTheOwnPagesThrows() {
    PagedBuffer buffer = new PagedBuffer(memory);
    PagedBuffer released = new PagedBuffer(memory);
    buffer.allocateBytes(300);
    released.allocateBytes(300);
    released.release();

    assertThatThrownBy(() -> buffer.getInt(buffer.getCapacity()))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> released.getInt(0)).isInstanceOf(IndexOutOfBoundsException.class);
    memory.close();
    assertThatThrownBy(() -> buffer.getInt(0)).isInstanceOf(IllegalStateException.class);
  }
}

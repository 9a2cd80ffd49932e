package io.freshpipe.server.kafka;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's input into length-prefixed frames. It allocates a frame only after it has
 * acquired the frame's size from the node's byte permits; the caller releases those. Frames before
 * authentication take no permits, so that they cannot block producers.
 */
final class FrameReader {
  private final Deque<ByteBuf> chunks = new ArrayDeque<>();
  private final ByteBuffer lengthPrefix = ByteBuffer.allocate(Integer.BYTES);
  private final Semaphore bytePermits;
  private @Nullable ByteBuffer frame;
  private long frameStartNanos;
  private int permitCount;

  FrameReader(Semaphore bytePermits) {
    this.bytePermits = bytePermits;
  }

  void addChunk(ByteBuf chunk) {
    chunks.add(chunk);
  }

  /** Returns the next frame, or null if it is incomplete or has no permits yet. */
  byte @Nullable [] pollFrame(int maxFrameBytes, boolean needsPermits) {
    if (frame == null) {
      if (!fillBuffer(lengthPrefix)) {
        return null;
      }
      int length = lengthPrefix.getInt(0);
      if (length < 1 || length > maxFrameBytes) {
        throw new ProtocolViolationException(
            "request length is "
                + length
                + " bytes, expected 1 to "
                + maxFrameBytes
                + "; check the producer's security.protocol and max.request.size");
      }
      permitCount = needsPermits ? length : 0;
      if (!bytePermits.tryAcquire(permitCount)) {
        return null;
      }
      lengthPrefix.clear();
      frame = ByteBuffer.allocate(length);
      frameStartNanos = System.nanoTime();
    }
    if (!fillBuffer(frame)) {
      return null;
    }
    @SuppressWarnings("ByteBufferBackingArray") // The buffer is exactly its array.
    byte[] bytes = frame.array();
    frame = null;
    return bytes;
  }

  /** Returns the permits that the last frame of {@link #pollFrame} holds. */
  int getPermitCount() {
    return permitCount;
  }

  boolean isWaitingForPermits() {
    return !lengthPrefix.hasRemaining();
  }

  boolean hasUnreadChunks() {
    return !chunks.isEmpty();
  }

  boolean hasFrameOlderThan(Duration age) {
    return frame != null && System.nanoTime() - frameStartNanos > age.toNanos();
  }

  void discardInput() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    lengthPrefix.clear();
    if (frame != null) {
      bytePermits.release(permitCount);
      frame = null;
    }
  }

  private boolean fillBuffer(ByteBuffer target) {
    while (target.hasRemaining() && !chunks.isEmpty()) {
      ByteBuf chunk = chunks.element();
      int byteCount = Math.min(target.remaining(), chunk.readableBytes());
      chunk.readBytes(target.slice(target.position(), byteCount));
      target.position(target.position() + byteCount);
      if (!chunk.isReadable()) {
        chunks.remove().release();
      }
    }
    return !target.hasRemaining();
  }
}

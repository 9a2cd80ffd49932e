package io.freshpipe.server.kafka;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's input into length-prefixed frames. A frame's buffer grows as its bytes
 * arrive, so a slow upload holds few of the node's byte permits. The caller releases those of a
 * complete frame. Frames before authentication take none, so that they cannot block producers.
 */
final class FrameReader {
  /**
   * A frame that waits is polled every 5 ms. In the last fifth of each cycle of this many refusals,
   * it reserves its permits. A constant reservation would make all producers wait for a slow
   * upload.
   */
  private static final int REFUSALS_PER_CYCLE = 100;

  private final Deque<ByteBuf> chunks = new ArrayDeque<>();
  private final ByteBuffer lengthPrefix = ByteBuffer.allocate(Integer.BYTES);
  private final BytePermits bytePermits;
  private @Nullable ByteBuffer frame;
  private long frameStartNanos;
  private int frameLength;
  private int permitCount;
  private int missingPermitCount;
  private int refusalCount;
  private boolean isWaitingForPermits;

  FrameReader(BytePermits bytePermits) {
    this.bytePermits = bytePermits;
  }

  void addChunk(ByteBuf chunk) {
    if (chunk.isReadable()) {
      chunks.add(chunk);
    } else {
      chunk.release();
    }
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
      frameLength = length;
      permitCount = 0;
      refusalCount = 0;
      missingPermitCount = needsPermits ? length : 0;
      lengthPrefix.clear();
      frame = ByteBuffer.allocate(0);
      frameStartNanos = System.nanoTime();
    }
    while (fillBuffer(frame) && frame.capacity() < frameLength && !chunks.isEmpty()) {
      int addedBytes =
          Math.min(
              frameLength - frame.capacity(),
              Math.max(frame.capacity(), chunks.element().readableBytes()));
      isWaitingForPermits = !tryAcquirePermits(Math.min(addedBytes, missingPermitCount));
      if (isWaitingForPermits) {
        // The timeout is for the sender's delay, and this one is the node's.
        frameStartNanos = System.nanoTime();
        return null;
      }
      frame = ByteBuffer.allocate(frame.capacity() + addedBytes).put(frame.flip());
    }
    if (frame.position() < frameLength) {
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
    return isWaitingForPermits;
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
    isWaitingForPermits = false;
    bytePermits.removeReservation(this);
    lengthPrefix.clear();
    if (frame != null) {
      bytePermits.release(permitCount);
      frame = null;
    }
  }

  private boolean tryAcquirePermits(int count) {
    if (count == 0) {
      return true;
    }
    boolean isAcquired = bytePermits.tryAcquire(this, count, missingPermitCount, permitCount > 0);
    if (isAcquired) {
      permitCount += count;
      missingPermitCount -= count;
    } else {
      refusalCount++;
    }
    if (!isAcquired && refusalCount % REFUSALS_PER_CYCLE >= REFUSALS_PER_CYCLE * 4 / 5) {
      bytePermits.addReservation(this, missingPermitCount);
    } else if (refusalCount > 0) {
      bytePermits.removeReservation(this);
    }
    return isAcquired;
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

package io.freshpipe.client;

import io.freshpipe.client.routing.BufferSpace;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the memory of the events that have no result yet. Thread-safe. */
final class WriteBuffer implements BufferSpace {
  private final int capacityBytes;
  // Fair, so that small writes do not starve a large one.
  private final Semaphore freeBytes;
  private volatile boolean isClosing;

  WriteBuffer(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    freeBytes = new Semaphore(capacityBytes, true);
  }

  /** Returns the bytes to reserve. A batch above the capacity reserves the whole buffer. */
  int computeReservation(List<EncodedEvent> events) {
    long byteCount = 0;
    for (EncodedEvent event : events) {
      byteCount += event.estimateHeapBytes();
    }
    return (int) Math.min(byteCount, capacityBytes);
  }

  /** Returns false if the bytes are not free within {@code timeoutNanos}, or on an interrupt. */
  boolean reserveBytes(int byteCount, long timeoutNanos) {
    try {
      return freeBytes.tryAcquire(byteCount, timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  void releaseBytes(int byteCount) {
    freeBytes.release(byteCount);
  }

  /**
   * Waits for the client's close. An interrupt from before the call does not end the wait, and
   * stays pending.
   */
  void awaitEmpty(long timeoutNanos) {
    isClosing = true;
    boolean wasInterrupted = Thread.interrupted();
    if (reserveBytes(capacityBytes, timeoutNanos)) {
      releaseBytes(capacityBytes);
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public boolean tryReserve(EncodedEvent event) {
    return reserveBytes(computeReservation(List.of(event)), 0);
  }

  @Override
  public void release(EncodedEvent event) {
    releaseBytes(computeReservation(List.of(event)));
  }

  @Override
  public boolean needsSpace() {
    return isClosing || isHalfFull();
  }

  int getUsedBytes() {
    return capacityBytes - freeBytes.availablePermits();
  }

  boolean isHalfFull() {
    return getUsedBytes() > capacityBytes / 2;
  }

  List<WriteResult> createFullResults(List<EncodedEvent> events) {
    String cause;
    if (Thread.currentThread().isInterrupted()) {
      cause = "the calling thread was interrupted";
    } else if (isClosing) {
      cause = "the client is closing";
    } else {
      cause = "the client's write buffer of " + capacityBytes + " bytes is full";
    }
    String error = "the event was not sent: " + cause;
    return Collections.nCopies(
        events.size(), WriteResult.createFailure(WriteStatus.UNKNOWN, error));
  }
}

package io.freshpipe.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/** Passes writes from the callers' threads to the event loop, within a buffer. Thread-safe. */
record WriteCalls(NettyDriver driver, WriteBuffer buffer, boolean isLive) {
  /** {@code write} gets the results' callback, and the nanoseconds since the submission. */
  CompletableFuture<List<WriteResult>> submitWrite(
      List<EncodedEvent> events,
      long blockNanos,
      ObjLongConsumer<Consumer<List<WriteResult>>> write) {
    int byteCount = buffer.computeReservation(events);
    if (!reserveBytes(events, byteCount, driver.isOnEventLoop() ? 0 : blockNanos)) {
      return CompletableFuture.completedFuture(buffer.createFullResults(events));
    }
    long submittedNanos = System.nanoTime();
    Runnable releaseBytes = () -> buffer.releaseBytes(byteCount);
    Consumer<CompletableFuture<List<WriteResult>>> operation =
        future ->
            write.accept(
                results -> {
                  releaseBytes.run();
                  future.complete(results);
                },
                System.nanoTime() - submittedNanos);
    return isLive
        ? driver.submitLiveWrite(operation, releaseBytes)
        : driver.submit(operation, releaseBytes);
  }

  /** Waits for space, and meanwhile asks the core to take it from stalled partitions. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task fails only if the client is closed.
  private boolean reserveBytes(List<EncodedEvent> events, int byteCount, long blockNanos) {
    if (buffer.reserveBytes(byteCount, 0)) {
      return true;
    }
    if (isLive) {
      Set<Integer> partitions =
          events.stream()
              .flatMap(event -> event.getRecords().stream())
              .map(EncodedEvent.KeyRecord::partition)
              .collect(Collectors.toSet());
      driver.submit(future -> driver.getCore().evictStalledRecords(partitions));
    }
    return buffer.reserveBytes(byteCount, blockNanos);
  }
}

package io.freshpipe.client.routing;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.scan.RekeyRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies one {@link RekeyRange}, with a {@link RekeyCopy} for each earlier key of its stream. */
final class RekeyRangeCopy {
  /**
   * Up to this length, a range's time is that of its round trips, so its keys are scanned at once.
   * A longer one's open scans would only wait for each other's heap and permits.
   */
  private static final long MAX_CONCURRENT_OFFSETS = 1 << 16;

  private final Supplier<RekeyCopy> copyFactory;
  private final boolean isShort;
  private final Consumer<RekeyRange.Result> callback;
  private final Deque<StreamSchema.KeyBinding> unstartedKeys;
  private int runningCount;
  private long eventCount;
  private @Nullable String failure;

  RekeyRangeCopy(
      RoutingCore core,
      Scheduler scheduler,
      RekeyRange range,
      StreamSchema stream,
      Consumer<RekeyRange.Result> callback) {
    copyFactory =
        () -> new RekeyCopy(core, scheduler, range, stream, () -> runningCount, this::finishCopy);
    isShort = range.maxOffset() - range.minOffset() < MAX_CONCURRENT_OFFSETS;
    this.callback = callback;
    unstartedKeys = new ArrayDeque<>(RekeyCopy.listEarlierKeys(stream, range));
  }

  void startCopies() {
    while (!unstartedKeys.isEmpty() && (isShort || runningCount == 0)) {
      runningCount++;
      copyFactory.get().scanKey(unstartedKeys.remove().entityId());
    }
  }

  private void finishCopy(RekeyRange.Result result) {
    runningCount--;
    eventCount += result.eventCount();
    if (result.failure() != null) {
      failure = result.failure();
      unstartedKeys.clear();
    }
    if (runningCount == 0 && unstartedKeys.isEmpty()) {
      callback.accept(new RekeyRange.Result(failure == null ? eventCount : 0, failure));
    } else {
      startCopies();
    }
  }
}

package io.freshpipe.core.operations.rejected;

import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.rejected.RejectedEntry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Searches a {@link RejectedStore} for erased keys, and returns the entries that it has masked. */
public final class StoreErasureTask implements SlicedTask<RejectedStore> {
  private final Queue<Input> inputs = new ArrayDeque<>();
  private final RejectedStore changed = new RejectedStore();

  private record Input(int streamId, InvalidRecordEraser eraser, RejectedEntry entry) {}

  /** {@code catalog} must have each stream of {@code store}. */
  public StoreErasureTask(RejectedStore store, Catalog catalog) {
    for (RejectedStore.Usage usage : store.listUsages()) {
      int streamId = usage.streamId();
      InvalidRecordEraser eraser =
          new InvalidRecordEraser(
              catalog.getErasures(),
              Objects.requireNonNull(catalog.findStream(streamId)),
              Long.MAX_VALUE);
      store.listEntries(streamId).forEach(entry -> inputs.add(new Input(streamId, eraser, entry)));
    }
  }

  @Override
  public @Nullable RejectedStore runSlice() {
    Input input = inputs.poll();
    if (input == null) {
      return changed;
    }
    RejectedEntry erased = input.eraser().eraseEntry(input.entry());
    if (!Arrays.equals(erased.record().value(), input.entry().record().value())
        || !erased.record().reason().equals(input.entry().record().reason())) {
      changed.addEntry(input.streamId(), erased);
    }
    return null;
  }
}

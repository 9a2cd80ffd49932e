package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads decisions over one interface, with stale answers marked. */
interface DecisionReader {
  /** With {@code write}, the decision also stores that event. */
  CompletableFuture<DecisionContext> readDecision(
      List<KeyRead> reads, @Nullable TrackedWrite write, Duration timeout);

  /** Returns whether an answer must include every write acknowledged before its read. */
  default boolean readsLatest() {
    return false;
  }
}

package io.freshpipe.bench.run;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads decisions over one interface, with stale answers marked. */
interface DecisionReader {
  CompletableFuture<DecisionContext> readDecision(List<KeyRead> reads);

  /** Returns whether an answer must include every write acknowledged before its read. */
  default boolean readsLatest() {
    return false;
  }
}

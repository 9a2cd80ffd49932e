package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.client.WriteOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes live events over one interface. One thread uses an instance. */
interface EventSender {
  /** How long a sender resends before an outcome is {@code UNKNOWN}. */
  Duration TIMEOUT = Duration.ofSeconds(30);

  WriteOptions WRITE_OPTIONS = WriteOptions.DEFAULT.withTimeout(TIMEOUT);

  /** Returns the outcomes in the order of {@code writes}. */
  CompletableFuture<List<WriteOutcome>> sendEvents(List<TrackedWrite> writes);

  /** Ends a producer's tick. A sender may buffer events until then. */
  default void flush() {}
}

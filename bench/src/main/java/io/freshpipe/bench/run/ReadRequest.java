package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Answer;
import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import org.jspecify.annotations.Nullable;

/** One key's read, as the checker needs it. */
record ReadRequest(
    int clientIndex,
    ViewModel view,
    int keyIndex,
    long sentNanos,
    boolean latest,
    @Nullable TrackedWrite written) {
  ReadRequest(int clientIndex, ViewModel view, int keyIndex, long sentNanos, boolean latest) {
    this(clientIndex, view, keyIndex, sentNanos, latest, null);
  }

  /**
   * Returns whether {@code result} must have every event that was acknowledged before {@code
   * nanos}.
   */
  boolean coversInstant(ReadResult result, long nanos) {
    return result.status() != ReadStatus.REFUSED
        && toAnswer(result, sentNanos).computeCoveredNanos() >= nanos;
  }

  KeyRead toKeyRead(int version) {
    return new KeyRead(view.name(), version, view.keySpace().formatKey(keyIndex));
  }

  /** Converts a result that is not REFUSED. */
  Answer toAnswer(ReadResult result, long receivedNanos) {
    return new Answer(
        clientIndex,
        view,
        result.version(),
        keyIndex,
        sentNanos,
        receivedNanos,
        latest,
        result.status() == ReadStatus.FRESH,
        result.stalenessBoundMillis().orElseThrow(),
        result.offset(),
        result.evaluatedAt(),
        result.features()::getValues,
        written);
  }
}

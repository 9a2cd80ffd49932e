package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Answer;
import io.freshpipe.bench.cluster.AdminClient;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.util.function.Consumer;

/** What the drivers of a run share. */
record RunContext(
    Workload workload,
    RunOptions options,
    RunClock clock,
    Recorder recorder,
    TaskGroup tasks,
    AdminClient admin,
    RunListener listener) {
  /** Returns the session index of the client that reads probes and verifies keys. */
  int getObserverIndex() {
    return options.decisionClientCount();
  }

  /** Hands each result with features to {@code check}, on the recorder's thread. */
  void submitAnswer(
      ReadRequest request, ReadResult result, long receivedNanos, Consumer<Answer> check) {
    if (result.status() != ReadStatus.REFUSED) {
      recorder.submitTask(() -> check.accept(request.toAnswer(result, receivedNanos)));
    }
  }
}

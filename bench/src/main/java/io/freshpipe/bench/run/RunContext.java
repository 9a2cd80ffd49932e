package io.freshpipe.bench.run;

import io.freshpipe.bench.cluster.AdminClient;
import io.freshpipe.bench.workload.Workload;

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
}

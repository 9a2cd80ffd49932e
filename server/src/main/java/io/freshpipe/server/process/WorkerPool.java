package io.freshpipe.server.process;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** The threads that run background slices: one for live work only, and the general workers. */
public final class WorkerPool {
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  /** Runs one slice and returns 0, or returns how many nanoseconds the worker may park. */
  public interface SliceSource {
    long runNextSlice(boolean liveOnly);
  }

  public void startWorkers(int generalWorkerCount, SliceSource source) {
    for (int index = 0; index <= generalWorkerCount; index++) {
      boolean liveOnly = index == 0;
      FatalErrors.startThread(
          liveOnly ? "worker-live" : "worker-" + index,
          FatalErrors::haltProcess,
          () -> runWorker(source, liveOnly));
    }
  }

  /** Ends every worker's current or next park. Any thread may call this. */
  public void wakeWorkers() {
    threads.forEach(LockSupport::unpark);
  }

  private void runWorker(SliceSource source, boolean liveOnly) {
    threads.add(Thread.currentThread());
    while (true) {
      LockSupport.parkNanos(source.runNextSlice(liveOnly));
    }
  }
}

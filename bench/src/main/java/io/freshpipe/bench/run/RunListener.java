package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.cluster.ViewStatus;
import io.freshpipe.bench.report.Measurements;
import java.util.List;

/** Receives a run's progress. Calls come from several threads. */
public interface RunListener {
  void onMessage(String message);

  void onHistoryProgress(long loadedCount, long totalCount);

  /** Called once a second while the run is measured. */
  void onProgress(Measurements.Snapshot snapshot, List<ViewStatus> views);

  void onViolation(Violation violation);

  /** Called first on each checker thread, so that the host can lower that thread's priority. */
  void onCheckerThreadStarted();
}

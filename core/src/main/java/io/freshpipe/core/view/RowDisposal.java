package io.freshpipe.core.view;

import io.freshpipe.core.feature.ViewRows;
import io.freshpipe.core.partition.PartitionHost;
import io.freshpipe.core.runtime.WorkClass;

/** Frees rows off the event loop. */
public final class RowDisposal {
  private RowDisposal() {}

  /**
   * Freeing a partition's rows takes milliseconds, and a dropped version frees them all at once.
   */
  public static void closeInBackground(PartitionHost host, int viewId, ViewRows rows) {
    host.getScheduler()
        .submitTask(
            WorkClass.SEALING,
            viewId,
            () -> {
              rows.close();
              return true;
            },
            _ -> {},
            _ -> {});
  }
}

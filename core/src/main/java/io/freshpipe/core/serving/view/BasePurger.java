package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasureProgress;

/** Confirms that a directory has no base of a group that an erasure has replaced. */
public final class BasePurger {
  private final ViewHost host;
  private final BaseDirectory directory;
  private long purgedId;
  private boolean isDeleting;

  public BasePurger(ViewHost host, BaseDirectory directory) {
    this.host = host;
    this.directory = directory;
  }

  /** Starts a deletion if one is due, and returns the last erasure that is confirmed. */
  public long pollPurgedId() {
    Catalog catalog = host.getCatalog();
    ErasureProgress progress = catalog.getErasureProgress();
    if (!isDeleting && progress.isBatchRunning() && purgedId < progress.rebuiltId()) {
      isDeleting = true;
      host.getScheduler()
          .submitTask(
              WorkClass.SEALING,
              0,
              directory.createDeletion(
                  file ->
                      file.programId() < progress.minGroupId()
                          && !ViewManager.needsRows(catalog.findGroup(file.programId()))),
              _ -> {
                isDeleting = false;
                purgedId = progress.rebuiltId();
              },
              _ -> isDeleting = false);
    }
    return purgedId;
  }
}

package io.freshpipe.core.log.write;

import io.freshpipe.protocol.message.ErrorCode;

/** Acknowledges appended writes, in order, once they have committed. */
final class CommitQueue {

  private final WritableLog log;
  private final WriteHost host;
  private final WriteGuard guard;
  private final WriteDeque waiting = new WriteDeque();

  CommitQueue(WritableLog log, WriteHost host, WriteGuard guard) {
    this.log = log;
    this.host = host;
    this.guard = guard;
  }

  WriteDeque getWaitingWrites() {
    return waiting;
  }

  void acknowledgeThrough(long commitIndex) {
    while (!waiting.isEmpty() && waiting.getFirst().index <= commitIndex) {
      if (!isCatalogConfirmed(waiting.getFirst())) {
        return;
      }
      PendingWrite write = waiting.removeFirst();
      if (write.validatedVersion < host.getMetadataVersion()
          && CatalogCheck.hasDroppedStream(host, write.request)) {
        // STALE_CATALOG would mean that no record is applied. The resend gets that code.
        guard.failWrite(
            write, ErrorCode.UNAVAILABLE, "a stream was dropped before the write committed");
      } else {
        write.sendAcknowledgment(host);
      }
    }
  }

  /**
   * Returns whether the node has every command that succeeded before a committed write arrived. The
   * commit of a later entry is the round trip that shows it. A write of only duplicates may have
   * none.
   */
  private boolean isCatalogConfirmed(PendingWrite write) {
    return (write.index > write.arrivalIndex && !host.hasNewerMetadataSince(write.arrivalNanos))
        || log.getMark().watermark().proofNanos() > write.arrivalNanos;
  }
}

package io.freshpipe.core.partition;

import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds decisions' writes while the leadership is transferred, so that their refusal names the new
 * leader. Without that hint, the client's next probe would come after their deadline.
 */
final class HandoverQueue {
  private final WritableLog log;
  private final WriteQueue writes;
  private final Deque<Runnable> heldWrites = new ArrayDeque<>(0);

  HandoverQueue(WritableLog log, WriteQueue writes) {
    this.log = log;
    this.writes = writes;
  }

  void submitWrite(Write request, Consumer<Response> reply) {
    releaseWritesIfTransferEnded();
    if (request.isDecision() && log.getGroup().isTransferPending()) {
      heldWrites.add(() -> writes.submitWrite(request, reply));
      log.requestTicks();
    } else {
      writes.submitWrite(request, reply);
    }
  }

  boolean isEmpty() {
    return heldWrites.isEmpty();
  }

  void releaseWritesIfTransferEnded() {
    if (!heldWrites.isEmpty() && !log.getGroup().isTransferPending()) {
      releaseWrites();
    }
  }

  void releaseWrites() {
    while (!heldWrites.isEmpty()) {
      heldWrites.remove().run();
    }
  }
}

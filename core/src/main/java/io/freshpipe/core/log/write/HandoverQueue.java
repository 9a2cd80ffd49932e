package io.freshpipe.core.log.write;

import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds decisions' writes while the leadership is transferred, so that their refusal names the new
 * leader. Without that hint, the client's next probe would come after their deadline.
 */
public final class HandoverQueue {
  private final WritableLog log;
  private final WriteQueue writes;
  private final Deque<Runnable> heldWrites = new ArrayDeque<>(0);

  public HandoverQueue(WritableLog log, WriteQueue writes) {
    this.log = log;
    this.writes = writes;
  }

  public void submitWrite(Write request, Consumer<Response> reply) {
    releaseWritesIfTransferEnded();
    if (request.isDecision() && log.getGroup().isTransferPending()) {
      heldWrites.add(() -> writes.submitWrite(request, reply));
      log.requestTicks();
    } else {
      writes.submitWrite(request, reply);
    }
  }

  public boolean isEmpty() {
    return heldWrites.isEmpty();
  }

  public void releaseWritesIfTransferEnded() {
    if (!heldWrites.isEmpty() && !log.getGroup().isTransferPending()) {
      releaseWrites();
    }
  }

  public void releaseWrites() {
    while (!heldWrites.isEmpty()) {
      heldWrites.remove().run();
    }
  }
}

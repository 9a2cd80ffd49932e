package io.freshpipe.core.partition;

import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.Response;
import java.util.function.Consumer;

/** A write at its partition's leader, until it is answered. */
final class PendingWrite {
  final Write request;
  final Consumer<Response> reply;
  final long arrivalNanos;
  final DuplicateSet duplicates = new DuplicateSet();
  int recordCount;
  // The log's end after the append.
  long index;
  long lastOffset;
  long sourceTime;

  PendingWrite(Write request, Consumer<Response> reply, long arrivalNanos) {
    this.request = request;
    this.reply = reply;
    this.arrivalNanos = arrivalNanos;
  }

  int getByteCount() {
    return request.records().length;
  }

  void sendAcknowledgment() {
    reply.accept(
        new Response.Written(
            request.requestId(),
            lastOffset,
            sourceTime,
            duplicates.getIndexes(),
            duplicates.getDetails()));
  }
}

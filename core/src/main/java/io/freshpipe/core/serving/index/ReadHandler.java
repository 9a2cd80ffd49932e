package io.freshpipe.core.serving.index;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.function.Consumer;

/** Answers the reads of one {@link ReadSource}, and holds those that must wait for it. */
public interface ReadHandler {
  void submitRead(Request.Read request, Consumer<Response> reply);

  /** Answers the reads that the index has reached, and fails those past their deadline. */
  void answerWaitingReads(long nowNanos);

  void failAll();
}

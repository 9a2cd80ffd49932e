package io.freshpipe.protocol.message;

import io.freshpipe.protocol.MalformedDataException;

/** A request of a type that only a newer release has. The frame's next request is readable. */
public final class UnknownRequestException extends MalformedDataException {
  private static final long serialVersionUID = 1L;

  private final long requestId;

  UnknownRequestException(int type, long requestId) {
    super("this node's release does not support request type " + type);
    this.requestId = requestId;
  }

  public long getRequestId() {
    return requestId;
  }
}

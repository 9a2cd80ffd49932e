package io.freshpipe.server.kafka;

/** A request that the protocol has no error response for. It closes the connection. */
final class ProtocolViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ProtocolViolationException(String message) {
    super(message);
  }
}

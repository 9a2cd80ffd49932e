package io.freshpipe.server.network;

/**
 * The codes of file transfer. A connection has one request in flight and at most one open file. A
 * request is a code and its arguments; a response is a status and a result or a message.
 */
final class FileProtocol {
  /** Takes a directory; returns a list of (name, size). */
  static final int LIST = 1;

  /** Takes a name; returns the size. The file stays open until {@link #CLOSE}. */
  static final int OPEN = 2;

  /** Takes a position and a length; returns the bytes. */
  static final int READ = 3;

  /** Closes the open file, if there is one. It has no response. */
  static final int CLOSE = 4;

  static final int SUCCESS = 0;
  static final int NOT_FOUND = 1;
  static final int FAILURE = 2;

  static final int MAX_READ_BYTES = 1 << 20;
  static final int MAX_RESPONSE_BYTES = 64 << 20;

  private FileProtocol() {}
}

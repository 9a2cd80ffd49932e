package io.freshpipe.server.network;

import io.freshpipe.server.network.FileConnection.RemoteFailure;
import java.io.IOException;

/** Divides the reads of a connection's open file into requests. */
interface RemoteChunkSource {
  /** Reads from 1 to {@code maxLength} bytes, and returns their count. */
  int readBytes(
      FileConnection connection, long position, byte[] destination, int start, int maxLength)
      throws IOException, RemoteFailure;

  /** Returns whether the connection has an unread response. */
  boolean hasPendingResult();
}

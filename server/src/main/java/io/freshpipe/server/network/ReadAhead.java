package io.freshpipe.server.network;

import io.freshpipe.server.network.FileConnection.RemoteFailure;
import java.io.IOException;

/**
 * Reads a connection's open file. While the reads are sequential from its start, the next chunk is
 * requested at once, so that the peer and the network work while the caller does.
 */
final class ReadAhead implements RemoteChunkSource {
  private final long sizeBytes;
  private long sequentialBytes;
  // The part of the last request that has not been read.
  private long pendingPosition;
  private int pendingBytes;
  private boolean hasResultBegun;

  ReadAhead(long sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  @Override
  public boolean hasPendingResult() {
    return pendingBytes > 0;
  }

  @Override
  public int readBytes(
      FileConnection connection, long position, byte[] destination, int start, int maxLength)
      throws IOException, RemoteFailure {
    if (hasPendingResult() && position != pendingPosition) {
      beginResult(connection);
      connection.skipResultBytes(pendingBytes);
      pendingBytes = 0;
    }
    if (!hasPendingResult()) {
      requestBytes(connection, position, maxLength);
    }
    beginResult(connection);
    int length = Math.min(maxLength, pendingBytes);
    connection.readResultBytes(destination, start, length);
    pendingPosition += length;
    pendingBytes -= length;
    if (position == sequentialBytes) {
      sequentialBytes += length;
      if (!hasPendingResult() && sequentialBytes < sizeBytes) {
        requestBytes(connection, sequentialBytes, sizeBytes - sequentialBytes);
      }
    }
    return length;
  }

  private void requestBytes(FileConnection connection, long position, long maxLength)
      throws IOException {
    pendingPosition = position;
    pendingBytes = (int) Math.min(maxLength, FileProtocol.MAX_READ_BYTES);
    hasResultBegun = false;
    connection.requestBytes(position, pendingBytes);
  }

  private void beginResult(FileConnection connection) throws IOException, RemoteFailure {
    if (!hasResultBegun) {
      hasResultBegun = true;
      try {
        connection.beginResult(pendingBytes);
      } catch (RemoteFailure failure) {
        pendingBytes = 0;
        throw failure;
      }
    }
  }
}

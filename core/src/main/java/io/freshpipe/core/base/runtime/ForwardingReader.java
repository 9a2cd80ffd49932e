package io.freshpipe.core.base.runtime;

import java.io.IOException;

/** Forwards to {@code reader}, and calls {@code interceptor} before each read. */
public record ForwardingReader(FileStore.Reader reader, Interceptor interceptor)
    implements FileStore.Reader {
  /** Observes a read, or fails it. */
  public interface Interceptor {
    void interceptRead(int byteCount) throws IOException;
  }

  @Override
  public long getSizeBytes() {
    return reader.getSizeBytes();
  }

  @Override
  public void readFully(long position, byte[] destination, int start, int length)
      throws IOException {
    interceptor.interceptRead(length);
    reader.readFully(position, destination, start, length);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}

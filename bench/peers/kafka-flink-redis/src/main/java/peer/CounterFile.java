package peer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Exposes one 64-bit counter to other processes through a memory-mapped file. */
final class CounterFile {
  private static final long PUBLISH_INTERVAL_NS = 50_000_000;

  static void startPublisher(String path, LongSupplier counter) throws IOException {
    MappedByteBuffer buffer;
    try (FileChannel channel =
        FileChannel.open(
            Path.of(path),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      buffer = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    }
    Thread publisher =
        new Thread(
            () -> {
              while (true) {
                buffer.putLong(0, counter.getAsLong());
                LockSupport.parkNanos(PUBLISH_INTERVAL_NS);
              }
            },
            "counter-publisher");
    publisher.setDaemon(true);
    publisher.start();
  }

  /** Returns 0 if the publisher has not created the file yet. */
  static long readCounter(String path) throws IOException {
    byte[] bytes = Files.exists(Path.of(path)) ? Files.readAllBytes(Path.of(path)) : new byte[0];
    return bytes.length < Long.BYTES ? 0 : ByteBuffer.wrap(bytes).getLong();
  }
}

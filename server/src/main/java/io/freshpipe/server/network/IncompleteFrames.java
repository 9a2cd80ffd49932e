package io.freshpipe.server.network;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the direct memory in which a listener's connections accumulate frames, on its event loop.
 * Beyond the limit it closes a stalled connection, or else the one whose frame lacks the most
 * bytes, so some frame always completes. Its client resends the requests.
 */
final class IncompleteFrames {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncompleteFrames.class);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Frame(
      FrameHandler connection, int bufferBytes, long missingBytes, long readNanos) {}

  private final long maxBytes;
  // In the order of their last reads.
  private final SequencedMap<FrameHandler, Frame> frames = new LinkedHashMap<>();
  private long usedBytes;

  IncompleteFrames(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Records a connection's buffer after a read. {@code bufferBytes} is 0 if it has no frame. */
  void recordBuffer(FrameHandler connection, int bufferBytes, long missingBytes, long nowNanos) {
    removeConnection(connection);
    if (bufferBytes > 0 && !connection.isClosed()) {
      frames.put(connection, new Frame(connection, bufferBytes, missingBytes, nowNanos));
      usedBytes += bufferBytes;
    }
    while (usedBytes > maxBytes && frames.size() > 1) {
      Frame evicted = frames.sequencedValues().getFirst();
      if (nowNanos - evicted.readNanos() < STALL_NANOS) {
        evicted = Collections.max(frames.values(), Comparator.comparingLong(Frame::missingBytes));
      }
      LOGGER.warn(
          "Closing the connection with {}: incomplete frames exceed the node's limit of {} bytes",
          evicted.connection().channel.remoteAddress(),
          maxBytes);
      removeConnection(evicted.connection());
      evicted.connection().closeConnection();
    }
  }

  void removeConnection(FrameHandler connection) {
    Frame frame = frames.remove(connection);
    if (frame != null) {
      usedBytes -= frame.bufferBytes();
    }
  }
}

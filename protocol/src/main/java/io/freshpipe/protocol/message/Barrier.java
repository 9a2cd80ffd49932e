package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * An instant that a node issues to a declared source. The source echoes it once all input that
 * existed at its receipt is acknowledged.
 *
 * @param clockNanos a reading of the monotonic clock of the process {@code incarnation}
 * @param clusterMillis the cluster time of that reading
 */
public record Barrier(int nodeId, long incarnation, long clockNanos, long clusterMillis) {
  /** Proves nothing, since no process has its incarnation. */
  public static final Barrier NONE = new Barrier(NodeAddress.NO_NODE, 0, 0, 0);

  public String toToken() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    CRC32C checksum = new CRC32C();
    checksum.update(writer.toByteArray());
    writer.writeVarLong(checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} unless {@link #toToken} returned {@code token}. */
  public static Barrier fromToken(String token) {
    Barrier barrier;
    try {
      barrier = readFrom(new ByteReader(Base64.getUrlDecoder().decode(token)));
    } catch (MalformedDataException e) {
      throw new IllegalArgumentException("the barrier's token is malformed", e);
    }
    if (!barrier.toToken().equals(token)) {
      throw new IllegalArgumentException("the barrier's token has a wrong checksum");
    }
    return barrier;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(nodeId);
    writer.writeLong(incarnation);
    writer.writeLong(clockNanos);
    writer.writeLong(clusterMillis);
  }

  static Barrier readFrom(ByteReader reader) {
    return new Barrier(
        reader.readVarInt(), reader.readLong(), reader.readLong(), reader.readLong());
  }
}

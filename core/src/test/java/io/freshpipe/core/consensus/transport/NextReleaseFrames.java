package io.freshpipe.core.consensus.transport;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/** Rewrites peer frames as a later release might send them. */
public final class NextReleaseFrames {
  private static final int UNKNOWN_TAG = 99;

  private NextReleaseFrames() {}

  /** Returns {@code frame} with an unknown optional field at the end of each message. */
  public static byte[] addUnknownFields(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    PeerLink.Header _ = PeerLink.Header.readFrom(reader);
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(frame, 0, reader.getPosition());
    while (reader.hasRemaining()) {
      byte[] message = reader.readBytes();
      int start = writer.beginDelimited();
      writer.writeRaw(message, 0, message.length);
      writer.writeField(UNKNOWN_TAG, () -> writer.writeLong(-1));
      writer.endDelimited(start);
    }
    return writer.toByteArray();
  }
}

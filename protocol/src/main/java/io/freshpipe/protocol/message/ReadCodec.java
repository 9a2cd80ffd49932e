package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/** The body of a {@link Request.Read}, after the header that {@link WireCodec} gives it. */
final class ReadCodec {
  private static final int EVENT_TAG = 4;
  private static final int RANK_TAG = 5;
  private static final int TIMEOUT_TAG = 6;
  private static final int OTHER_VIEWS_TAG = 7;

  private ReadCodec() {}

  static void writeRead(Request.Read read, ByteWriter writer) {
    read.arguments().writeTo(writer);
    writer.writeVarLong(read.partition());
    writer.writeString(read.view());
    writer.writeVarLong(read.version());
    writer.writeBytes(read.key());
    writer.writeVarLong(read.minOffset());
    writer.writeBoolean(read.latest());
    writer.writeVarLong(read.waitMillis());

    ReadEvent event = read.event();
    if (event != null) {
      writer.writeField(EVENT_TAG, () -> event.writeTo(writer));
    }
    if (read.rank() != 0) {
      writer.writeField(RANK_TAG, () -> writer.writeVarLong(read.rank()));
    }
    if (read.timeoutMillis() != Request.Read.NO_TIMEOUT) {
      writer.writeField(TIMEOUT_TAG, () -> writer.writeVarLong(read.timeoutMillis()));
    }
    List<String> otherViews = read.arguments().otherViews();
    if (!otherViews.isEmpty()) {
      writer.writeField(OTHER_VIEWS_TAG, () -> writer.writeList(otherViews, writer::writeString));
    }
  }

  static Request.Read readRead(long requestId, ByteReader reader) {
    ReadArguments arguments = ReadArguments.readFrom(reader);
    Request.Read read =
        new Request.Read(
            requestId,
            reader.readVarInt(),
            reader.readString(),
            reader.readVarInt(),
            reader.readBytes(),
            reader.readVarLong(),
            reader.readBoolean(),
            reader.readVarInt(),
            arguments,
            reader.seekField(EVENT_TAG) ? ReadEvent.readFrom(reader) : null,
            reader.seekField(RANK_TAG) ? reader.readVarInt() : 0,
            reader.seekField(TIMEOUT_TAG) ? reader.readVarInt() : Request.Read.NO_TIMEOUT);
    return reader.seekField(OTHER_VIEWS_TAG)
        ? read.withArguments(arguments.readOtherViews(reader))
        : read;
  }
}

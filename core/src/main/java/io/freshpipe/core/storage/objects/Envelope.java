package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The framing of every object but a segment: a version byte, a CRC-32C, and the length-prefixed
 * contents.
 */
public final class Envelope {
  private static final int FORMAT_VERSION = 1;

  private Envelope() {}

  public static byte[] encodeContents(Consumer<ByteWriter> contentWriter) {
    ByteWriter contents = new ByteWriter();
    contentWriter.accept(contents);
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(computeChecksum(contents.getArray(), contents.getSize()));
    writer.writeBytes(contents.getArray(), 0, contents.getSize());
    return writer.toByteArray();
  }

  public static ByteReader readContents(ObjectStore store, String key) throws IOException {
    return decodeContents(key, new ByteReader(store.readObject(key)));
  }

  static ByteReader decodeContents(String key, ByteReader reader) {
    try {
      int version = reader.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException(
            "its format version is " + version + ", but this release reads " + FORMAT_VERSION);
      }
      long expectedChecksum = reader.readLong();
      byte[] contents = reader.readBytes();
      if (computeChecksum(contents, contents.length) != expectedChecksum) {
        throw new MalformedDataException("it fails its checksum");
      }
      return new ByteReader(contents);
    } catch (MalformedDataException e) {
      throw new MalformedDataException("cannot read object " + key + ": " + e.getMessage(), e);
    }
  }

  private static long computeChecksum(byte[] contents, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(contents, 0, length);
    return checksum.getValue();
  }
}

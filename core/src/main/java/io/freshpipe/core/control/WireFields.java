package io.freshpipe.core.control;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Field encodings that the control plane's formats share. */
final class WireFields {
  private WireFields() {}

  static <T> void writeOptional(ByteWriter output, @Nullable T value, Consumer<T> valueWriter) {
    output.writeBoolean(value != null);
    if (value != null) {
      valueWriter.accept(value);
    }
  }

  static <T> @Nullable T readOptional(ByteReader input, Supplier<T> valueReader) {
    return input.readBoolean() ? valueReader.get() : null;
  }

  @SuppressWarnings("EnumOrdinal") // ByteReader.readEnum reads ordinals.
  static void writeEnum(ByteWriter output, Enum<?> constant) {
    output.writeByte(constant.ordinal());
  }

  static void writeNodeIds(ByteWriter output, List<Integer> nodeIds) {
    output.writeList(nodeIds, nodeId -> output.writeVarLong(nodeId));
  }

  static List<Integer> readNodeIds(ByteReader input) {
    return input.readList(input::readVarInt);
  }

  static int readSignedInt(ByteReader input) {
    long value = input.readSignedVarLong();
    if (value != (int) value) {
      throw new MalformedDataException("value " + value + " is outside the int range");
    }
    return (int) value;
  }

  /** Writes a map in ascending key order. */
  static <V> void writeMap(ByteWriter output, Map<Integer, V> map, Consumer<V> valueWriter) {
    output.writeList(
        new TreeMap<>(map).entrySet(),
        entry -> {
          output.writeSignedVarLong(entry.getKey());
          valueWriter.accept(entry.getValue());
        });
  }

  static <V> Map<Integer, V> readMap(ByteReader input, Supplier<V> valueReader) {
    Map<Integer, V> map = new TreeMap<>();
    for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
      map.put(readSignedInt(input), valueReader.get());
    }
    return map;
  }

  static void readFormatVersion(ByteReader input, String formatName, int expectedVersion) {
    int version = input.readByte();
    if (version != expectedVersion) {
      throw new MalformedDataException(
          formatName + " format version is " + version + "; expected " + expectedVersion);
    }
  }
}

package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The parts of streams that {@link CatalogCodec} omits, since a client of release 0.4.0 could not
 * skip them there. For each stream that has any: its id, and delimited optional fields.
 */
public final class StreamExtensions {
  private static final int TABLE_TAG = 1;
  private static final int LOOKUPS_TAG = 2;
  private static final int REFERENCE_TAG = 3;
  private static final int WINDOW_TIME_TAG = 4;
  private static final int COPIED_FAILURES_TAG = 5;

  private StreamExtensions() {}

  public static boolean hasExtension(StreamSchema stream) {
    return stream.isTable()
        || !stream.getLookups().isEmpty()
        || stream.reference() != null
        || stream.windowTimeField() != null;
  }

  public static void writeExtensions(List<StreamSchema> streams, ByteWriter output) {
    output.writeList(
        streams.stream().filter(StreamExtensions::hasExtension).toList(),
        stream -> {
          output.writeVarLong(stream.id());
          int start = output.beginDelimited();
          writeFields(stream, output);
          output.endDelimited(start);
        });
  }

  /** Returns {@code streams} with their extensions, or throws {@link MalformedDataException}. */
  public static List<StreamSchema> readExtensions(List<StreamSchema> streams, ByteReader input) {
    Map<Integer, StreamSchema> streamsById = new LinkedHashMap<>();
    streams.forEach(stream -> streamsById.put(stream.id(), stream));
    for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
      int streamId = input.readVarInt();
      StreamSchema stream = streamsById.get(streamId);
      if (stream == null) {
        throw new MalformedDataException("an extension has the unknown stream id " + streamId);
      }
      int outerLimit = input.beginDelimited();
      streamsById.put(streamId, readFields(stream, input));
      input.endDelimited(outerLimit);
    }
    return List.copyOf(streamsById.values());
  }

  private static void writeFields(StreamSchema stream, ByteWriter output) {
    TableSchema table = stream.table();
    if (table != null) {
      output.writeField(TABLE_TAG, () -> output.writeVarLong(table.versionFieldIndex()));
    }
    if (!stream.getLookups().isEmpty()) {
      output.writeField(
          LOOKUPS_TAG,
          () -> output.writeList(stream.getLookups(), lookup -> lookup.writeTo(output)));
    }
    StreamReference reference = stream.reference();
    if (reference != null) {
      output.writeField(REFERENCE_TAG, () -> reference.writeTo(output));
    }
    String timeField = stream.windowTimeField();
    if (timeField != null) {
      output.writeField(WINDOW_TIME_TAG, () -> output.writeString(timeField));
    }
    if (reference != null
        && reference.copies().stream().anyMatch(StreamReference.Copy::hasFailureField)) {
      output.writeField(COPIED_FAILURES_TAG, () -> reference.writeFailureFields(output));
    }
  }

  private static StreamSchema readFields(StreamSchema stream, ByteReader input) {
    StreamSchema extended =
        input.seekField(TABLE_TAG) ? stream.withTable(new TableSchema(input.readVarInt())) : stream;
    if (input.seekField(LOOKUPS_TAG)) {
      extended = extended.withLookups(input.readList(() -> Lookup.readFrom(input)));
    }
    if (input.seekField(REFERENCE_TAG)) {
      extended = extended.withReference(StreamReference.readFrom(input));
    }
    if (input.seekField(WINDOW_TIME_TAG)) {
      extended = extended.withWindowTimeField(input.readString());
    }
    StreamReference reference = extended.reference();
    return reference != null && input.seekField(COPIED_FAILURES_TAG)
        ? extended.withReference(reference.readFailureFields(input))
        : extended;
  }
}

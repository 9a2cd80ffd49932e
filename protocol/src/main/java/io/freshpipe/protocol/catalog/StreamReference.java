package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * Copies fields into each live event from the newest event of another stream with one key. See
 * journal/references.md.
 *
 * @param stream the name of the referenced stream
 * @param entityId the referenced stream's key
 * @param keyFieldIndex the referring stream's field that holds that key
 */
public record StreamReference(String stream, int entityId, int keyFieldIndex, List<Copy> copies) {
  /** The most keys of one search. */
  public static final int MAX_SEARCH_KEYS = 64;

  /**
   * One copied field.
   *
   * @param sourceIndex a field of the referenced stream, or {@link #EVENT_TIME}
   * @param failureFieldIndex the copy of the source's {@link StreamSchema#findFailureIndex}, or
   *     {@link Lookup#NO_FAILURE_INDEX}
   */
  public record Copy(int fieldIndex, int sourceIndex, int failureFieldIndex) {
    public static final int EVENT_TIME = -1;

    public Copy(int fieldIndex, int sourceIndex) {
      this(fieldIndex, sourceIndex, Lookup.NO_FAILURE_INDEX);
    }

    public Copy withFailureFieldIndex(int index) {
      return new Copy(fieldIndex, sourceIndex, index);
    }

    public boolean hasFailureField() {
      return failureFieldIndex != Lookup.NO_FAILURE_INDEX;
    }
  }

  public boolean fillsField(int fieldIndex) {
    for (Copy copy : copies) {
      if (copy.fieldIndex() == fieldIndex) {
        return true;
      }
    }
    return false;
  }

  void writeTo(ByteWriter output) {
    output.writeString(stream);
    output.writeVarLong(entityId);
    output.writeVarLong(keyFieldIndex);
    output.writeList(
        copies,
        copy -> {
          output.writeVarLong(copy.fieldIndex());
          output.writeVarLong(copy.sourceIndex() + 1L);
        });
  }

  static StreamReference readFrom(ByteReader input) {
    return new StreamReference(
        input.readString(),
        input.readVarInt(),
        input.readVarInt(),
        input.readList(() -> new Copy(input.readVarInt(), input.readVarInt() - 1)));
  }

  void writeFailureFields(ByteWriter output) {
    copies.forEach(copy -> output.writeVarLong(copy.failureFieldIndex() + 1L));
  }

  StreamReference readFailureFields(ByteReader input) {
    return new StreamReference(
        stream,
        entityId,
        keyFieldIndex,
        copies.stream().map(copy -> copy.withFailureFieldIndex(input.readVarInt() - 1)).toList());
  }
}

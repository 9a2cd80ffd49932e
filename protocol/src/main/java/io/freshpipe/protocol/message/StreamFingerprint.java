package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.StreamSchema;

/**
 * What a stream id and its first {@code fieldCount} field indexes mean to a client. Metadata
 * versions cannot tell that in a cluster that was rebuilt, or restored without a new epoch.
 *
 * @param hash of the stream's name, its keys, and those fields' names and types
 */
public record StreamFingerprint(int streamId, int fieldCount, long hash) {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Uses {@link String#hashCode}, which is specified and cached, since each write needs this. */
  public static StreamFingerprint of(StreamSchema stream, int fieldCount) {
    long hash = stream.name().hashCode();
    for (StreamSchema.KeyBinding key : stream.keys()) {
      hash = hash * MULTIPLIER + key.entity().hashCode();
      hash = hash * MULTIPLIER + key.entityId();
      hash = hash * MULTIPLIER + key.fieldIndex();
    }
    for (int i = 0; i < fieldCount; i++) {
      hash = hash * MULTIPLIER + stream.fields().get(i).name().hashCode();
      hash = hash * MULTIPLIER + stream.fields().get(i).type().getCode();
    }
    return new StreamFingerprint(stream.id(), fieldCount, hash);
  }
}

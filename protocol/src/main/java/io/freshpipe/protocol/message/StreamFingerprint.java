package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;

/**
 * What a stream id and its first {@code fieldCount} field indexes mean to a client. Metadata
 * versions cannot tell that in a cluster that was rebuilt, or restored without a new epoch.
 *
 * @param hash of the stream's name, its written keys, and those fields' names and types
 */
public record StreamFingerprint(int streamId, int fieldCount, long hash) {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Returns whether this describes {@code stream} with fewer or more written keys than it has. */
  public boolean hasOtherWrittenKeys(StreamSchema stream) {
    List<StreamSchema.KeyBinding> keys = stream.keys();
    int writtenCount = stream.countWrittenKeys();
    for (int count = keys.size(); count > 0 && fieldCount <= stream.fields().size(); count--) {
      if (count != writtenCount && hasWrittenKeyCount(stream, count)) {
        return true;
      }
      if (keys.get(count - 1).addedTime() == 0) {
        break;
      }
    }
    return false;
  }

  /** Returns whether this describes {@code stream} with its first {@code keyCount} keys. */
  public boolean hasWrittenKeyCount(StreamSchema stream, int keyCount) {
    return hash == computeHash(stream, keyCount, fieldCount);
  }

  public static StreamFingerprint of(StreamSchema stream, int fieldCount) {
    return new StreamFingerprint(
        stream.id(), fieldCount, computeHash(stream, stream.countWrittenKeys(), fieldCount));
  }

  /** Uses {@link String#hashCode}, which is specified and cached, since each write needs this. */
  private static long computeHash(StreamSchema stream, int keyCount, int fieldCount) {
    // A client that does not know of a reference would skip it.
    long hash = stream.name().hashCode() + (stream.reference() == null ? 0L : 1L);
    for (int i = 0; i < keyCount; i++) {
      StreamSchema.KeyBinding key = stream.keys().get(i);
      hash = hash * MULTIPLIER + key.entity().hashCode();
      hash = hash * MULTIPLIER + key.entityId();
      hash = hash * MULTIPLIER + key.fieldIndex();
    }
    for (int i = 0; i < fieldCount; i++) {
      hash = hash * MULTIPLIER + stream.fields().get(i).name().hashCode();
      hash = hash * MULTIPLIER + stream.fields().get(i).type().getCode();
    }
    return hash;
  }
}

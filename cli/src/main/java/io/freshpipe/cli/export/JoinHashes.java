package io.freshpipe.cli.export;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.security.SecureRandom;

/**
 * The two hashes that join an event to its context, in place of its id, time and key, and the two
 * that join its copies. Each process has its own seeds, so they must not be stored.
 */
final class JoinHashes {
  private static final Hasher64 EVENT_HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());
  private static final Hasher64 RECORD_HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  private JoinHashes() {}

  static long hashEvent(RecordCursor event) {
    return EVENT_HASHER.hashLongLongToLong(hashEventId(EVENT_HASHER, event), event.getTimeMillis());
  }

  static long hashRecord(RecordCursor event, byte[] keyArray, int keyStart, int keyLength) {
    return RECORD_HASHER.hashLongLongLongToLong(
        hashEventId(RECORD_HASHER, event),
        event.getTimeMillis(),
        RECORD_HASHER.hashBytesToLong(keyArray, keyStart, keyLength));
  }

  /** Writes two hashes of the id and the fields, without those that a retry can change. */
  static void writeContentHashes(RecordCursor event, StreamSchema stream, ColumnWriter output) {
    ByteWriter content = new ByteWriter(event.getRecordLength() + 2 * Long.BYTES);
    content.writeBytes(event.getArray(), event.getEventIdStart(), event.getEventIdLength());
    for (int index = 0; index < stream.fields().size(); index++) {
      if (EventCopies.mayDifferAmongCopies(stream, index)) {
        continue;
      }
      int tag = event.getTag(index);
      content.writeByte(tag);
      if (tag == ValueTag.STRING) {
        content.writeBytes(
            event.getArray(), event.getStringStart(index), event.getStringLength(index));
      } else if (tag == ValueTag.DOUBLE) {
        content.writeLong(Double.doubleToLongBits(event.getDouble(index)));
      } else {
        content.writeSignedVarLong(event.getLong(index));
      }
    }
    output.writeLong(EVENT_HASHER.hashBytesToLong(content.getArray(), 0, content.getSize()));
    output.writeLong(RECORD_HASHER.hashBytesToLong(content.getArray(), 0, content.getSize()));
  }

  private static long hashEventId(Hasher64 hasher, RecordCursor event) {
    return hasher.hashBytesToLong(
        event.getArray(), event.getEventIdStart(), event.getEventIdLength());
  }
}

package io.freshpipe.cli.export;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.record.RecordCursor;
import java.security.SecureRandom;

/**
 * The two hashes that join an event to its context, in place of its id, time and key. Each process
 * has its own seeds, so they must not be stored.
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

  private static long hashEventId(Hasher64 hasher, RecordCursor event) {
    return hasher.hashBytesToLong(
        event.getArray(), event.getEventIdStart(), event.getEventIdLength());
  }
}

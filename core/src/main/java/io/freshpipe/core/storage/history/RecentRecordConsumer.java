package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.RecordKind;

/** Receives the identities of recent live records on a worker. Arrays are valid during the call. */
public interface RecentRecordConsumer {
  /**
   * {@code maxLogAppendTime} is an upper bound of the record's log append time, and {@code
   * fieldsHash} is from {@link FieldHasher}.
   */
  void accept(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] eventIdArray,
      int eventIdStart,
      int eventIdLength,
      int fieldsHash,
      long eventTime,
      long maxLogAppendTime,
      long offset,
      RecordKind kind);
}

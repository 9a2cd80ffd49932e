package io.freshpipe.core.history;

/** Receives the identities of recent live records on a worker. Arrays are valid during the call. */
public interface RecentRecordConsumer {
  /** {@code maxSourceTime} is an upper bound of the record's source time. */
  void accept(
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] eventIdArray,
      int eventIdStart,
      int eventIdLength,
      long eventTime,
      long maxSourceTime);
}

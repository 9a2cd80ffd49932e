package io.freshpipe.protocol.message;

/**
 * Where a log has the event that makes a record a duplicate. An unknown value is 0: the offset if
 * only an alias or an erasure matched, and the time also for a rekey's recent copy.
 */
public record StoredEvent(long offset, long logAppendTime) {
  public static final StoredEvent UNKNOWN = new StoredEvent(0, 0);

  public boolean isKnown() {
    return offset != 0;
  }
}

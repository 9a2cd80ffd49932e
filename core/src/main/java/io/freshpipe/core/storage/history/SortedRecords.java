package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.StoredFields;
import java.io.IOException;
import java.util.Arrays;

/** A cursor over records of one section, in order of key (unsigned bytes) and then offset. */
interface SortedRecords extends StoredFields {
  boolean next() throws IOException;

  byte[] getKeyArray();

  int getKeyStart();

  int getKeyLength();

  byte[] getEventIdArray();

  int getEventIdStart();

  int getEventIdLength();

  long getOffset();

  boolean isBackfill();

  /** Returns a field's {@link ValueTag}. For a double, {@link #getLong} returns its bits. */
  @Override
  int getTag(int fieldIndex);

  default boolean hasKey(byte[] key, int start, int length) {
    int ownStart = getKeyStart();
    return Arrays.equals(
        getKeyArray(), ownStart, ownStart + getKeyLength(), key, start, start + length);
  }

  default byte[] copyKey() {
    return Arrays.copyOfRange(getKeyArray(), getKeyStart(), getKeyStart() + getKeyLength());
  }
}

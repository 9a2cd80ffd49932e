package io.freshpipe.core.serving.scan;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which rows a scan has yielded: for each range of keys, those before a rank. It names no segment,
 * so any replica can continue from it.
 */
final class ScanPosition {
  static final byte[] LOWEST_KEY = new byte[0];
  private static final long NO_IMPORTED_EVENT = Long.MIN_VALUE;

  // Each entry covers the keys up to the next one.
  private final NavigableMap<byte[], Rank> ranksByStartKey = new TreeMap<>(Arrays::compareUnsigned);
  private boolean isImportPass;
  private long importEndTime = NO_IMPORTED_EVENT;

  /** Reads what {@link #encode} returned. An empty array is the start. */
  ScanPosition(byte[] encoded) {
    ranksByStartKey.put(LOWEST_KEY, Rank.START);
    ByteReader input = new ByteReader(encoded);
    if (input.hasRemaining()) {
      isImportPass = input.readBoolean();
      importEndTime = input.readLong();
    }
    while (input.hasRemaining()) {
      ranksByStartKey.put(input.readBytes(), new Rank(input.readLong(), input.readLong()));
    }
  }

  /** Returns the lowest key above {@code key}. */
  static byte[] computeSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeBoolean(isImportPass);
    output.writeLong(importEndTime);
    ranksByStartKey.forEach(
        (key, rank) -> {
          output.writeBytes(key);
          output.writeLong(rank.sequence());
          output.writeLong(rank.offset());
        });
    return output.toByteArray();
  }

  /** Returns the lowest rank of {@code key} that has not been yielded. */
  Rank getRank(byte[] key) {
    return Objects.requireNonNull(ranksByStartKey.floorEntry(key)).getValue();
  }

  /** Returns the lowest key that this pass has not finished, or null. */
  byte @Nullable [] findUnfinishedKey() {
    for (Map.Entry<byte[], Rank> entry : ranksByStartKey.entrySet()) {
      if (entry.getValue().isBefore(Rank.END)) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Records that the rows before {@code rank} are yielded. A null {@code endKey} is unbounded. */
  void raiseRanks(byte[] startKey, byte @Nullable [] endKey, Rank rank) {
    ranksByStartKey.put(startKey, getRank(startKey));
    NavigableMap<byte[], Rank> range = ranksByStartKey.tailMap(startKey, true);
    if (endKey != null) {
      ranksByStartKey.put(endKey, getRank(endKey));
      range = range.headMap(endKey, false);
    }
    range.entrySet().stream()
        .filter(entry -> entry.getValue().isBefore(rank))
        .forEach(entry -> entry.setValue(rank));
    Rank previous = null;
    for (Iterator<Rank> ranks = ranksByStartKey.values().iterator(); ranks.hasNext(); ) {
      Rank current = ranks.next();
      if (current.equals(previous)) {
        ranks.remove();
      }
      previous = current;
    }
  }

  /** Leaves an imported event's row to a second pass, which is in order of event time. */
  void deferImportedEvent(long eventTime) {
    importEndTime = Math.max(importEndTime, eventTime + 1);
  }

  /** Returns false if no second pass remains. */
  boolean tryStartImportPass() {
    if (isImportPass || importEndTime == NO_IMPORTED_EVENT) {
      return false;
    }
    isImportPass = true;
    ranksByStartKey.clear();
    ranksByStartKey.put(LOWEST_KEY, Rank.START);
    return true;
  }

  boolean isImportPass() {
    return isImportPass;
  }

  /** Returns a time above that of every deferred event. */
  long getImportEndTime() {
    return importEndTime;
  }
}

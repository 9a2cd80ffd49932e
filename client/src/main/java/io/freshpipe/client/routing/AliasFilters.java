package io.freshpipe.client.routing;

import io.freshpipe.protocol.record.RecordCursor;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Which event ids may have an alias, so that a rekey scans each partition's aliases only once. */
final class AliasFilters {
  private final Map<Id, Filter> filters = new HashMap<>();

  /** {@code startVersion} identifies the rekey, and {@code entityId} the key that it reads. */
  record Id(int streamId, long startVersion, int entityId, int partition) {}

  /** A Bloom filter with one hash function. */
  static final class Filter {
    private static final int BIT_COUNT = 1 << 18;

    private final BitSet bits = new BitSet();

    /** The filter has the aliases through this offset, or none if it is negative. */
    long maxOffset = -1;

    void addEventId(RecordCursor record) {
      bits.set(computeIndex(record));
    }

    boolean mayContainEventId(RecordCursor record) {
      return !bits.isEmpty() && bits.get(computeIndex(record));
    }

    private static int computeIndex(RecordCursor record) {
      return Math.floorMod(record.decodeEventId().hashCode(), BIT_COUNT);
    }
  }

  /** Also removes the filters of the stream's earlier rekeys. */
  Filter getFilter(Id id) {
    filters
        .keySet()
        .removeIf(
            other -> other.streamId() == id.streamId() && other.startVersion() < id.startVersion());
    return filters.computeIfAbsent(id, unused -> new Filter());
  }
}

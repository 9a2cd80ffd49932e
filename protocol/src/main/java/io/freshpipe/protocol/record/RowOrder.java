package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * Where a record of a table stands among those of its key. Each source has a winner, and the row is
 * the winner with the highest rank. A record that is not its source's winner therefore never
 * matters again, and may be deleted. See journal/tables.md.
 *
 * @param source {@link #DIRECT}, {@link #VERSIONED}, or at least {@link #MIN_TOPIC_SOURCE}
 * @param sequence the version or the Kafka offset; 0 for {@link #DIRECT}
 * @param rank twice the time at which the row was written, plus 1 unless it is from a load
 */
public record RowOrder(long source, long sequence, long rank) {
  /** The source of writes and loads in a table without a version field. */
  public static final long DIRECT = 0;

  /** The only source of a table with a version field. */
  public static final long VERSIONED = 1;

  public static final long MIN_TOPIC_SOURCE = 2;

  /** Returns null for a record that has no effect. It must have its log append time. */
  public static @Nullable RowOrder findOrder(
      FieldValues record, boolean isBackfill, TableSchema table) {
    if (record.isAlias()) {
      return null;
    }
    if (table.hasVersionField()) {
      return record.isNull(table.versionFieldIndex())
          ? null
          : new RowOrder(VERSIONED, record.getLong(table.versionFieldIndex()), 0);
    }
    long eventTime = record.getTimeMillis();
    if (!record.isNull(TableSchema.SOURCE_INDEX) && !record.isNull(TableSchema.SEQUENCE_INDEX)) {
      return new RowOrder(
          record.getLong(TableSchema.SOURCE_INDEX),
          record.getLong(TableSchema.SEQUENCE_INDEX),
          2 * eventTime + 1);
    }
    if (isBackfill) {
      return new RowOrder(DIRECT, 0, 2 * eventTime);
    }
    long logAppendTime = record.getLogAppendTimeMillis();
    return logAppendTime - eventTime > TableSchema.MAX_WRITE_DELAY_MILLIS
        ? null
        : new RowOrder(DIRECT, 0, 2 * logAppendTime + 1);
  }

  /** Returns whether this replaces {@code earlier}, which has its source and a lower offset. */
  public boolean supersedes(RowOrder earlier) {
    return source == DIRECT ? rank >= earlier.rank : sequence > earlier.sequence;
  }

  /** Returns whether this is the row rather than {@code other}, the winner of another source. */
  public boolean outranks(RowOrder other) {
    return rank == other.rank ? source > other.source : rank > other.rank;
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(source);
    output.writeSignedVarLong(sequence);
    output.writeVarLong(rank);
  }

  public static RowOrder readFrom(ByteReader input) {
    return new RowOrder(input.readVarLong(), input.readSignedVarLong(), input.readVarLong());
  }
}

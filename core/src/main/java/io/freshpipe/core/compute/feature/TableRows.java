package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.record.RowOrder;
import io.freshpipe.protocol.record.StoredFields;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.List;

/**
 * The only section of a table's row: the winning record of each source; see {@link RowOrder}. The
 * encoding is the length and bytes of each entry, and an update's value is one entry:
 *
 * <pre>
 * RowOrder
 * byte    1 for a row, 0 for a deletion
 * value*  the table's fields with their tags, without trailing nulls
 * </pre>
 *
 * <p>Nothing here depends on the table's fields, so adding one needs no replay.
 */
final class TableRows extends RowSection {
  private static final int ENTRY_HEAP_BYTES = 96;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Entry(RowOrder order, byte[] encoding, int contentStart) {}

  private final Input input;
  private final List<Entry> entries = new ArrayList<>(1);
  private final ByteReader reader = new ByteReader(Updates.NO_BYTES);

  TableRows(Input input) {
    this.input = input;
  }

  /** Sets {@code result} to the entry of {@code record}, or to null if that has no effect. */
  static void encodeEntry(
      StoredFields record, boolean isBackfill, TableSchema table, Value result) {
    RowOrder order = RowOrder.findOrder(record, isBackfill, table);
    if (order == null) {
      result.setNull();
      return;
    }
    ByteWriter output = new ByteWriter();
    order.writeTo(output);
    boolean exists =
        record.isNull(TableSchema.DELETED_INDEX) || !record.getBoolean(TableSchema.DELETED_INDEX);
    output.writeBoolean(exists);
    int end = output.getSize();
    for (int i = TableSchema.INTERNAL_FIELDS.size(); exists && i < record.getFieldCount(); i++) {
      int tag = record.getTag(i);
      output.writeByte(tag);
      switch (tag) {
        case ValueTag.LONG -> output.writeSignedVarLong(record.getLong(i));
        case ValueTag.DOUBLE -> output.writeDouble(record.getDouble(i));
        case ValueTag.STRING ->
            output.writeBytes(
                record.getStringArray(i), record.getStringStart(i), record.getStringLength(i));
        default -> {}
      }
      end = tag == ValueTag.NULL ? end : output.getSize();
    }
    result.setString(output.getArray(), 0, end);
  }

  /**
   * Turns the value of {@link #writeFeature} into an answer: {@code fieldCount} fields, and whether
   * the row exists.
   */
  static void writeAnswer(ByteWriter feature, int fieldCount, ByteWriter output) {
    ByteReader content = new ByteReader(feature.getArray(), 0, feature.getSize());
    boolean exists = content.readByte() == ValueTag.STRING;
    if (exists) {
      content.beginDelimited();
      exists = content.readBoolean();
    }
    Value value = new Value();
    for (int i = 0; i < fieldCount; i++) {
      if (exists && content.hasRemaining()) {
        int start = content.getPosition();
        value.readTagged(content);
        output.writeRaw(content.getArray(), start, content.getPosition() - start);
      } else {
        output.writeByte(ValueTag.NULL);
      }
    }
    output.writeByte(exists ? ValueTag.TRUE : ValueTag.FALSE);
  }

  /** Writes the group's feature: the newest entry without its order as a string, or null. */
  void writeFeature(ByteWriter output) {
    Entry newest = null;
    for (Entry entry : entries) {
      newest = newest == null || entry.order().outranks(newest.order()) ? entry : newest;
    }
    if (newest == null) {
      output.writeByte(ValueTag.NULL);
      return;
    }
    output.writeByte(ValueTag.STRING);
    output.writeBytes(
        newest.encoding(), newest.contentStart(), newest.encoding().length - newest.contentStart());
  }

  @Override
  void reset(long evictionTime) {
    entries.clear();
  }

  @Override
  void setEvictionTime(long evictionTime) {}

  @Override
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    for (int i = start; i < end; i++) {
      if (updates.presence[input.index()][i] != 0) {
        addEntry(updates.copyString(input, i, null));
      }
    }
  }

  @Override
  long removeExpired(SectionScratch scratch) {
    long byteCount = 0;
    for (Entry entry : entries) {
      byteCount += entry.encoding().length;
    }
    return byteCount;
  }

  @Override
  void writeTo(ByteWriter output, SectionScratch scratch) {
    entries.forEach(entry -> output.writeBytes(entry.encoding()));
  }

  @Override
  void readFrom(ByteReader source) {
    while (source.hasRemaining()) {
      addEntry(source.readBytes());
    }
  }

  @Override
  long estimateHeapBytes() {
    long byteCount = 0;
    for (Entry entry : entries) {
      byteCount += ENTRY_HEAP_BYTES + entry.encoding().length;
    }
    return byteCount;
  }

  private void addEntry(byte[] encoding) {
    reader.reset(encoding, 0, encoding.length);
    Entry entry = new Entry(RowOrder.readFrom(reader), encoding, reader.getPosition());
    for (int i = 0; i < entries.size(); i++) {
      RowOrder stored = entries.get(i).order();
      if (stored.source() == entry.order().source()) {
        if (entry.order().supersedes(stored)) {
          entries.set(i, entry);
        }
        return;
      }
    }
    entries.add(entry);
  }
}

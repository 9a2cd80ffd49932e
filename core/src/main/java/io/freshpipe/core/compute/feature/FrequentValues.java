package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ValueTag;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The state of {@code top_k}: a Misra-Gries summary of each bucket. A count is exact while its
 * bucket has at most {@link #MAX_VALUE_COUNT} values, and otherwise low by at most 1/257 of the
 * bucket's events.
 */
final class FrequentValues extends ValueCounts {
  private static final int KEPT_VALUE_COUNT = ViewDefinition.MAX_TOP_VALUES;
  private static final int MAX_VALUE_COUNT = 2 * KEPT_VALUE_COUNT;

  FrequentValues(Input input, Window window) {
    super(input, window);
  }

  /** Writes the list of the {@code limit} most frequent values, and overwrites {@code value}. */
  void writeList(int limit, long time, Value value, ByteWriter output) {
    CountTable total = computeTotal(time);
    List<Integer> indexes = total.getTopValues(input.type()).selectIndexes(limit);
    output.writeByte(ValueTag.LIST);
    output.writeVarLong(indexes.size());
    for (int index : indexes) {
      if (input.type() == FieldType.STRING) {
        value.setString(total.strings[index], 0, total.strings[index].length);
      } else {
        value.setLong(total.keys[index]);
      }
      ValueCodec.writeTagged(input.type(), value, output);
    }
  }

  @Override
  int openValue(CountTable counts, Updates updates, int index) {
    return openValue(
        counts,
        updates.values[input.valueIndex()][index],
        updates.stringArrays[input.valueIndex()]);
  }

  /** {@code value} is an element of {@link Updates#values}, and a string is in {@code array}. */
  private int openValue(CountTable counts, long value, byte[] array) {
    long key = Fingerprints.computeFingerprint(input.type(), value, array);
    return input.type() == FieldType.STRING
        ? counts.openValue(
            key, array, Updates.extractStringStart(value), Updates.extractStringLength(value))
        : counts.openValue(key);
  }

  @Override
  int getMaxValueCount() {
    return MAX_VALUE_COUNT;
  }

  @Override
  void writeEntries(CountTable counts, ByteWriter output) {
    for (int i = 0; i < counts.size; i++) {
      output.writeVarLong(counts.counts[i]);
      if (input.type() == FieldType.STRING) {
        output.writeBytes(counts.strings[i]);
      } else {
        ValueCodec.writeBits(input.type(), counts.keys[i], output);
      }
    }
  }

  @Override
  void readEntries(ByteReader source, CountTable counts, int sign) {
    while (source.hasRemaining()) {
      long count = source.readVarLong();
      counts.addCount(openValue(counts, readValue(source), source.getArray()), sign * count);
    }
  }

  @Override
  void skipEntries(ByteReader source, int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      source.readVarLong();
      readValue(source);
    }
  }

  private long readValue(ByteReader source) {
    if (input.type() != FieldType.STRING) {
      return ValueCodec.readBits(input.type(), source);
    }
    int length = source.readVarInt();
    return Updates.packString(source.skipBytes(length), length);
  }

  /** Lowering the kept counts lets a value that becomes frequent later displace them. */
  @Override
  void removeRareValues(CountTable counts) {
    List<Integer> indexes =
        new TopValues(counts, input.type())
            .selectFirst(IntStream.range(0, counts.size), KEPT_VALUE_COUNT + 1);
    long decrement = counts.counts[indexes.getLast()];
    CountTable kept = new CountTable();
    for (int index : indexes.subList(0, KEPT_VALUE_COUNT)) {
      kept.appendValue(
          counts.keys[index], counts.strings[index], Math.max(1, counts.counts[index] - decrement));
    }
    counts.clear();
    counts.addTable(kept, 1);
  }
}

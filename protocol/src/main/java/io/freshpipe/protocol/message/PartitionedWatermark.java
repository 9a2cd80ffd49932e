package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A declared source's watermark: one value, and lower ones for the partitions that lag behind it.
 *
 * @param lowerValues by partition; a value that is not below {@code commonValue} is dropped
 */
public record PartitionedWatermark<T extends Comparable<T>>(
    T commonValue, Map<Integer, T> lowerValues) {
  /** The limit on the partitions that one report lists. */
  public static final int MAX_LISTED_PARTITIONS = 256;

  public PartitionedWatermark {
    Map<Integer, T> copy = new TreeMap<>(lowerValues);
    copy.values().removeIf(value -> value.compareTo(commonValue) >= 0);
    lowerValues = Collections.unmodifiableMap(copy);
  }

  public static <T extends Comparable<T>> PartitionedWatermark<T> of(T commonValue) {
    return new PartitionedWatermark<>(commonValue, Map.of());
  }

  public T getValue(int partition) {
    return lowerValues.getOrDefault(partition, commonValue);
  }

  public T getMinimum() {
    return lowerValues.isEmpty() ? commonValue : Collections.min(lowerValues.values());
  }

  /** Returns the greater value of each partition. It lists no more partitions than one operand. */
  public PartitionedWatermark<T> mergeWith(PartitionedWatermark<T> other) {
    if (other.commonValue.compareTo(commonValue) > 0) {
      return other.mergeWith(this);
    }
    Map<Integer, T> merged = new TreeMap<>(lowerValues);
    merged.replaceAll(
        (partition, value) -> Collections.max(List.of(value, other.getValue(partition))));
    return new PartitionedWatermark<>(commonValue, merged);
  }

  /** Applies {@code mapper}, which must preserve the order, to every value. */
  public <R extends Comparable<R>> PartitionedWatermark<R> mapValues(Function<T, R> mapper) {
    Map<Integer, R> mapped = new TreeMap<>();
    lowerValues.forEach((partition, value) -> mapped.put(partition, mapper.apply(value)));
    return new PartitionedWatermark<>(mapper.apply(commonValue), mapped);
  }

  public void writeTo(ByteWriter writer, Consumer<T> valueWriter) {
    valueWriter.accept(commonValue);
    writeValues(writer, lowerValues, valueWriter);
  }

  public static <T extends Comparable<T>> PartitionedWatermark<T> readFrom(
      ByteReader reader, Supplier<T> valueReader) {
    return new PartitionedWatermark<>(valueReader.get(), readValues(reader, valueReader));
  }

  static <V> void writeValues(ByteWriter writer, Map<Integer, V> values, Consumer<V> valueWriter) {
    writer.writeVarLong(values.size());
    values.forEach(
        (partition, value) -> {
          writer.writeVarLong(partition);
          valueWriter.accept(value);
        });
  }

  static <V> Map<Integer, V> readValues(ByteReader reader, Supplier<V> valueReader) {
    Map<Integer, V> values = new TreeMap<>();
    int count = reader.readVarInt();
    checkListedCount(count);
    for (int index = 0; index < count; index++) {
      values.put(reader.readVarInt(), valueReader.get());
    }
    return values;
  }

  static void checkListedCount(int count) {
    if (count > MAX_LISTED_PARTITIONS) {
      throw new MalformedDataException(
          "a watermark lists " + count + " partitions; the limit is " + MAX_LISTED_PARTITIONS);
    }
  }
}

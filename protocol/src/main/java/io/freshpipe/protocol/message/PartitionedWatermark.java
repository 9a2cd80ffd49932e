package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A declared source's watermark: one value, and lower ones for the partitions that lag behind it.
 *
 * @param lowerValues by partition; a value that is not below {@code commonValue} is dropped
 * @param partitionCount the count under which the partitions are numbered; 0 if it is unknown, or
 *     if none is listed
 */
public record PartitionedWatermark<T extends Comparable<T>>(
    T commonValue, Map<Integer, T> lowerValues, int partitionCount) {
  /** The limit on the partitions that one report lists. */
  public static final int MAX_LISTED_PARTITIONS = 256;

  public PartitionedWatermark {
    Map<Integer, T> copy = new TreeMap<>();
    for (Map.Entry<Integer, T> entry : lowerValues.entrySet()) {
      copy.merge(
          reducePartition(entry.getKey(), partitionCount),
          entry.getValue(),
          BinaryOperator.minBy(Comparator.naturalOrder()));
    }
    copy.values().removeIf(value -> value.compareTo(commonValue) >= 0);
    lowerValues = Collections.unmodifiableMap(copy);
    partitionCount = copy.isEmpty() ? 0 : partitionCount;
  }

  public PartitionedWatermark(T commonValue, Map<Integer, T> lowerValues) {
    this(commonValue, lowerValues, 0);
  }

  public static <T extends Comparable<T>> PartitionedWatermark<T> of(T commonValue) {
    return new PartitionedWatermark<>(commonValue, Map.of());
  }

  /** A partition of a later split has the value of the one that it was split from. */
  public T getValue(int partition) {
    return lowerValues.getOrDefault(reducePartition(partition, partitionCount), commonValue);
  }

  /** Numbers the partitions under {@code newCount}. No key's value rises. */
  public PartitionedWatermark<T> withPartitionCount(int newCount) {
    if (partitionCount == 0 || newCount == 0 || newCount == partitionCount) {
      return new PartitionedWatermark<>(
          commonValue, lowerValues, Math.max(newCount, partitionCount));
    }
    int commonCount =
        BigInteger.valueOf(partitionCount).gcd(BigInteger.valueOf(newCount)).intValue();
    Map<Integer, T> values = new TreeMap<>();
    new PartitionedWatermark<>(commonValue, lowerValues, commonCount)
        .lowerValues.forEach(
            (first, value) -> {
              for (int partition = first;
                  partition < newCount && values.size() <= MAX_LISTED_PARTITIONS;
                  partition += commonCount) {
                values.put(partition, value);
              }
            });
    return values.size() > MAX_LISTED_PARTITIONS
        ? of(getMinimum())
        : new PartitionedWatermark<>(commonValue, values, newCount);
  }

  public T getMinimum() {
    return lowerValues.isEmpty() ? commonValue : Collections.min(lowerValues.values());
  }

  /** Returns the greater value of each partition. It lists no more partitions than one operand. */
  public PartitionedWatermark<T> mergeWith(PartitionedWatermark<T> other) {
    if (other.commonValue.compareTo(commonValue) > 0) {
      return other.mergeWith(this);
    }
    if (partitionCount != 0
        && other.partitionCount != 0
        && other.partitionCount != partitionCount) {
      return mergeWith(other.withPartitionCount(partitionCount));
    }
    Map<Integer, T> merged = new TreeMap<>(lowerValues);
    merged.replaceAll(
        (partition, value) -> Collections.max(List.of(value, other.getValue(partition))));
    return new PartitionedWatermark<>(commonValue, merged, partitionCount);
  }

  /** Applies {@code mapper}, which must preserve the order, to every value. */
  public <R extends Comparable<R>> PartitionedWatermark<R> mapValues(Function<T, R> mapper) {
    Map<Integer, R> mapped = new TreeMap<>();
    lowerValues.forEach((partition, value) -> mapped.put(partition, mapper.apply(value)));
    return new PartitionedWatermark<>(mapper.apply(commonValue), mapped, partitionCount);
  }

  public void writeTo(ByteWriter writer, Consumer<T> valueWriter) {
    valueWriter.accept(commonValue);
    writeValues(writer, lowerValues, valueWriter);
    if (!lowerValues.isEmpty()) {
      writer.writeVarLong(partitionCount);
    }
  }

  public static <T extends Comparable<T>> PartitionedWatermark<T> readFrom(
      ByteReader reader, Supplier<T> valueReader) {
    T commonValue = valueReader.get();
    Map<Integer, T> values = readValues(reader, valueReader);
    return new PartitionedWatermark<>(
        commonValue, values, values.isEmpty() ? 0 : reader.readVarInt());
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

  private static int reducePartition(int partition, int partitionCount) {
    return partitionCount == 0 ? partition : partition % partitionCount;
  }
}

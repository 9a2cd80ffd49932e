package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.RecordBlock;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decoded updates of one stream, by column, and the codec of an update. Batches and rows share the
 * encoding:
 *
 * <pre>
 * varint  the stream's position in the view
 * int64   rank: 2 * event time, plus 1 for a live event; with bit 62 inverted if an extension follows
 * byte*   the {@link UpdateExtension}, if any
 * byte*   one presence bit for each input
 * value*  each value that a present input needs, in operand order
 * </pre>
 *
 * <p>Of two updates with equal ranks, the one that is applied later has the higher offset.
 */
final class Updates {
  static final byte[] NO_BYTES = new byte[0];
  private static final long EXTENSION_BIT = 1L << 62;

  /** Up to this {@link #maxStringBytes}, it is a close enough bound for each update. */
  private static final int MAX_UNCOUNTED_STRING_BYTES = 256;

  final StreamPlan stream;
  final long[] ranks;
  final @Nullable UpdateExtension[] extensions;

  /** For each input, 1 for the updates in which it is present, and otherwise 0. */
  final byte[][] presence;

  /** For each operand: a long, a boolean as 0 or 1, a double's bits, or a {@link #packString}. */
  final long[][] values;

  /** For each operand, the array that holds its strings. */
  final byte[][] stringArrays;

  // What is known about all updates, which spares passes over each run. Only blocks set these.
  final boolean[] isAlwaysPresent;

  /** For each operand, see {@link RecordBlock.Column#entryIndexes}. */
  final byte[] @Nullable [] entryIndexes;

  long minEventTime = Long.MIN_VALUE;
  long maxEventTime = Long.MAX_VALUE;
  long maxStringBytes = Long.MAX_VALUE;

  // False only if every element of extensions is null, which spares a fold several passes over it.
  private boolean mayHaveExtensions;

  Updates(StreamPlan stream, int capacity) {
    this.stream = stream;
    ranks = new long[capacity];
    extensions = new UpdateExtension[capacity];
    presence = new byte[stream.inputs.length][];
    Arrays.setAll(presence, _ -> new byte[capacity]);
    values = new long[stream.operands.length][];
    Arrays.setAll(values, _ -> new long[capacity]);
    stringArrays = new byte[stream.operands.length][];
    Arrays.fill(stringArrays, NO_BYTES);
    isAlwaysPresent = new boolean[stream.inputs.length];
    entryIndexes = new byte[stream.operands.length][];
  }

  static long computeRank(long eventTime, boolean backfill) {
    return 2 * eventTime + (backfill ? 0 : 1);
  }

  static long extractEventTime(long rank) {
    return rank >> 1;
  }

  static boolean isBackfill(long rank) {
    return (rank & 1) == 0;
  }

  /** Returns the rank of the order time of a live update. */
  long computeOrderRank(int index) {
    UpdateExtension extension = extensions[index];
    return computeRank(
        extractEventTime(ranks[index]) - (extension == null ? 0 : extension.skewMillis), false);
  }

  /** See {@link UpdateExtension#followsEqualTimes}. */
  boolean followsEqualTimes(int index) {
    UpdateExtension extension = extensions[index];
    return extension != null && extension.followsEqualTimes;
  }

  static long packString(int start, int length) {
    return (long) start << Integer.SIZE | length;
  }

  static int extractStringStart(long value) {
    return (int) (value >>> Integer.SIZE);
  }

  static int extractStringLength(long value) {
    return (int) value;
  }

  /** Returns whether update {@code index} has any input, and so can affect a feature. */
  boolean hasAnyInput(int index) {

    for (byte[] flags : presence) {
      if (flags[index] != 0) {
        return true;
      }
    }
    UpdateExtension extension = extensions[index];
    return extension != null
        && !(extension.failedInputs.isEmpty()
            && extension.nullInputs.isEmpty()
            && extension.droppedValueMaxAge == 0);
  }

  /** Returns whether {@code input} is present in update {@code index}, or is a kept null. */
  boolean hasValueOrNull(Input input, int index) {

    UpdateExtension extension = extensions[index];
    return presence[input.index()][index] != 0
        || (extension != null && extension.nullInputs.get(input.index()));
  }

  /** Returns the first update from {@code start} on that is outside a bucket, or {@code end}. */
  int findBucketEnd(int start, int end, long bucketStartTime, long resolutionMillis) {
    if (minEventTime >= bucketStartTime && maxEventTime < bucketStartTime + resolutionMillis) {
      return end;
    }
    int index = start;
    while (index < end
        && Long.compareUnsigned(extractEventTime(ranks[index]) - bucketStartTime, resolutionMillis)
            < 0) {
      index++;
    }
    return index;
  }

  int countPresent(Input input, int start, int end) {
    if (isAlwaysPresent[input.index()]) {
      return end - start;
    }
    byte[] flags = presence[input.index()];
    int count = 0;
    for (int i = start; i < end; i++) {
      count += flags[i];
    }
    return count;
  }

  long computeFingerprint(Input input, int index) {
    return Fingerprints.computeFingerprint(
        input.type(), values[input.valueIndex()][index], stringArrays[input.valueIndex()]);
  }

  /**
   * Returns whether an update belongs to the {@link RecentValues} of {@code input}.
   *
   * @param mayHaveExtension false if the update is known to have no extension
   */
  boolean isOrderedByRank(Input input, int index, boolean mayHaveExtension) {
    UpdateExtension extension = mayHaveExtension ? extensions[index] : null;
    return extension == null
        ? presence[input.index()][index] != 0
        : !extension.isOrderTimeCapped && hasValueOrNull(input, index);
  }

  /** Returns an upper bound on the event times from {@code start} to {@code end - 1}. */
  long computeMaxEventTime(int start, int end) {
    if (maxEventTime != Long.MAX_VALUE) {
      return maxEventTime;
    }
    long maxRank = ranks[start];
    for (int i = start + 1; i < end; i++) {
      maxRank = Math.max(maxRank, ranks[i]);
    }
    return extractEventTime(maxRank);
  }

  void clearExtensions() {
    if (mayHaveExtensions) {
      Arrays.fill(extensions, null);
      mayHaveExtensions = false;
    }
  }

  boolean hasExtension(int start, int end) {
    for (int i = start; mayHaveExtensions && i < end; i++) {
      if (extensions[i] != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the extension of update {@code index}, and adds one if it has none. */
  UpdateExtension openExtension(int index) {
    UpdateExtension extension =
        Objects.requireNonNullElseGet(extensions[index], UpdateExtension::new);
    extensions[index] = extension;
    mayHaveExtensions = true;
    return extension;
  }

  /** Loads the value of {@code input} in update {@code index}, or null if it is not present. */
  void loadValue(Input input, int index, Value result) {
    long value = values[input.valueIndex()][index];
    if (presence[input.index()][index] == 0) {
      result.setNull();
    } else if (input.type() == FieldType.STRING) {
      result.setString(
          stringArrays[input.valueIndex()], extractStringStart(value), extractStringLength(value));
    } else {
      result.setLong(value);
    }
  }

  void writeUpdate(int index, ByteWriter output) {
    output.writeVarLong(stream.index);
    UpdateExtension extension = extensions[index];
    if (extension == null) {
      output.writeLong(ranks[index]);
    } else {
      output.writeLong(ranks[index] ^ EXTENSION_BIT);
      extension.writeTo(output);
    }
    int mask = 0;
    for (int i = 0; i < presence.length; i++) {
      mask |= presence[i][index] << (i % Byte.SIZE);
      if (i % Byte.SIZE == Byte.SIZE - 1 || i == presence.length - 1) {
        output.writeByte(mask);
        mask = 0;
      }
    }
    for (int operand : stream.storedOperands) {
      if (isValueStored(operand, index)) {
        FieldType type = stream.operands[operand].type();
        long value = values[operand][index];
        if (type == FieldType.STRING) {
          output.writeBytes(
              stringArrays[operand], extractStringStart(value), extractStringLength(value));
        } else {
          ValueCodec.writeBits(type, value, output);
        }
      }
    }
  }

  /** Decodes an update after its stream position. Strings refer to the array of {@code input}. */
  void readUpdate(int index, ByteReader input) {
    long encodedRank = input.readLong();
    // Bit 62 of a rank equals its sign bit.
    boolean isExtended = (encodedRank ^ (encodedRank << 1)) < 0;
    ranks[index] = isExtended ? encodedRank ^ EXTENSION_BIT : encodedRank;
    mayHaveExtensions |= isExtended;
    if (mayHaveExtensions) {
      extensions[index] = isExtended ? UpdateExtension.readFrom(input) : null;
    }
    byte[] array = input.getArray();
    int maskStart = input.skipBytes(Math.ceilDiv(presence.length, Byte.SIZE));
    long mask = 0;
    for (int i = 0; i < presence.length; i++) {
      int bit = (array[maskStart + (i >>> 3)] >>> (i & (Byte.SIZE - 1))) & 1;
      presence[i][index] = (byte) bit;
      mask |= (long) bit << i;
    }
    for (int operand : stream.storedOperands) {
      if (presence.length <= Long.SIZE
          ? (stream.consumerMasks[operand] & mask) != 0
          : isValueStored(operand, index)) {
        FieldType type = stream.operands[operand].type();
        if (type == FieldType.STRING) {
          int length = input.readVarInt();
          stringArrays[operand] = array;
          values[operand][index] = packString(input.skipBytes(length), length);
        } else {
          values[operand][index] = ValueCodec.readBits(type, input);
        }
      }
    }
  }

  /**
   * Returns an upper bound on the size of the strings in the updates from {@code start} to {@code
   * end - 1}.
   */
  long countStringBytes(int start, int end) {
    if (maxStringBytes <= MAX_UNCOUNTED_STRING_BYTES) {
      return maxStringBytes * (end - start);
    }
    long byteCount = 0;
    for (int operand : stream.storedOperands) {
      if (stream.operands[operand].type() == FieldType.STRING) {
        for (int i = start; i < end; i++) {
          // An absent value has the length of an earlier one, or of a null's arbitrary bits.
          byteCount += Math.max(0, extractStringLength(values[operand][i]));
        }
      }
    }
    return byteCount;
  }

  /** Returns a copy of a string, in {@code reusable} if that has the right length. */
  byte[] copyString(Input input, int index, byte @Nullable [] reusable) {
    return copyString(
        stringArrays[input.valueIndex()], values[input.valueIndex()][index], reusable);
  }

  static byte[] copyString(byte[] array, long value, byte @Nullable [] reusable) {
    int length = extractStringLength(value);
    byte[] copy = reusable != null && reusable.length == length ? reusable : new byte[length];
    System.arraycopy(array, extractStringStart(value), copy, 0, length);
    return copy;
  }

  private boolean isValueStored(int operand, int index) {
    for (int inputIndex : stream.consumerInputs[operand]) {
      if (presence[inputIndex][index] != 0) {
        return true;
      }
    }
    return false;
  }
}

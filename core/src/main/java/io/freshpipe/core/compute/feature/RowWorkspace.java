package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The scratch space in which one thread decodes, updates, encodes and evaluates rows. */
public final class RowWorkspace {
  private final AnswerWriter answerWriter;

  final SectionScratch scratch = new SectionScratch();

  private final ViewProgram program;
  // For each stream, decoded updates that are yet to be folded.
  private final Updates[] decoded;
  private final int[] decodedCounts;
  private final ByteWriter encoding = new ByteWriter();
  private final ByteWriter sectionEncoding = new ByteWriter();
  private byte[] buffer = new byte[256];
  private byte[] updateBuffer = new byte[0];
  private final ByteReader reader = new ByteReader(buffer);
  private RowState row;
  private @Nullable RowState answerRow;
  private boolean hasHeldLargeRow;

  RowWorkspace(ViewProgram program) {
    this.program = program;
    answerWriter = new AnswerWriter(program);
    decoded = new Updates[program.streams.length];
    Arrays.setAll(decoded, i -> new Updates(program.streams[i], BucketTargets.CAPACITY));
    decodedCounts = new int[decoded.length];
    row = new RowState(program, program.sections);
  }

  /** Returns an array of at least {@code length} bytes, which is valid until the next call. */
  public byte[] getBuffer(int length) {
    if (buffer.length < length) {
      buffer = new byte[2 * length];
    }
    return buffer;
  }

  /** Like {@link #getBuffer}, with another array, for updates that a decoded row is to take. */
  public byte[] getUpdateBuffer(int length) {
    if (updateBuffer.length < length) {
      updateBuffer = new byte[2 * length];
    }
    return updateBuffer;
  }

  /**
   * Decodes a row's state and folds the updates that follow it. The result is valid until the next
   * call, and while {@code array} does not change.
   *
   * @param maxRowBytes see {@link RowState#isOversized}
   */
  public RowState decodeRow(
      byte[] array,
      int start,
      int stateLength,
      int dataLength,
      long evictionTime,
      long maxRowBytes) {
    hasHeldLargeRow |= row.wasEverLarge() || array.length > RowState.LARGE_ROW_BYTES;
    if (row.getPeakBytes() > RowState.LARGE_ROW_BYTES) {
      // Sections keep their memory, and each could keep that of another large row.
      row = new RowState(program, program.sections);
    }
    row.load(array, start, stateLength, evictionTime, maxRowBytes);
    addUpdates(row, array, start + stateLength, dataLength - stateLength);
    return row;
  }

  /**
   * Like {@link #decodeRow}, for a row that is only given to {@link #writeAnswer}, with {@code
   * evaluatedAt}. Returns null for a large or oversized row, which needs {@link #decodeRow}.
   */
  public @Nullable RowState tryDecodeForAnswer(
      byte[] array,
      int start,
      int stateLength,
      int dataLength,
      long evaluatedAt,
      long maxRowBytes) {
    if (array.length > RowState.LARGE_ROW_BYTES) {
      return null;
    }
    RowState target = answerRow == null ? new RowState(program, program.answerSections) : answerRow;
    target.load(array, start, stateLength, evaluatedAt, maxRowBytes);
    addUpdates(target, array, start + stateLength, dataLength - stateLength);
    target.decodeAllSections();
    answerRow = target.wasEverLarge() || target.isOversized(evaluatedAt) ? null : target;
    return answerRow;
  }

  /** Makes {@code decoded} independent of this workspace, so that the caller can keep it. */
  @SuppressWarnings("ReferenceEquality")
  public void detachRow(RowState decoded) {
    decoded.decodeAllSections();
    decoded.releaseSpareMemory();
    row = decoded == row ? new RowState(program, program.sections) : row;
  }

  /** Removes a row's expired entries, and returns the cost of decoding the rest, in bytes. */
  public long removeExpired(RowState target) {
    return target.removeExpired(scratch);
  }

  /** Writes one {@link ValueTag} value for each feature, which is null for an unused one. */
  public void writeAnswer(
      RowState source, long evaluatedAt, IntPredicate isFeatureUsed, ByteWriter output) {

    answerWriter.writeAnswer(source, evaluatedAt, isFeatureUsed, output);
  }

  /**
   * Returns, for each value of a {@code first}, {@code last} or {@code last_n}, a lower bound on
   * both the event time and the log append time of its record. Other features have none.
   */
  public long[] listMinRecordTimes(RowState source, long evaluatedAt, int featureIndex) {
    return answerWriter
        .listRanks(source, evaluatedAt, featureIndex)
        .map(
            rank ->
                Updates.extractEventTime(rank)
                    - (Updates.isBackfill(rank)
                        ? RecordTimes.MAX_STORED_LEAD_MILLIS
                        : RecordTimes.MAX_ORDER_LEAD_MILLIS))
        .toArray();
  }

  /** Returns the order time of a {@code last}'s value, or {@link ExpiredValueCheck#NO_VALUE}. */
  public long findValueTime(RowState source, long evaluatedAt, int featureIndex) {
    return source.isOversized(evaluatedAt)
        ? ExpiredValueCheck.NO_VALUE
        : answerWriter
            .listRanks(source, evaluatedAt, featureIndex)
            .map(Updates::extractEventTime)
            .findFirst()
            .orElse(ExpiredValueCheck.NO_VALUE);
  }

  /** Returns the {@link Fingerprints} of a {@code count_distinct}, or none if it is an estimate. */
  public long[] listFingerprints(RowState source, long evaluatedAt, int featureIndex) {
    FeaturePlan.Distinct plan = (FeaturePlan.Distinct) program.features.get(featureIndex);
    return ((DistinctCounter) source.openSection(plan.sectionIndex()))
        .listFingerprints(plan.window().computeFirstBucket(evaluatedAt), scratch.entries);
  }

  /** Returns the heap that large rows and their encodings have taken, or 0 if none was large. */
  public long estimateLargeRowBytes() {
    long byteCount =
        row.getPeakBytes() + encoding.getArray().length + sectionEncoding.getArray().length;
    return byteCount > RowState.LARGE_ROW_BYTES ? byteCount : 0;
  }

  /** Returns the heap of the last decoded row and of the encodings, whatever their size. */
  public long estimateHeapBytes() {
    return row.estimateHeapBytes() + encoding.getArray().length + sectionEncoding.getArray().length;
  }

  /** Returns false if keeping the workspace would keep the memory of a large row. */
  boolean isReusable() {
    return !hasHeldLargeRow
        && !row.wasEverLarge()
        && encoding.getArray().length <= RowState.LARGE_ROW_BYTES;
  }

  /** Folds encoded updates. Streams share no section, so only the order within each matters. */
  public void addUpdates(RowState target, byte[] array, int start, int length) {
    if (length == 0) {
      return;
    }
    for (reader.reset(array, start, length); reader.hasRemaining(); ) {
      int streamIndex = reader.readVarInt();
      if (streamIndex >= decoded.length) {
        throw new MalformedDataException(
            "update has stream index "
                + streamIndex
                + ", but the stream count is "
                + decoded.length);
      }
      decoded[streamIndex].readUpdate(decodedCounts[streamIndex], reader);
      if (++decodedCounts[streamIndex] == BucketTargets.CAPACITY) {
        foldDecoded(target, streamIndex);
      }
    }
    for (int streamIndex = 0; streamIndex < decoded.length; streamIndex++) {
      foldDecoded(target, streamIndex);
    }
  }

  private void foldDecoded(RowState target, int streamIndex) {
    if (decodedCounts[streamIndex] > 0) {
      target.addUpdates(decoded[streamIndex], 0, decodedCounts[streamIndex], scratch);
      decodedCounts[streamIndex] = 0;
    }
  }

  /** Returns the encoding of {@code source}, which is valid until the next call. */
  public ByteWriter encodeRow(RowState source) {
    encoding.truncate(0);
    source.writeTo(encoding, sectionEncoding, scratch);
    return encoding;
  }
}

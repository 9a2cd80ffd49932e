package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Arrays;

/** The scratch space in which one thread decodes, updates, encodes and evaluates rows. */
final class RowWorkspace {
  final AnswerWriter answerWriter;

  /** The key hashes of the runs whose rows are prefetched together. */
  final int[] keyHashes = new int[32];

  final SectionScratch scratch = new SectionScratch();

  private final ViewProgram program;
  // For each stream, decoded updates that are yet to be folded.
  private final Updates[] decoded;
  private final int[] decodedCounts;
  private final ByteWriter encoding = new ByteWriter();
  private final ByteWriter sectionEncoding = new ByteWriter();
  private byte[] buffer = new byte[256];
  private final ByteReader reader = new ByteReader(buffer);
  private RowState row;

  RowWorkspace(ViewProgram program) {
    this.program = program;
    answerWriter = new AnswerWriter(program);
    decoded = new Updates[program.streams.length];
    Arrays.setAll(decoded, i -> new Updates(program.streams[i], BucketTargets.CAPACITY));
    decodedCounts = new int[decoded.length];
    row = new RowState(program);
  }

  /** Decodes a row and folds its pending updates. The result is valid until the next call. */
  RowState decodeRow(RowTable table, int location, long evictionTime) {
    if (location == RowIndex.NO_LOCATION) {
      row.load(buffer, 0, evictionTime);
      return row;
    }
    int stateLength = table.getStateLength(location);
    int dataLength = table.getDataLength(location);
    if (buffer.length < dataLength) {
      buffer = new byte[2 * dataLength];
    }
    table.copyData(location, buffer);
    row.load(buffer, stateLength, evictionTime);
    addUpdates(row, buffer, stateLength, dataLength - stateLength);
    return row;
  }

  /** Gives up the result of the last {@link #decodeRow}, so that the caller can keep it. */
  void detachRow() {
    row.decodeAllSections();
    row = new RowState(program);
  }

  /** Folds encoded updates. Streams share no section, so only the order within each matters. */
  void addUpdates(RowState target, byte[] array, int start, int length) {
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
  ByteWriter encodeRow(RowState source) {
    encoding.truncate(0);
    source.writeTo(encoding, sectionEncoding, scratch);
    return encoding;
  }
}

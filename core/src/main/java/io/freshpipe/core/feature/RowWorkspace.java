package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/** The scratch space in which one thread decodes, updates, encodes and evaluates rows. */
final class RowWorkspace {
  final AnswerWriter answerWriter;

  /** The key hashes of the runs whose rows are prefetched together. */
  final int[] keyHashes = new int[32];

  private final ViewProgram program;
  private final Update update;
  private final ByteWriter encoding = new ByteWriter();
  private byte[] buffer = new byte[256];
  private final ByteReader reader = new ByteReader(buffer);
  private RowState row;

  RowWorkspace(ViewProgram program) {
    this.program = program;
    answerWriter = new AnswerWriter(program);
    update = new Update(program);
    row = new RowState(program);
  }

  /** Decodes a row and folds its pending updates. The result is valid until the next call. */
  RowState decodeRow(RowTable table, int location, long evictionTime) {
    row.reset(evictionTime);
    if (location != RowIndex.NO_LOCATION) {
      int dataLength = table.getDataLength(location);
      if (buffer.length < dataLength) {
        buffer = new byte[2 * dataLength];
      }
      table.copyData(location, buffer);
      reader.reset(buffer, 0, dataLength);
      if (table.getStateLength(location) > 0) {
        row.readFrom(reader);
      }
      row.addUpdates(reader, update);
    }
    return row;
  }

  /** Gives up the result of the last {@link #decodeRow}, so that the caller can keep it. */
  void detachRow() {
    row = new RowState(program);
  }

  void addRun(RowState target, UpdateBatch batch, int run) {
    reader.reset(batch.getArray(), batch.getUpdatesStart(run), batch.getUpdatesLength(run));
    target.addUpdates(reader, update);
  }

  /** Returns the encoding of {@code source}, which is valid until the next call. */
  ByteWriter encodeRow(RowState source) {
    encoding.truncate(0);
    source.writeTo(encoding);
    return encoding;
  }
}

package io.freshpipe.protocol.scan;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One result of a {@link ScanQuery}.
 *
 * @param record an event in the format of {@link RecordCursor}; beside answers, it may lack fields.
 *     For a lookup, it is empty.
 * @param offset the event's; for a lookup, that of the last record that was read
 * @param time the time at which the log accepted the event, or that of the answers
 * @param answers one for each of the query's view versions
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record ScanRow(byte[] record, long offset, long time, List<Answer> answers) {
  /**
   * One view version's answer.
   *
   * @param features as in a read's answer; empty if the event has no group or the row is oversized
   */
  public record Answer(byte[] features, boolean isOversized) {
    public static final Answer NO_GROUP = new Answer(new byte[0], false);
    public static final Answer OVERSIZED = new Answer(new byte[0], true);
  }

  public void writeTo(ByteWriter output) {
    output.writeBytes(record);
    output.writeVarLong(offset);
    output.writeSignedVarLong(time);
    output.writeList(
        answers,
        answer -> {
          output.writeBytes(answer.features());
          output.writeBoolean(answer.isOversized());
        });
  }

  /** Decodes concatenated rows. */
  public static List<ScanRow> decodeRows(byte[] bytes) {
    List<ScanRow> rows = new ArrayList<>();
    for (ByteReader input = new ByteReader(bytes); input.hasRemaining(); ) {
      rows.add(readFrom(input));
    }
    return rows;
  }

  /** Returns the number of concatenated rows, without copying them. */
  public static int countRows(byte[] bytes) {
    int rowCount = 0;
    for (ByteReader input = new ByteReader(bytes); input.hasRemaining(); rowCount++) {
      input.skipBytes(input.readVarInt());
      input.readVarLong();
      input.readVarLong();
      for (int answerCount = input.readVarInt(); answerCount > 0; answerCount--) {
        input.skipBytes(input.readVarInt());
        input.readBoolean();
      }
    }
    return rowCount;
  }

  private static ScanRow readFrom(ByteReader input) {
    return new ScanRow(
        input.readBytes(),
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readList(() -> new Answer(input.readBytes(), input.readBoolean())));
  }
}

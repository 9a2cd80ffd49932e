package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.CodedEnum;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.RecordCursor;

/**
 * The event that a read's decision writes. It supplies the group and the request fields that the
 * read lacks.
 *
 * @param record in the format of {@link RecordCursor}. Unless {@code position} is {@code CURRENT},
 *     it has the read's key
 */
@SuppressWarnings("ArrayRecordComponent") // The record is handed over, not copied or compared.
public record ReadEvent(byte[] record, Position position) {
  private static final Position[] POSITIONS = Position.values();

  /** Where in the log the read is answered. */
  public enum Position implements CodedEnum {
    /** As any other read. */
    CURRENT(0),
    /** Just before the record, if a write that follows the read to its node appends it. */
    BEFORE_NEXT_WRITE(1),
    /** Just before the record's stored copy, which is at or below the read's {@code minOffset}. */
    BEFORE_STORED_COPY(2);

    private final int code;

    Position(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  /** Returns a cursor at the record. */
  public RecordCursor openRecord() {
    return RecordCursor.openRecord(record);
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(record);
    writer.writeCode(position);
  }

  static ReadEvent readFrom(ByteReader reader) {
    ReadEvent event = new ReadEvent(reader.readBytes(), reader.readCode(POSITIONS));
    RecordCursor record = event.openRecord();
    if (event.record.length == 0 || record.getRecordLength() != event.record.length) {
      throw new MalformedDataException("a read's event must be exactly one record");
    }
    // A malformed field must fail here, and not on the event loop.
    record.getFieldCount();
    return event;
  }
}

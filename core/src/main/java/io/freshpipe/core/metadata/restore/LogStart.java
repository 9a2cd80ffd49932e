package io.freshpipe.core.metadata.restore;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The entry with which a partition's log starts a history id. The partition accepts no write until
 * the metadata has recorded it, so a log that lacks the recorded start may have lost writes.
 *
 * @param id a random value
 * @param earlierIds the log's earlier starts that may still be the recorded one, oldest first
 */
public record LogStart(HistoryId historyId, long id, List<Long> earlierIds) {
  /** The state of a log that has no such entry. */
  public static final LogStart NONE = new LogStart(HistoryId.INITIAL, 0, List.of());

  public static LogStart readFrom(ByteReader reader) {
    return new LogStart(
        HistoryId.readFrom(reader), reader.readLong(), reader.readList(reader::readLong));
  }

  public void writeTo(ByteWriter writer) {
    historyId.writeTo(writer);
    writer.writeLong(id);
    writer.writeList(earlierIds, writer::writeLong);
  }

  /** Returns whether a log with this entry has {@code recorded}. */
  public boolean includesStart(RecordedStart recorded) {
    return id == recorded.id() || earlierIds.contains(recorded.id());
  }

  /** Returns the next start of the same log. It omits the starts before {@code recorded}. */
  public LogStart createNext(HistoryId nextHistoryId, long nextId, RecordedStart recorded) {
    List<Long> ids = Stream.concat(earlierIds.stream(), Stream.of(id)).toList();
    return new LogStart(
        nextHistoryId, nextId, ids.subList(Math.max(0, ids.indexOf(recorded.id())), ids.size()));
  }
}

package io.freshpipe.cli.backfill;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** Reads from a writer's metadata what Parquet's INT96 type omits: whether a time is in UTC. */
final class Int96Times {
  /** Spark and Hive write these keys, and convert their times to UTC. */
  private static final List<String> UTC_WRITER_KEYS =
      List.of("org.apache.spark.sql.parquet.row.metadata", "writer.time.zone");

  private static final int CONTINUATION_MARKER = -1;

  private Int96Times() {}

  /** Returns whether {@code metadata} says that the column at {@code path} holds instants. */
  static boolean isUtc(Map<String, String> metadata, List<String> path) {
    String arrowSchema = metadata.get("ARROW:schema");
    return UTC_WRITER_KEYS.stream().anyMatch(metadata::containsKey)
        || (arrowSchema != null && hasTimeZone(decodeSchema(arrowSchema).fieldsVector(), path));
  }

  /** The text is an IPC message: a marker (since Arrow 0.15), a length and a FlatBuffer. */
  private static Schema decodeSchema(String base64) {
    ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(base64));
    message.position(message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    return (Schema) Message.getRootAsMessage(message).header(new Schema());
  }

  private static boolean hasTimeZone(Field.Vector fields, List<String> path) {
    for (int index = 0; index < fields.length(); index++) {
      Field field = fields.get(index);
      if (path.getFirst().equals(field.name())) {
        return path.size() > 1
            ? hasTimeZone(field.childrenVector(), path.subList(1, path.size()))
            : field.typeType() == Type.Timestamp
                && ((Timestamp) field.type(new Timestamp())).timezone() != null;
      }
    }
    return false;
  }
}

package io.freshpipe.server.format;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Applies Avro's logical types, and the annotations that Kafka Connect and Debezium write. */
final class AvroValues {
  private static final String CONNECT_NAME = "connect.name";

  private AvroValues() {}

  /** Debezium's timestamps are plain longs in Avro, so only an event time is converted. */
  static Object convertInteger(long value, Schema type, BooleanSupplier isEventTime) {
    LogicalType logicalType = type.getLogicalType();
    String typeName = logicalType == null ? type.getProp(CONNECT_NAME) : logicalType.getName();
    return switch (typeName) {
      case "date" -> LocalDate.ofEpochDay(value).toString();
      case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          CalendarValues.createDate(value);
      case "time-millis", "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
          CalendarValues.createTime(value, /* unitNanos= */ 1_000_000);
      case "time-micros", "io.debezium.time.MicroTime" ->
          CalendarValues.createTime(value, /* unitNanos= */ 1000);
      case "io.debezium.time.NanoTime" -> CalendarValues.createTime(value, /* unitNanos= */ 1);
      case String _ when logicalType == null && !isEventTime.getAsBoolean() -> value;
      case "timestamp-millis" -> Instant.ofEpochMilli(value);
      case "timestamp-micros", "io.debezium.time.MicroTimestamp" ->
          Instant.EPOCH.plus(value, ChronoUnit.MICROS);
      case "timestamp-nanos", "io.debezium.time.NanoTimestamp" -> Instant.EPOCH.plusNanos(value);
      case "local-timestamp-millis" ->
          LocalDate.EPOCH.atStartOfDay().plus(value, ChronoUnit.MILLIS);
      case "local-timestamp-micros" ->
          LocalDate.EPOCH.atStartOfDay().plus(value, ChronoUnit.MICROS);
      case "local-timestamp-nanos" -> LocalDate.EPOCH.atStartOfDay().plusNanos(value);
      case null, default -> value;
    };
  }

  /**
   * Avro's library ignores an incomplete or misplaced logical type, but such bytes are no text.
   *
   * @param field the record's field that has the value, if any
   */
  static Object convertBytes(byte[] bytes, Schema type, Schema.@Nullable Field field) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (type.getLogicalType() instanceof LogicalTypes.Uuid) {
      return new UUID(buffer.getLong(), buffer.getLong()).toString();
    }
    JsonProperties annotations =
        field == null || type.getProp(LogicalType.LOGICAL_TYPE_PROP) != null ? type : field;
    String logicalName = annotations.getProp(LogicalType.LOGICAL_TYPE_PROP);
    if ("decimal".equals(logicalName)) {
      return decodeDecimal(
          bytes, Objects.requireNonNullElse(annotations.getObjectProp("scale"), 0));
    }
    String connectName = type.getProp(CONNECT_NAME);
    if ("org.apache.kafka.connect.data.Decimal".equals(connectName)
        && type.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters) {
      return decodeDecimal(bytes, parameters.get("scale"));
    }
    return logicalName == null && connectName == null
        ? PayloadParser.decodeText(buffer)
        : new PayloadParser.BinaryValue(
            "binary data of the type " + Objects.requireNonNullElse(logicalName, connectName));
  }

  /** Returns whether {@code record} is Debezium's pair of a scale and an unscaled value. */
  static boolean isVariableScaleDecimal(Schema record) {
    return record.getFullName().equals("io.debezium.data.VariableScaleDecimal")
        && record.getFields().size() == 2
        && record.getFields().getFirst().schema().getType() == Schema.Type.INT
        && record.getFields().getLast().schema().getType() == Schema.Type.BYTES;
  }

  private static Object decodeDecimal(byte[] unscaledValue, @Nullable Object scale) {
    try {
      return PayloadParser.decodeDecimal(unscaledValue, Integer.parseInt(String.valueOf(scale)));
    } catch (NumberFormatException e) {
      return new PayloadParser.BinaryValue("a decimal with the invalid scale " + scale);
    }
  }
}

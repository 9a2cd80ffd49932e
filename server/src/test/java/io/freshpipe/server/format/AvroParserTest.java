package io.freshpipe.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.InputRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroParserTest {
  private static final Schema SCHEMA =
      new Schema.Parser()
          .parse(
              """
      {"type": "record", "name": "Payment", "fields": [
        {"name": "id", "type": {"type": "fixed", "name": "Id", "size": 16, "logicalType": "uuid"}},
        {"name": "time", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "local", "type": {"type": "long", "logicalType": "local-timestamp-millis"}},
        {"name": "day", "type": {"type": "int", "logicalType": "date"}},
        {"name": "price", "aliases": ["amount"], "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "status", "type": {"type": "enum", "name": "Status", "symbols": ["OK", "DECLINED"]}},
        {"name": "items", "type": {"type": "array", "items": "null"}},
        {"name": "labels", "type": {"type": "map", "values": "string"}},
        {"name": "parent", "type": ["null", "Payment"]}]}
      """);

  private final AvroParser parser = new AvroParser(SCHEMA, matchNames("amount"), "event_time");

  @Test
  void convertsLogicalTypesAliasesAndNestedValues() throws IOException {
    Map<String, Object> event = parseBytes(encodePayment(2));
    assertThat(event)
        .containsAllEntriesOf(
            Map.of(
                "id",
                new UUID(0, 0).toString(),
                "time",
                Instant.ofEpochMilli(1500),
                "local",
                LocalDateTime.of(1970, 1, 1, 0, 0, 2),
                "day",
                "1970-01-04",
                "amount",
                new BigDecimal("-1.25"),
                "status",
                "DECLINED",
                "items",
                List.of(),
                "labels",
                Map.of("city", "Zürich")));
    assertThat(event.get("parent"))
        .asInstanceOf(InstanceOfAssertFactories.MAP)
        .containsKey("price")
        .containsEntry("parent", null);
  }

  @Test
  void rejectsTruncatedExtendedAndDeepRecords() throws IOException {
    byte[] bytes = encodePayment(1);
    assertThatThrownBy(() -> parseBytes(Arrays.copyOf(bytes, bytes.length - 1)))
        .hasMessageContaining("ends before");
    assertThatThrownBy(() -> parseBytes(Arrays.copyOf(bytes, bytes.length + 1)))
        .hasMessageContaining("bytes follow");
    assertThatThrownBy(() -> parseBytes(encodePayment(101))).hasMessageContaining("100 levels");
  }

  @Test
  void throwsOnlyInputErrorsForDamagedRecords() throws IOException {
    PayloadFuzzer.assertOnlyInputErrors(parser, encodePayment(2));
  }

  @Test
  void convertsABigDecimal() throws IOException {
    Schema type = LogicalTypes.bigDecimal().addToSchema(Schema.create(Schema.Type.BYTES));
    Schema schema =
        Schema.createRecord("R", null, null, false, List.of(new Schema.Field("price", type)));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    EncoderFactory.get()
        .directBinaryEncoder(output, null)
        .writeBytes(
            new Conversions.BigDecimalConversion()
                .toBytes(new BigDecimal("1.25"), type, type.getLogicalType()));
    assertThat(
            new AvroParser(new Schema.Parser().parse(schema.toString()), name -> name, "event_time")
                .parsePayload(ByteBuffer.wrap(output.toByteArray()), _ -> {}))
        .containsEntry("price", new BigDecimal("1.25"));
  }

  @Test
  void fillsTheNewNameAndTheAliasOfARenamedField() throws IOException {
    assertThat(
            new AvroParser(SCHEMA, matchNames("amount", "price"), "event_time")
                .parsePayload(ByteBuffer.wrap(encodePayment(1)), _ -> {}))
        .containsEntry("amount", new BigDecimal("-1.25"))
        .containsEntry("price", new BigDecimal("-1.25"));
  }

  @Test
  void usesOneNameIfAnAliasMatchesTheSameField() {
    assertThat(parseField("'aliases': ['V'], 'type': 'int'", new byte[] {2}))
        .isEqualTo(Map.of("v", 1L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type': {'type': 'bytes', 'logicalType': 'decimal', 'scale': 2}",
        "'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 2",
        "'type': {'type': 'bytes', 'connect.name': 'org.apache.kafka.connect.data.Decimal', 'connect.parameters': {'scale': '2'}}"
      })
  void convertsADecimalThatAvroWouldIgnore(String attributes) {
    assertThat(parseField(attributes, new byte[] {4, '0', '9'}))
        .containsEntry("v", new BigDecimal("123.45"));
  }

  @Test
  void readsNoTextFromBytesOfAnUnknownType() {
    assertThat(
            parseField(
                    "'type': {'type': 'bytes', 'logicalType': 'money'}", new byte[] {4, '0', '9'})
                .get("v"))
        .hasToString("binary data of the type money");
  }

  @Test
  void debeziumTimestampKeepsItsUnitOutsideTheEventTime() {
    assertThat(
            parseField(
                "'type': {'type': 'long', 'connect.name': 'io.debezium.time.MicroTimestamp'}",
                new byte[] {6},
                "event_time"))
        .containsEntry("v", 3L);
  }

  @ParameterizedTest
  @CsvSource({
    "connect.name, io.debezium.time.Date, 1970-01-04",
    "connect.name, org.apache.kafka.connect.data.Date, 1970-01-04",
    "connect.name, io.debezium.time.Time, 00:00:00.003",
    "connect.name, io.debezium.time.NanoTime, 00:00:00.000000003",
    "logicalType, time-millis, 00:00:00.003"
  })
  void dateOrTimeIsTextInAStringField(String attribute, String name, String expectedText)
      throws InputRules.ConversionException {
    Object value =
        parseField("'type': {'type': 'int', '%s': '%s'}".formatted(attribute, name), new byte[] {6})
            .get("v");

    assertThat(InputRules.convertValue(FieldType.STRING, value)).isEqualTo(expectedText);
    assertThat(InputRules.convertValue(FieldType.LONG, value)).isEqualTo(3L);
  }

  @Test
  void convertsDebeziumTypes() {
    assertThat(
            parseField(
                "'type': {'type': 'long', 'connect.name': 'io.debezium.time.MicroTimestamp'}",
                new byte[] {6}))
        .containsEntry("v", Instant.ofEpochSecond(0, 3000));
    assertThat(
            parseField(
                "'type': {'type': 'record', 'name': 'io.debezium.data.VariableScaleDecimal', 'fields': [{'name': 'scale', 'type': 'int'}, {'name': 'value', 'type': 'bytes'}]}",
                new byte[] {4, 4, '0', '9'}))
        .containsEntry("v", new BigDecimal("123.45"));
  }

  private static Map<String, Object> parseField(String attributes, byte[] payload) {
    return parseField(attributes, payload, "v");
  }

  private static Map<String, Object> parseField(
      String attributes, byte[] payload, String eventTimeName) {
    String schema =
        "{'type': 'record', 'name': 'R', 'fields': [{'name': 'v', " + attributes + "}]}";
    return new AvroParser(
            new Schema.Parser().parse(schema.replace('\'', '"')), matchNames("v"), eventTimeName)
        .parsePayload(ByteBuffer.wrap(payload), _ -> {});
  }

  private static Function<String, String> matchNames(String... names) {
    return path -> Arrays.stream(names).filter(path::equalsIgnoreCase).findFirst().orElse(null);
  }

  private Map<String, Object> parseBytes(byte[] bytes) {
    return parser.parsePayload(ByteBuffer.wrap(bytes), _ -> {});
  }

  private static byte[] encodePayment(int depth) throws IOException {
    GenericRecord record = null;
    for (int i = 0; i < depth; i++) {
      record =
          new GenericRecordBuilder(SCHEMA)
              .set("id", new GenericData.Fixed(SCHEMA.getField("id").schema(), new byte[16]))
              .set("time", 1_500_000L)
              .set("local", 2000L)
              .set("day", 3)
              .set("price", ByteBuffer.wrap(new byte[] {-125}))
              .set(
                  "status",
                  new GenericData.EnumSymbol(SCHEMA.getField("status").schema(), "DECLINED"))
              .set("items", Collections.nCopies(3, null))
              .set("labels", Map.of("city", "Zürich"))
              .set("parent", record)
              .build();
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new GenericDatumWriter<>(SCHEMA)
        .write(record, EncoderFactory.get().directBinaryEncoder(output, null));
    return output.toByteArray();
  }
}

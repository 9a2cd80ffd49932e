package io.freshpipe.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private final AvroParser parser = new AvroParser(SCHEMA, "amount"::equals);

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
            new AvroParser(new Schema.Parser().parse(schema.toString()), _ -> true)
                .parsePayload(ByteBuffer.wrap(output.toByteArray()), _ -> {}))
        .containsEntry("price", new BigDecimal("1.25"));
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

package io.freshpipe.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.NullValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Timestamp;
import com.google.protobuf.Value;
import com.google.type.Money;
import io.freshpipe.client.InputMapping;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.InputRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtobufParserTest {
  private static final String SCHEMA =
      """
      syntax = "proto3";
      package pay.v1;
      import "confluent/meta.proto";
      import "confluent/type/decimal.proto";
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "google/type/money.proto";
      enum Status { OK = 0; DECLINED = 1; }
      message Other {}
      message Envelope {
        message Payment {
          uint64 id = 1 [(confluent.field_meta).tags = "PII"];
          google.protobuf.Timestamp time = 2;
          .google.protobuf.StringValue device = 3;
          google.type.Money price = 4;
          confluent.type.Decimal rate = 5;
          map<string, string> labels = 6;
          oneof method { string card = 7; string wallet = 8; }
          Status status = 9;
          Status future_status = 10;
          int32 implicit = 11;
          optional int32 absent = 12;
          optional int32 zero = 13;
          repeated int32 items = 14;
        }
      }
      """;

  @Test
  void convertsWellKnownTypesAndFollowsPresence() throws IOException {
    Map<String, Object> event =
        createParser(SCHEMA).parsePayload(ByteBuffer.wrap(encodePayment()), _ -> {});
    assertThat(event)
        .containsAllEntriesOf(
            Map.of(
                "id",
                new BigInteger("18446744073709551615"),
                "time",
                Instant.ofEpochSecond(5, 6),
                "device",
                "d-1",
                "price",
                Map.of("currency_code", "", "units", 12L, "nanos", 0),
                "rate",
                new BigDecimal("1.25"),
                "labels",
                Map.of("k", "")))
        .containsAllEntriesOf(
            Map.of(
                "wallet",
                "w-1",
                "status",
                "OK",
                "future_status",
                7,
                "implicit",
                0,
                "zero",
                0,
                "items",
                List.of()))
        .containsEntry("card", null)
        .containsEntry("absent", null);
  }

  @Test
  void readsADescriptorInBase64AndProto2Defaults() {
    String descriptor =
        Base64.getEncoder().encodeToString(Money.getDescriptor().getFile().toProto().toByteArray());
    ByteBuffer payload = ByteBuffer.wrap(new byte[] {0, 0x10, 3});
    assertThat(createParser(descriptor).parsePayload(payload, _ -> {})).containsEntry("units", 3L);
    assertThat(
            createParser(
                    "message M { optional string country = 1 [default = \"US\"]; required int64 units = 2; }")
                .parsePayload(payload, _ -> {}))
        .isEqualTo(Map.of("country", "US", "units", 3L));
  }

  @Test
  void refusesASchemaWithAnUnknownType() {
    assertThatThrownBy(
            () -> createParser("import \"card.proto\"; message M { optional Card card = 1; }"))
        .hasMessageContaining("Card");
  }

  @Test
  void throwsOnlyInputErrorsForDamagedRecords() throws IOException {
    PayloadFuzzer.assertOnlyInputErrors(createParser(SCHEMA), encodePayment());
  }

  @Test
  void acceptsAColorAndChargesLittleHeapForLongText() {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    payload.write(0);
    payload.writeBytes(StringValue.of("x".repeat(600_000)).toByteArray());
    AtomicLong heapBytes = new AtomicLong();
    createParser(
            "import \"google/type/color.proto\"; message M { optional string text = 1; optional google.type.Color color = 2; }")
        .parsePayload(ByteBuffer.wrap(payload.toByteArray()), heapBytes::addAndGet);
    assertThat(heapBytes.get()).isBetween(600_000L, 3_000_000L);
  }

  @Test
  void followsTheFeaturesOfAnEdition() {
    String schema =
        """
   edition = "2023";
   option features.message_encoding = DELIMITED;
   message M {
     int32 absent = 1;
     int32 implicit = 2 [features.field_presence = IMPLICIT];
     int32 preset = 3 [default = 7];
     M child = 4;
   }
   """;
    Map<String, Object> event =
        createParser(schema).parsePayload(ByteBuffer.wrap(new byte[] {0, 0x23, 0x24}), _ -> {});
    assertThat(event)
        .containsEntry("absent", null)
        .containsEntry("implicit", 0)
        .containsEntry("preset", 7);
    assertThat(event.get("child")).isInstanceOf(Map.class);
  }

  @Test
  void readsAMapInConfluentsForm() {
    String schema =
        """
        syntax = "proto3";
        message M {
          repeated .M.LabelsEntry labels = 1;
          message LabelsEntry { option map_entry = true; string key = 1; string value = 2; }
        }
        """;
    assertThat(parseBytes(schema, 0, 0x0a, 6, 0x0a, 1, 'k', 0x12, 1, 'v'))
        .isEqualTo(Map.of("labels", Map.of("k", "v")));
  }

  @Test
  void readsGroupsAndExtensions() {
    String schema =
        """
        message M {
          optional group Shop = 1 { optional int32 id = 2; }
          oneof method { group Card = 3 { optional int32 id = 2; } }
          extensions 10 to max;
          extend M { optional int32 tip = 11; }
        }
        extend M { optional int32 fee = 10; optional int32 absent = 12; }
        """;
    assertThat(parseBytes(schema, 0, 0x0b, 0x10, 4, 0x0c, 0x1b, 0x10, 5, 0x1c, 0x50, 6, 0x58, 7))
        .isEqualTo(Map.of("shop", Map.of("id", 4), "card", Map.of("id", 5), "fee", 6, "tip", 7));
    assertThatThrownBy(() -> createParser(schema + "extend M { optional group G = 13 {} }"))
        .hasMessageContaining("group");
  }

  @Test
  void unescapesDefaults() {
    String schema =
        """
        message M { // optional group G = 9 {
          optional string octal = 1 [default = "Z\\303\\274" 'rich'];
          optional string plain = 2 [default = "Zürich $1 \\"€\\""];
          optional bytes path = 3 [default = "a\\\\n\\u00fc"];
          optional double limit = 4 [default = 1e+3];
        }
        """;
    assertThat(parseBytes(schema, 0))
        .isEqualTo(
            Map.of(
                "octal", "Zürich", "plain", "Zürich $1 \"€\"", "path", "a\\nü", "limit", 1000.0));
  }

  @Test
  void convertsAStructToItsJson() throws IOException {
    Struct struct =
        Struct.newBuilder()
            .putFields("id", Value.newBuilder().setNumberValue(7).build())
            .putFields("city", Value.newBuilder().setStringValue("Bern").build())
            .build();
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    payload.writeBytes(new byte[] {0, 0x0a});
    struct.writeDelimitedTo(payload);
    assertThat(
            createParser(
                    "import \"google/protobuf/struct.proto\"; message M { optional google.protobuf.Struct shop = 1; }")
                .parsePayload(ByteBuffer.wrap(payload.toByteArray()), _ -> {}))
        .isEqualTo(Map.of("shop", Map.of("id", 7L, "city", "Bern")));
  }

  @Test
  void fillsFieldsThatNameTheMessagesOfAStruct() throws IOException {
    Struct address =
        Struct.newBuilder().putFields("zip", Value.newBuilder().setNumberValue(7).build()).build();
    Struct struct =
        Struct.newBuilder()
            .putFields("address", Value.newBuilder().setStructValue(address).build())
            .putFields("City", Value.newBuilder().setStringValue("Bern").build())
            .build();
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    payload.writeBytes(new byte[] {0, 0x0a});
    struct.writeDelimitedTo(payload);
    InputMapping mapping =
        new InputMapping(
            PipelineCompiler.apply(
                    Catalog.EMPTY,
                    """
            streams:
              s:
                retention: 1d
                keys: {city: shop.city}
                fields:
                  shop.city: string
                  shop.fields.city.string_value: string
                  shop.fields.city.bool_value: boolean
                  shop.fields.address.struct_value.fields.zip.number_value: double
            """,
                    0)
                .catalog()
                .findStream("s"));

    Map<String, Object> properties =
        createParser(
                "import \"google/protobuf/struct.proto\"; message M { optional google.protobuf.Struct shop = 1; }")
            .withValuePaths(mapping.getProperties())
            .parsePayload(ByteBuffer.wrap(payload.toByteArray()), _ -> {});

    assertThat(mapping.matchNames(properties).values()).startsWith("Bern", "Bern", null, 7.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "shop.city: string,"})
  void memberOfAStructThatFillsAFieldIsNotUnknown(String jsonField) throws IOException {
    Struct address =
        Struct.newBuilder().putFields("zip", Value.newBuilder().setNumberValue(7).build()).build();
    Struct struct =
        Struct.newBuilder()
            .putFields("address", Value.newBuilder().setStructValue(address).build())
            .putFields("City", Value.newBuilder().setStringValue("Bern").build())
            .putFields("note", Value.newBuilder().setNullValue(NullValue.NULL_VALUE).build())
            .putFields("open", Value.newBuilder().setBoolValue(true).build())
            .putFields("other", Value.newBuilder().setBoolValue(true).build())
            .build();
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    payload.writeBytes(new byte[] {0, 0x0a});
    struct.writeDelimitedTo(payload);
    String pipeline =
        """
        streams:
          s:
            retention: 1d
            keys: {city: shop.fields.city.string_value}
            fields: {%s shop.fields.city.string_value: string, shop.fields.note.string_value: string,
              shop.fields.open.string_value: string,
              shop.fields.address.struct_value.fields.zip.number_value: double}
        """
            .formatted(jsonField);
    InputMapping mapping =
        new InputMapping(
            PipelineCompiler.apply(Catalog.EMPTY, pipeline, 0).catalog().findStream("s"));

    InputMapping.Match match =
        mapping.matchNames(
            createParser(
                    "import \"google/protobuf/struct.proto\"; message M { optional google.protobuf.Struct shop = 1; }")
                .withValuePaths(mapping.getProperties())
                .parsePayload(ByteBuffer.wrap(payload.toByteArray()), _ -> {}));

    assertThat(match.unknownNames()).containsExactlyInAnyOrder("shop.open", "shop.other");
    assertThat(match.values()).startsWith("Bern").contains(7.0);
  }

  @Test
  void acceptsCustomOptionsAndTheSyntaxOfEditions() {
    String schema =
        """
        edition = "2023";
        import "google/protobuf/descriptor.proto";
        option features = { field_presence: IMPLICIT };
        option features.(pb.go).api_level = API_OPAQUE;
        extend google.protobuf.FieldOptions { omitted.Rule rule = 50001; }
        message M { reserved old, older; int32 id = 1; }
        message Path { google.protobuf.FieldDescriptorProto.Type type = 1; }
        """;
    assertThat(parseBytes(schema, 0)).isEqualTo(Map.of("id", 0));
  }

  @Test
  void selectsANestedMessageWhetherOrNotItsIndexCountsMapEntries() {
    String schema =
        """
        syntax = "proto3";
        message M {
          map<string, string> labels = 1;
          message First { int32 first = 1; }
          message Second { int32 second = 2; }
        }
        """;
    // Each index is doubled by its zigzag encoding.
    assertThat(parseBytes(schema, 4, 0, 0, 0x08, 1)).isEqualTo(Map.of("first", 1));
    assertThat(parseBytes(schema, 4, 0, 2, 0x08, 1)).isEqualTo(Map.of("first", 1));
    assertThat(parseBytes(schema, 4, 0, 2, 0x10, 1)).isEqualTo(Map.of("second", 1));
    assertThat(parseBytes(schema, 4, 0, 4, 0x10, 1)).isEqualTo(Map.of("second", 1));
  }

  @Test
  void dateOrTimeIsTextInAStringField() throws InputRules.ConversionException {
    String schema =
        """
        syntax = "proto3"; import "google/type/date.proto"; import "google/type/timeofday.proto";
        message M { google.type.Date date = 1; google.type.TimeOfDay time = 2; }
        """;
    Map<String, Object> event =
        parseBytes(schema, 0, 0x0a, 7, 0x08, 0xea, 0x0f, 0x10, 7, 0x18, 2, 0x12, 2, 0x08, 12);

    assertThat(InputRules.convertValue(FieldType.STRING, event.get("date")))
        .isEqualTo("2026-07-02");
    assertThat(InputRules.convertValue(FieldType.STRING, event.get("time"))).isEqualTo("12:00:00");
    assertThat(event.get("date")).isEqualTo(Map.of("year", 2026, "month", 7, "day", 2));
    Object partialDate = parseBytes(schema, 0, 0x0a, 4, 0x10, 7, 0x18, 2).get("date");
    assertThatThrownBy(() -> InputRules.convertValue(FieldType.STRING, partialDate))
        .hasMessageContaining("no valid date");
  }

  private static Map<String, Object> parseBytes(String schema, int... bytes) {
    ByteBuffer payload = ByteBuffer.allocate(bytes.length);
    Arrays.stream(bytes).forEach(value -> payload.put((byte) value));
    return createParser(schema).parsePayload(payload.flip(), _ -> {});
  }

  private static ProtobufParser createParser(String text) {
    return new ProtobufParser(
        ProtobufSchemas.buildFile(List.of(new RegisteredSchema("schema-1", "PROTOBUF", text))));
  }

  private static byte[] encodePayment() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CodedOutputStream encoder = CodedOutputStream.newInstance(output);
    // Two message indexes: the second message, and its first nested one.
    for (int value : List.of(2, 1, 0)) {
      encoder.writeSInt32NoTag(value);
    }
    encoder.writeUInt64(1, -1);
    encoder.writeMessage(2, Timestamp.newBuilder().setSeconds(5).setNanos(6).build());
    encoder.writeMessage(3, StringValue.of("d-1"));
    encoder.writeMessage(4, Money.newBuilder().setUnits(12).build());
    encoder.writeByteArray(5, new byte[] {0x0a, 1, 125, 0x18, 2});
    encoder.writeMessage(6, StringValue.of("k"));
    encoder.writeString(7, "c-1");
    encoder.writeString(8, "w-1");
    encoder.writeEnum(10, 7);
    encoder.writeInt32(13, 0);
    encoder.writeByteArray(14, new byte[] {1, 2});
    encoder.flush();
    return output.toByteArray();
  }
}

package io.freshpipe.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.record.InputRules;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tools.jackson.databind.json.JsonMapper;

/** Each outcome is the text {@code value N}, {@code invalid: REASON} or {@code waits: REASON}. */
class ValueDecoderTest {
  private static final String SCHEMA =
      "{\"type\": \"record\", \"name\": \"R\", \"fields\": [{\"name\": \"c\", \"type\": \"int\"}]}";
  private static final String VALID = "value 1";

  private final Map<String, Map<String, ?>> responsesByPath = new ConcurrentHashMap<>();
  private HttpServer registry;
  private ValueDecoder decoder;

  @BeforeEach
  void startRegistry() throws IOException {
    registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext("/", this::answerRequest);
    registry.start();
    decoder = createDecoder(Map.of());
  }

  @AfterEach
  void stopRegistry() {
    registry.stop(0);
  }

  @Test
  void waitsForASchemaThatTheRegistryStillLacks() {
    registerSchema(1, SCHEMA);
    assertThat(decodeRecord("avro", 1)).isEqualTo(VALID);
    for (int i = 0; i < 2; i++) {
      assertThat(decodeRecord("avro", 2)).startsWith("waits: the schema registry has no");
    }
    registerSchema(2, SCHEMA);
    assertThat(decodeRecord("avro", 2)).isEqualTo(VALID);
  }

  @Test
  void earlierFailureDoesNotMakeAnAssignedIdUnusable() throws InterruptedException {
    assertThat(decodeRecord("avro", 2)).startsWith("waits: the schema registry has no");
    registerSchema(2, SCHEMA);
    Thread.sleep(Duration.ofNanos(SchemaCache.FAILURE_LIFETIME_NANOS));

    SchemaPendingException pending =
        catchThrowableOfType(
            SchemaPendingException.class,
            () ->
                decoder.decodeValue(
                    createStream("avro"),
                    ByteBuffer.allocate(6).putInt(1, 2),
                    _ -> {},
                    _ -> EncodedEvent.createInvalid(VALID)));

    assertThat(pending.getUnusableSchemaId()).isNull();
    assertThat(decodeRecord("avro", 2)).isEqualTo(VALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 9999, 0x20616263})
  void rejectsAnIdThatIsFarFromTheSequence(int id) {
    registerSchema(1, SCHEMA);
    assertThat(decodeRecord("avro", 1)).isEqualTo(VALID);
    assertThat(decodeRecord("avro", id)).startsWith("invalid: ");
  }

  @Test
  void waitsForADistantIdInAnEmptyOrSharedRegistry() {
    assertThat(decodeRecord("avro", 100_001)).startsWith("waits: ");
    registerSchema(1, SCHEMA);
    assertThat(decodeRecord("avro", 1)).isEqualTo(VALID);
    registerSchema(50_000 - RegistryClient.MAX_ID_LAG, SCHEMA);
    assertThat(decodeRecord("avro", 50_000)).startsWith("waits: ");
  }

  @Test
  void waitsWithAnUnusableSchemaOrAWrongFormat() {
    registerSchema(1, SCHEMA);
    registerSchema(2, "{");
    assertThat(decodeRecord("avro", 2)).startsWith("waits: schema 2 is unusable");
    assertThat(decodeRecord("json", 1)).startsWith("waits: schema 1 is unusable");
    assertThat(decodeRecord("protobuf", 1)).startsWith("waits: schema 1 is unusable");
  }

  /**
   * A restored topic has its backup's format, so only this wait protects a later format's records.
   */
  @Test
  void waitsWithAWrongFormatIfTheAvroPayloadStartsWithABrace() {
    registerSchema(1, SCHEMA);

    // Avro encodes the int -62 as this byte.
    assertThat(decodeValue("json", new byte[] {0, 0, 0, 0, 1, '{'})).startsWith("waits: ");
  }

  @Test
  void readsASoftDeletedReference() {
    responsesByPath.put("/subjects/r/versions/1?deleted=true", Map.of("schema", SCHEMA));
    responsesByPath.put(
        "/schemas/ids/1",
        Map.of(
            "schema",
            "[\"R\"]",
            "references",
            List.of(Map.of("name", "R", "subject", "r", "version", 1))));
    assertThat(decodeValue("avro", new byte[] {0, 0, 0, 0, 1, 0, 2})).isEqualTo(VALID);
  }

  @Test
  void findsASchemaAndItsReferencesInTheContextOfTheTopic() {
    String otherSchema = SCHEMA.replace("\"c\"", "\"fee\"");
    registerSchema(7, otherSchema);
    responsesByPath.put("/subjects/r/versions/1?deleted=true", Map.of("schema", otherSchema));
    responsesByPath.put("/subjects/%3A.eu%3Ar/versions/1?deleted=true", Map.of("schema", SCHEMA));
    responsesByPath.put(
        "/schemas/ids/7?subject=payments-value",
        Map.of(
            "subject",
            ":.eu:payments-value",
            "schema",
            "[\"R\"]",
            "references",
            List.of(Map.of("name", "R", "subject", "r", "version", 1))));

    // The Kafka port's topic has the stream's name, whose subject is in the default context.
    assertThat(decodeRecord("avro", 7)).endsWith("value null");
    decoder = decoder.createTopicDecoder();
    assertThat(decodeValue("avro", new byte[] {0, 0, 0, 0, 7, 0, 2})).isEqualTo(VALID);
  }

  @Test
  void findsTheSchemaOfAKeyByTheKeysSubject() {
    registerSchema(7, "\"long\"");
    KeyDecoder keys = new KeyDecoder(decoder, createStream("avro"));
    byte[] key = {0, 0, 0, 0, 7, 2, 4};
    responsesByPath.put(
        "/schemas/ids/7?subject=payments-key",
        Map.of("schema", SCHEMA.replace("[", "[{\"name\": \"shard\", \"type\": \"int\"}, ")));

    await()
        .ignoreException(SchemaPendingException.class)
        .untilAsserted(() -> assertThat(keys.decodeKey(key, _ -> {})).isEqualTo(2L));
  }

  @Test
  void tellsABinaryLongKeyFromASchemaIdAndThreeBytes() {
    registerSchema(1, "\"long\"");
    KeyDecoder keys = new KeyDecoder(decoder, createStream("avro"));
    long validAvro = 0x01_80_80_01;
    await()
        .ignoreException(SchemaPendingException.class)
        .untilAsserted(
            () ->
                assertThat(
                        Stream.of(21_111_111L, 41_111_111L, validAvro)
                            .map(key -> keys.decodeKey(encodeLong(key), _ -> {})))
                    .containsExactly(21_111_111L, 41_111_111L, 8192L));

    keys.observeRow(encodeLong(5), Map.of(TableSchema.getKeyField(keys.getTable()).name(), 5L));

    assertThat(keys.decodeKey(encodeLong(validAvro), _ -> {})).isEqualTo(validAvro);
    assertThat(
            new KeyDecoder(decoder, createStream("json"))
                .decodeKey(new byte[] {0, 0, 0, 0, 7, '1', '2', '3'}, _ -> {}))
        .isEqualTo(123L);
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  @Test
  void idOfAnotherContextIsNotComparedWithThisSequence() {
    registerSchema(1, SCHEMA);
    assertThat(decodeRecord("avro", 1)).isEqualTo(VALID);
    decoder = decoder.createTopicDecoder();
    assertThat(decodeRecord("avro", 100_001)).startsWith("waits: ");
  }

  @Test
  void readsANamedTypeInAnObject() {
    registerSchema(
        1,
        """
        {"type": "record", "name": "R", "fields": [{"name": "c", "type": "int"},
          {"name": "a", "type": {"type": "record", "name": "Address", "fields": []}},
          {"name": "b", "type": {"type": "Address"}}]}
        """);
    assertThat(decodeRecord("avro", 1)).isEqualTo(VALID);
  }

  @Test
  void quotesNoTokenThatTheHttpClientRefuses() {
    decoder = createDecoder(Map.of(KafkaClusterConfig.BEARER_TOKEN, "secret\n"));
    assertThat(decodeRecord("avro", 1)).startsWith("waits: ").doesNotContain("secret");
  }

  @Test
  void acceptsJsonBesideAnyFormat() {
    assertThat(decodeValue("avro", "{\"c\": 1}".getBytes(UTF_8))).isEqualTo(VALID);
    assertThat(decodeValue("avro", new byte[] {2})).startsWith("invalid: ").contains("schema id");
  }

  @Test
  void recordsThePropertiesThatAnErasureCannotParse() {
    registerSchema(1, SCHEMA);
    assertThat(decodeRecord("avro", 1)).isEqualTo(VALID);
    assertThat(findStoredProperties(new byte[] {0, 0, 0, 0, 1, 2})).isEqualTo("{\"c\":1}");
    assertThat(findStoredProperties(new byte[] {0, 0, 0, 0, 1})).isNull();
    String json = "{\"shop\":{\"id\":\"s\"},\"note\":\"%s\"}";
    assertThat(findStoredProperties(json.formatted("x").getBytes(UTF_8))).isNull();
    assertThat(
            findStoredProperties(
                json.formatted("x".repeat(RejectedFormat.CHUNK_BYTES)).getBytes(UTF_8)))
        .isEqualTo("{\"\":null,\"shop\":{\"id\":\"s\"}}");
  }

  @Test
  void recordsTheUnknownPropertiesOfABinaryValueIfTheyFit() {
    registerSchema(
        1,
        """
        {"type": "record", "name": "R", "fields": [{"name": "c", "type": "int"},
          {"name": "old", "type": {"type": "map", "values": "long"}}]}
        """);
    assertThat(decodeRecord("avro", 1)).doesNotStartWith("waits");
    assertThat(findStoredProperties(encodeOldCards(1)))
        .contains("\"c\":1", "\"old\":{\"c0\":1250}");
    assertThat(findStoredProperties(encodeOldCards(5000))).isEqualTo("{\"\":null,\"c\":1}");
  }

  @ParameterizedTest
  @CsvSource({"4711, 1, true", "999, 4711, false"})
  void erasureTreatsEveryBinaryNumberAsANumber(double shopId, int quantity, boolean isMasked) {
    registerSchema(
        1,
        """
        {"type": "record", "name": "R", "fields": [{"name": "shop_id", "type": "double"},
          {"name": "quantity", "type": "int"}, {"name": "price", "type": "double"}]}
        """);
    ByteBuffer doubles = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
    doubles.putDouble(shopId).putDouble(quantity + 0.25);
    ByteWriter value = new ByteWriter();
    value.writeRaw(new byte[] {0, 0, 0, 0, 1}, 0, 5);
    value.writeRaw(doubles.array(), 0, 8);
    value.writeSignedVarLong(quantity);
    value.writeRaw(doubles.array(), 8, 8);

    assertThat(Arrays.equals(eraseShop4711(value.toByteArray()), value.toByteArray()))
        .isNotEqualTo(isMasked);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 40_000})
  void erasureFindsAShortKeyInALongBinaryString(int paddingLength) {
    registerSchema(
        1,
        """
        {"type": "record", "name": "R", "fields": [{"name": "shop_id", "type": "string"},
          {"name": "note", "type": "string"}]}
        """);
    ByteWriter value = new ByteWriter();
    value.writeRaw(new byte[] {0, 0, 0, 0, 1, 2, 's'}, 0, 7);
    byte[] note = ("x".repeat(paddingLength) + " 4711 x").getBytes(UTF_8);
    value.writeSignedVarLong(note.length);
    value.writeRaw(note, 0, note.length);

    assertThat(new String(eraseShop4711(value.toByteArray()), UTF_8)).doesNotContain("4711");
  }

  /** Returns {@code value} as it is stored after a batch with that erasure. */
  private byte[] eraseShop4711(byte[] value) {
    assertThat(decodeValue("avro", value)).doesNotStartWith("waits");
    StreamSchema stream =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                "streams: {s: {retention: 1d, fields: {shop_id: string}, keys: {shop: shop_id}, topic: {cluster: main, name: s, format: avro}}}",
                0)
            .catalog()
            .findStream("s");
    String reason =
        DecodedProperties.appendProperties(
            "invalid", decoder, stream, ByteBuffer.wrap(value), _ -> {});
    assertThat(RejectedFormat.findProperties(reason)).isNotNull();
    byte[] key = "4711".getBytes(UTF_8);
    Erasure erasure =
        new Erasure(0, "shop", 1, Erasure.hashKey(1, key, 0, key.length), key.length, 2, 3);
    return new InvalidRecordEraser(
            Erasures.NONE.addErasures(List.of(erasure), 1), stream, Long.MAX_VALUE)
        .eraseWholeRecord(new RejectedRecord(1, "client", reason, value))
        .value();
  }

  private static byte[] encodeOldCards(int count) {
    ByteWriter value = new ByteWriter();
    value.writeRaw(new byte[] {0, 0, 0, 0, 1, 2}, 0, 6);
    value.writeSignedVarLong(count);
    for (int index = 0; index < count; index++) {
      byte[] name = ("c" + index).getBytes(UTF_8);
      value.writeSignedVarLong(name.length);
      value.writeRaw(name, 0, name.length);
      value.writeSignedVarLong(1250);
    }
    value.writeByte(0);
    return value.toByteArray();
  }

  private String findStoredProperties(byte[] value) {
    String storedReason =
        DecodedProperties.appendProperties(
            "has \0{}", decoder, createStream("avro"), ByteBuffer.wrap(value), _ -> {});
    assertThat(RejectedFormat.removeProperties(storedReason)).isEqualTo("has \uFFFD{}");
    return RejectedFormat.findProperties(storedReason);
  }

  @Test
  void prefersANestedExactName() {
    InputMapping mapping = new InputMapping(createStream("json"));
    for (Map<String, ?> event :
        List.of(
            Map.of("shop", Map.of("id", "exact", "_id", "other", "ID", "other")),
            Map.of("shop", Map.of("id", "exact"), "Shop.Id", "other"))) {
      assertThat(mapping.matchNames(event).values()).contains("exact").doesNotContain("other");
    }
  }

  @Test
  @ExpectedToFail(
      value = "A JSON value is parsed without its schema, which alone names the logical type",
      withExceptions = AssertionFailedError.class)
  void debeziumDateInJsonIsTextInAStringField() throws InputRules.ConversionException {
    String schema =
        """
        {"type": "object", "properties": {"date": {"type": "integer", "title": "io.debezium.time.Date"}}}
        """;
    responsesByPath.put("/schemas/ids/1", Map.of("schemaType", "JSON", "schema", schema));
    Map<String, Object> event = new HashMap<>();

    await()
        .ignoreException(SchemaPendingException.class)
        .untilAsserted(
            () ->
                decoder.decodeValue(
                    createStream("json"),
                    ByteBuffer.wrap("\0\0\0\0\1{\"date\": 3}".getBytes(UTF_8)),
                    _ -> {},
                    properties -> {
                      event.putAll(properties);
                      return EncodedEvent.createInvalid(VALID);
                    }));

    assertThat(InputRules.convertValue(FieldType.STRING, event.get("date")))
        .isEqualTo("1970-01-04");
  }

  private ValueDecoder createDecoder(Map<String, String> properties) {
    URI url = URI.create("http://localhost:" + registry.getAddress().getPort() + "/");
    return new ValueDecoder(Map.of("main", new KafkaClusterConfig(Map.of(), url, properties)));
  }

  private void registerSchema(int id, String schema) {
    responsesByPath.put("/schemas/ids/" + id, Map.of("schema", schema));
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    Map<String, ?> response = responsesByPath.get(exchange.getRequestURI().toString());
    byte[] body =
        JsonMapper.shared()
            .writeValueAsBytes(response == null ? Map.of("error_code", 40403) : response);
    exchange.sendResponseHeaders(response == null ? 404 : 200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private String decodeRecord(String format, int schemaId) {
    return decodeValue(format, ByteBuffer.allocate(6).putInt(1, schemaId).put(5, (byte) 2).array());
  }

  /** Returns the outcome after the registry's next three answers. */
  private String decodeValue(String format, byte[] value) {
    String outcome = "";
    for (int i = 0; i < 4; i++) {
      try {
        String text =
            decoder
                .decodeValue(
                    createStream(format),
                    ByteBuffer.wrap(value),
                    _ -> {},
                    properties -> EncodedEvent.createInvalid("value " + properties.get("c")))
                .getError();
        return text.equals(VALID) ? text : "invalid: " + text;
      } catch (SchemaPendingException e) {
        outcome = "waits: " + e.getMessage();
        e.getRetrySignal().join();
      }
    }
    return outcome;
  }

  private static StreamSchema createStream(String format) {
    return PipelineCompiler.apply(
            Catalog.EMPTY,
            "streams: {s: {retention: 1d, fields: {c: long, shop.id: string}, keys: {card: c}, topic: {cluster: main, name: payments, format: "
                + format
                + "}}}",
            0)
        .catalog()
        .findStream("s");
  }
}

package io.freshpipe.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.core.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
        .isEqualTo("{\"shop\":{\"id\":\"s\"}}");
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
    assertThat(findStoredProperties(encodeOldCards(5000))).isEqualTo("{\"c\":1}");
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
            "streams: {s: {retention: 1d, fields: {c: long, shop.id: string}, keys: {card: c}, topic: {cluster: main, name: s, format: "
                + format
                + "}}}",
            0)
        .catalog()
        .findStream("s");
  }
}

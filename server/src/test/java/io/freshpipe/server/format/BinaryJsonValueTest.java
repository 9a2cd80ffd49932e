package io.freshpipe.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A JSON stream gets a binary value that resembles a schema id, while the registry fails. */
class BinaryJsonValueTest {
  private static final int SCHEMA_ID = 107_261;
  private static final StreamSchema STREAM =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              "streams: {s: {retention: 1d, fields: {c: long}, keys: {card: c}, topic: {cluster: main, name: s}}}",
              0)
          .catalog()
          .findStream("s");

  private HttpServer registry;
  private ValueDecoder decoder;

  @BeforeEach
  void startRegistryWithoutRoutes() throws IOException {
    registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.start();
    URI url = URI.create("http://localhost:" + registry.getAddress().getPort() + "/");
    decoder = new ValueDecoder(Map.of("main", new KafkaClusterConfig(Map.of(), url, Map.of())));
    catchThrowableOfType(SchemaPendingException.class, this::decodeValue).getRetrySignal().join();
  }

  @AfterEach
  void stopRegistry() {
    registry.stop(0);
  }

  @Test
  void isInvalidOnceItsSchemaIdIsAccepted() {
    SchemaPendingException pending =
        catchThrowableOfType(SchemaPendingException.class, this::decodeValue);

    assertThat(pending.getUnusableSchemaId()).isEqualTo(SCHEMA_ID);
    assertThat(pending.createInvalidEventOrThrow(List.of(SCHEMA_ID)).getError())
        .contains("ids/" + SCHEMA_ID);
  }

  @Test
  @ExpectedToFail(
      value = "The value may be a valid Avro record under a wrong format, so it waits",
      withExceptions = SchemaPendingException.class)
  void isInvalidWithoutACommand() {
    assertThat(decodeValue().getError()).contains("JSON");
  }

  private EncodedEvent decodeValue() {
    return decoder.decodeValue(
        STREAM,
        ByteBuffer.allocate(Long.BYTES).putInt(1, SCHEMA_ID),
        _ -> {},
        _ -> EncodedEvent.createInvalid("the value was parsed"));
  }
}

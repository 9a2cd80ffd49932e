package io.freshpipe.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks a node's side of protocol version 1 against the bytes of release 0.1.0. */
class ReleasedClientFixturesTest {
  private static final int VERSION = 1;
  private final Properties fixtures = new Properties();

  @BeforeEach
  void loadFixtures() throws IOException {
    try (InputStream input =
        getClass().getResourceAsStream("/client-protocol/version-1.properties")) {
      fixtures.load(input);
    }
  }

  private byte[] getFixture(String name) {
    return HexFormat.of().parseHex(fixtures.getProperty(name));
  }

  private List<String> listNames(String prefix) {
    List<String> names =
        fixtures.stringPropertyNames().stream().filter(name -> name.startsWith(prefix)).toList();
    assertThat(names).isNotEmpty();
    return names;
  }

  /** Reads a request with a second one in its frame, which must not be read as optional fields. */
  private Request readRequest(String name) {
    byte[] bytes = getFixture("request-" + name);
    ByteWriter frame = new ByteWriter();
    frame.writeRaw(bytes, 0, bytes.length);
    byte[] next = getFixture("request-get-routing");
    frame.writeRaw(next, 0, next.length);
    ByteReader reader = new ByteReader(frame.toByteArray());
    Request request = WireCodec.readRequest(reader, VERSION);
    assertThat(reader.getPosition()).isEqualTo(bytes.length);
    return request;
  }

  /** With a length prefix, a response of version 1 is one of the current version. */
  private Response readResponse(String name) {
    ByteWriter frame = new ByteWriter();
    frame.writeBytes(getFixture(name));
    return WireCodec.readResponse(new ByteReader(frame.toByteArray()));
  }

  @Test
  void handshakeIsUnchanged() {
    assertThat(Handshake.readHello(new ByteReader(getFixture("hello"))))
        .isEqualTo(new Handshake.Hello(VERSION, "token"));
    ByteWriter reply = new ByteWriter();
    Handshake.writeReply(VERSION, null, reply);
    assertThat(reply.toByteArray()).isEqualTo(getFixture("hello-reply"));
  }

  @Test
  void requestsKeepTheirMeaning() {
    assertThat(readRequest("get-routing"))
        .extracting("requestId", "knownMetadataVersion")
        .containsExactly(1L, -1L);
    assertThat(readRequest("write"))
        .extracting("partition", "metadataVersion", "backfill", "records")
        .containsExactly(2, 3L, true, new byte[] {4});
    assertThat(readRequest("read"))
        .extracting("partition", "view", "version", "key", "minOffset", "latest", "waitMillis")
        .containsExactly(2, "view", 3, new byte[] {4}, 5L, true, 6);
    assertThat(readRequest("inspect")).extracting("partition").isEqualTo(2);
    assertThat(readRequest("report-source"))
        .extracting("streamId", "source", "watermark.commonValue")
        .containsExactly(2, "source", 3L);
  }

  @Test
  void responsesKeepTheirBytes() {
    for (String name : listNames("response-")) {
      ByteWriter writer = new ByteWriter();
      WireCodec.writeResponse(readResponse(name), writer, VERSION);
      assertThat(writer.toByteArray()).as(name).isEqualTo(getFixture(name));
    }
  }

  @Test
  void responsesKeepTheirMeaning() {
    assertThat(readResponse("response-written"))
        .extracting("lastOffset", "sourceTime")
        .containsExactly(2L, 3L);
    assertThat(readResponse("response-replica-status"))
        .extracting("leaderId", "term")
        .containsExactly(2, 3L);
    for (String name : listNames("response-context-")) {
      Response.Context context = (Response.Context) readResponse(name);
      assertThat(context)
          .extracting(
              "metadataVersion",
              "viewId",
              "offset",
              "evaluatedAt",
              "boundNanos",
              "incarnation",
              "clockNanos",
              "limitingSource")
          .containsExactly(2L, 3, 4L, 5L, 6L, 7L, 8L, context.slowestStage().name());
    }
    for (String name : listNames("response-failure-")) {
      Response.Failure failure = (Response.Failure) readResponse(name);
      assertThat(failure)
          .extracting("leaderId", "metadataVersion", "message")
          .containsExactly(2, 3L, failure.code().name());
    }
  }

  @Test
  void catalogKeepsItsEnumCodes() {
    Catalog catalog = ((Response.Routing) readResponse("response-routing")).table().catalog();
    assertThat(catalog.findStream("payments").fields())
        .hasSize(4)
        .allMatch(field -> field.name().equals(field.type().name()));
    assertThat(catalog.views())
        .hasSize(4)
        .allMatch(view -> view.definition().name().equals(view.state().name()));
    assertThat(catalog.findView(1).definition().features())
        .hasSize(10)
        .allMatch(feature -> feature.name().equals(feature.function().name()));
  }
}

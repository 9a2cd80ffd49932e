package io.freshpipe.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Checks that this release's nodes and clients tolerate what a newer release may send. */
class ProtocolEvolutionTest {
  private static ByteReader createReader(ByteWriter writer) {
    return new ByteReader(writer.toByteArray());
  }

  private static Handshake.Hello readHello(int minVersion, int maxVersion) {
    ByteWriter writer = new ByteWriter();
    Handshake.writeHello("token", writer);
    byte[] hello = writer.toByteArray();
    hello[Long.BYTES] = (byte) minVersion;
    hello[hello.length - 2] = (byte) maxVersion;
    return Handshake.readHello(new ByteReader(hello));
  }

  /** Returns the only message in {@code encoded}, with an additional optional field. */
  private static ByteWriter appendField(ByteWriter encoded, int tag, int value) {
    byte[] body = createReader(encoded).readBytes();
    ByteWriter writer = new ByteWriter();
    int start = writer.beginDelimited();
    writer.writeRaw(body, 0, body.length);
    writer.writeField(tag, () -> writer.writeByte(value));
    writer.endDelimited(start);
    return writer;
  }

  @Test
  void handshakeSelectsTheHighestCommonVersion() {
    assertThat(readHello(1, 9).findVersionError()).isNull();
    assertThat(readHello(1, 9).getReplyVersion()).isEqualTo(3);
    assertThat(readHello(8, 9).findVersionError())
        .isEqualTo(
            "the client supports protocol version 8 to 9, and the node 3; upgrade the nodes first");
    assertThatThrownBy(() -> Handshake.readHello(new ByteReader(new byte[16])))
        .hasMessageContaining("does not speak");
  }

  @Test
  void helloExtendsThatOfRelease040ByTheFeatureLevel() {
    byte[] earlierHello = "FRESHPIP\3\0\3".getBytes(StandardCharsets.US_ASCII);
    ByteWriter writer = new ByteWriter();
    Handshake.writeHello(null, writer);

    assertThat(writer.toByteArray()).startsWith(earlierHello);
    assertThat(Handshake.readHello(createReader(writer)).featureLevel()).isEqualTo(5);
    assertThat(Handshake.readHello(new ByteReader(earlierHello)).featureLevel()).isEqualTo(4);
  }

  @Test
  void earlierClientIsRefusedInItsOwnVersion() {
    for (int version = 1; version <= 2; version++) {
      assertThat(readHello(version, version).getReplyVersion()).isEqualTo(version);
      assertThat(readHello(version, version).findVersionError()).endsWith("upgrade the client");
    }
  }

  @Test
  void clientNamesAnOlderNodeAsTheCause() {
    ByteWriter reply = new ByteWriter();
    Handshake.writeReply(1, "expected 1", reply);
    assertThat(Handshake.readReply(createReader(reply))).endsWith("upgrade the nodes first");
  }

  @Test
  void unknownFieldsAndRequestTypesAreSkipped() {
    Request request = new Request.Inspect(1, 2);
    ByteWriter encoded = new ByteWriter();
    WireCodec.writeRequest(request, encoded);
    ByteWriter frame = appendField(encoded, 99, 7);
    frame.writeBytes(new byte[] {60, 42, 1, 2, 3});
    WireCodec.writeRequest(request, frame);

    ByteReader reader = createReader(frame);
    assertThat(WireCodec.readRequest(reader)).isEqualTo(request);
    assertThatThrownBy(() -> WireCodec.readRequest(reader))
        .isInstanceOfSatisfying(
            UnknownRequestException.class,
            exception -> assertThat(exception.getRequestId()).isEqualTo(42));
    assertThat(WireCodec.readRequest(reader)).isEqualTo(request);
  }

  @Test
  void unknownErrorCodeIsReadAsItsGeneralError() {
    Response failure = new Response.Failure(1, ErrorCode.OVERLOADED, 2, 3, "message");
    ByteWriter encoded = new ByteWriter();
    WireCodec.writeResponse(failure, encoded);
    assertThat(WireCodec.readResponse(createReader(appendField(encoded, 1, 200))))
        .isEqualTo(failure);
  }

  @Test
  void everyErrorHasAGeneralErrorThatAllClientsKnow() {
    assertThat(ErrorCode.values()).allMatch(error -> error.getGeneralError().getCode() <= 9);
    assertThat(ErrorCode.values()).extracting(ErrorCode::getCode).doesNotHaveDuplicates();
  }

  @Test
  void optionalFieldsOfAnyLengthAreFoundByTag() {
    for (int length : new int[] {0, 126, 127, 128, 16_381, 16_382, 16_384, 3_000_000}) {
      byte[] value = new byte[length];
      new SplittableRandom(length).nextBytes(value);
      ByteWriter writer = new ByteWriter(1);
      for (int tag : new int[] {1, 3, 4}) {
        writer.writeField(tag, () -> writer.writeBytes(value));
      }
      ByteReader reader = createReader(writer);
      assertThat(reader.seekField(2)).isFalse();
      assertThat(reader.seekField(3)).isTrue();
      assertThat(reader.readBytes()).isEqualTo(value);
      assertThat(reader.seekField(5)).isFalse();
      assertThat(reader.hasRemaining()).isFalse();
    }
  }
}

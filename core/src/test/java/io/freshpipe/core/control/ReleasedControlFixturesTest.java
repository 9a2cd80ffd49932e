package io.freshpipe.core.control;

import static io.freshpipe.core.transport.ReleasedPeerMessages.listFixtureNames;
import static io.freshpipe.core.transport.ReleasedPeerMessages.readFixture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.transport.PeerChannel;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.smile.SmileMapper;

class ReleasedControlFixturesTest {
  static Stream<String> listControlFixtures() {
    return listFixtureNames(PeerChannel.CONTROL, ControlMessage.class);
  }

  @ParameterizedTest
  @MethodSource("listControlFixtures")
  void controlMessageKeepsItsComponents(String name) {
    byte[] fixture = readFixture(name);

    byte[] encoded =
        ControlMessageCodec.encodeEnvelope(ControlMessageCodec.decodeEnvelope(fixture));

    assertThat(encoded[0]).as("format version").isEqualTo(fixture[0]);
    assertContainsTree(parseDocument(encoded), parseDocument(fixture));
  }

  private static JsonNode parseDocument(byte[] payload) {
    return new SmileMapper().readTree(payload, 1, payload.length - 1);
  }

  private static void assertContainsTree(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry((name, value) -> assertContainsTree(actual.path(name), value));
    } else if (expected.isArray()) {
      assertThat(actual.size()).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContainsTree(actual.path(index), expected.path(index));
      }
    } else {
      assertThat(actual).isEqualTo(expected);
    }
  }
}

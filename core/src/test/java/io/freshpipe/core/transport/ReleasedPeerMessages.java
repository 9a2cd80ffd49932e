package io.freshpipe.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Properties;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The bytes that the last release sends to its peers at feature level 1. */
public final class ReleasedPeerMessages {
  /** The message types that are sent only above feature level 1, and so have no fixture. */
  private static final Set<String> LATER_LEVEL_NAMES = Set.of();

  private ReleasedPeerMessages() {}

  /** Returns the fixture name of each record that implements {@code type}. */
  public static Stream<String> listFixtureNames(PeerChannel channel, Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses())
            .flatMap(subtype -> listFixtureNames(channel, subtype))
        : Stream.of(channel + "." + type.getSimpleName())
            .filter(name -> !LATER_LEVEL_NAMES.contains(name));
  }

  public static byte[] readFixture(String name) {
    Properties fixtures = new Properties();
    try (InputStream input =
        ReleasedPeerMessages.class.getResourceAsStream("/peer-protocol/level-1.properties")) {
      fixtures.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(fixtures.getProperty(name))
        .as("the last release cannot decode %s, so it needs a new feature level", name)
        .isNotNull();
    return HexFormat.of().parseHex(fixtures.getProperty(name));
  }

  /** Asserts that {@code transcoder} reads a whole fixture, and adds only optional fields to it. */
  public static void assertRoundTrip(String name, BiConsumer<ByteReader, ByteWriter> transcoder) {
    byte[] fixture = readFixture(name);
    ByteReader reader = new ByteReader(fixture);
    ByteWriter writer = new ByteWriter();
    transcoder.accept(reader, writer);

    assertThat(reader.hasRemaining()).as("unread bytes of %s", name).isFalse();
    assertThat(writer.toByteArray()).startsWith(fixture);
    ByteReader addedFields = new ByteReader(writer.toByteArray());
    addedFields.skipBytes(fixture.length);
    assertThat(addedFields.seekField(Integer.MAX_VALUE)).isFalse();
  }
}

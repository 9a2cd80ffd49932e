package io.freshpipe.core.node;

import static io.freshpipe.core.transport.ReleasedPeerMessages.assertRoundTrip;
import static io.freshpipe.core.transport.ReleasedPeerMessages.listFixtureNames;
import static io.freshpipe.core.transport.ReleasedPeerMessages.readFixture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.raft.Heartbeat;
import io.freshpipe.core.raft.RaftMessage;
import io.freshpipe.core.raft.RaftMessageCodec;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.core.view.BuildStatus;
import io.freshpipe.protocol.ByteReader;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A node of the last release must be able to run beside one of this build. */
class ReleasedPeerFixturesTest {
  static Stream<String> listRaftFixtures() {
    return listFixtureNames(PeerChannel.REPLICATION, RaftMessage.class);
  }

  @ParameterizedTest
  @MethodSource("listRaftFixtures")
  void raftMessageKeepsItsBytes(String name) {
    assertRoundTrip(
        name,
        (reader, writer) -> {
          writer.writeSignedVarLong(reader.readSignedVarLong());
          RaftMessage message = RaftMessageCodec.readMessage(reader);
          assertThat(name).endsWith("." + message.getClass().getSimpleName());
          RaftMessageCodec.writeMessage(message, writer);
        });
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"REPLICATION", "CONTROL", "FEED", /* level 2: */ "CLUSTER_TIME"})
  void channelWithOneMessageTypeKeepsItsBytes(PeerChannel channel) {
    String name = channel.name();
    // Decoding uses none of the poller's state.
    CommitPoller poller = new CommitPoller(null, null, null);
    switch (channel) {
      case SOURCE ->
          assertRoundTrip(
              name, (reader, writer) -> SourceWatermarks.Claim.readFrom(reader).writeTo(writer));
      case BUILD ->
          assertRoundTrip(name, (reader, writer) -> BuildStatus.readFrom(reader).writeTo(writer));
      case HEARTBEAT ->
          assertRoundTrip(name, (reader, writer) -> Heartbeat.readFrom(reader).writeTo(writer));
      case COMMIT_POLL -> assertFullyDecoded(name, poller::decodePoll);
      case COMMIT_REPORTS -> assertFullyDecoded(name, poller::decodeReports);
      default -> throw new AssertionError("channel " + name + " needs a new feature level");
    }
  }

  private static void assertFullyDecoded(String name, Function<ByteReader, ?> decoder) {
    ByteReader reader = new ByteReader(readFixture(name));
    Object _ = decoder.apply(reader);
    assertThat(reader.hasRemaining()).isFalse();
  }
}

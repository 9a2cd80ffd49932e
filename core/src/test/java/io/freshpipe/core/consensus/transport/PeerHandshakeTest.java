package io.freshpipe.core.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PeerHandshakeTest {
  private final ManualClock clock = new ManualClock();

  @Test
  void nodeWithNoMessagesRepeatsItsLostHandshakeAnswer() {
    Endpoint idle = new Endpoint(1);
    Endpoint sender = new Endpoint(2);
    idle.network.beginMessage(2, PeerChannel.CONTROL);
    idle.flushTo(sender);
    sender.flushTo(idle);
    assertThat(idle.adoptedIds).containsExactly(2);
    idle.network.sendFrames(MetadataStamp.NONE);
    idle.frames.clear();
    assertThat(sender.adoptedIds).isEmpty();

    sender.network.beginMessage(1, PeerChannel.CONTROL);
    sender.flushTo(idle);
    idle.flushTo(sender);

    assertThat(sender.adoptedIds).containsExactly(1);
  }

  private final class Endpoint implements PeerTransport, PeerNetwork.Receiver {
    final List<byte[]> frames = new ArrayList<>();
    final List<Integer> adoptedIds = new ArrayList<>();
    final PeerNetwork network;

    Endpoint(int nodeId) {
      NodeRuntime runtime =
          new NodeRuntime(
              clock, new SplittableRandom(nodeId), Runnable::run, this, null, null, null, _ -> {});
      network =
          new PeerNetwork(
              nodeId,
              PeerNetwork.drawIncarnation(runtime.random()),
              ShardId.SINGLE,
              runtime,
              _ -> false);
    }

    void flushTo(Endpoint peer) {
      clock.advanceMillis(1);
      network.sendFrames(MetadataStamp.NONE);
      frames.forEach(frame -> peer.network.decodeFrame(frame, peer).run());
      frames.clear();
    }

    @Override
    public boolean isWritable(int nodeId) {
      return true;
    }

    @Override
    public void sendFrame(int nodeId, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void updateAddresses(List<NodeAddress> nodes) {}

    @Override
    public boolean admitFrame(int peerId, MetadataStamp metadata) {
      return true;
    }

    @Override
    public void onPeerRestarted(int peerId) {
      adoptedIds.add(peerId);
    }

    @Override
    public void onIncarnationConflict(int peerId) {}

    @Override
    public void onPeerMetadata(FrameStamp stamp, MetadataStamp metadata) {}

    @Override
    public Consumer<FrameStamp> decodeMessage(PeerChannel channel, ByteReader reader) {
      return _ -> {};
    }
  }
}

package io.freshpipe.core.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.transport.PeerLink.Receipt;
import io.freshpipe.protocol.ByteReader;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private final ManualClock clock = new ManualClock();
  private final PeerLink local = new PeerLink(2, 100, ShardId.SINGLE);

  @Test
  void adoptsIncarnationOnlyAfterItEchoesAChallenge() {
    PeerLink peer = new PeerLink(1, 200, ShardId.SINGLE);

    assertThat(deliverFrame(takeFrame(peer), local)).isEqualTo(Receipt.CHALLENGED);
    assertThat(deliverFrame(takeFrame(local), peer)).isEqualTo(Receipt.ADOPTED);
    assertThat(deliverFrame(takeFrame(peer), local)).isEqualTo(Receipt.ADOPTED);
    byte[] frame = takeFrame(peer);
    assertThat(deliverFrame(frame, local)).isEqualTo(Receipt.ACCEPTED);
    assertThat(deliverFrame(frame, local)).isEqualTo(Receipt.IGNORED);
  }

  @Test
  void neverReturnsToAnOlderIncarnation() {
    PeerLink oldPeer = connectPeer(200);
    byte[] delayedFrame = takeFrame(oldPeer);
    PeerLink newPeer = connectPeer(150);

    assertThat(deliverFrame(delayedFrame, local)).isEqualTo(Receipt.IGNORED);
    assertThat(deliverFrame(takeFrame(newPeer), local)).isEqualTo(Receipt.ACCEPTED);
  }

  private PeerLink connectPeer(long incarnation) {
    PeerLink peer = new PeerLink(1, incarnation, ShardId.SINGLE);
    deliverFrame(takeFrame(peer), local);
    deliverFrame(takeFrame(local), peer);
    assertThat(deliverFrame(takeFrame(peer), local)).isEqualTo(Receipt.ADOPTED);
    return peer;
  }

  private byte[] takeFrame(PeerLink link) {
    clock.advanceMillis(1);
    return link.takeFrame(3 - link.getPeerId(), clock, MetadataStamp.NONE);
  }

  private Receipt deliverFrame(byte[] frame, PeerLink link) {
    return link.receiveHeader(
        PeerLink.Header.readFrom(new ByteReader(frame)), clock.getMonotonicNanos());
  }
}

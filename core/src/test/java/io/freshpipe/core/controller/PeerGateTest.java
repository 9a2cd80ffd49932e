package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import org.junit.jupiter.api.Test;

class PeerGateTest {
  @Test
  void peerThatRunsAtTheThirdLevelIsRefusedWithTheUpgradeSteps() {
    NodeAddress address = new NodeAddress(1, "a:4", "a:3", "http://a:1", "a:2");
    PeerGate gate = new PeerGate(new NodeInfo(address, "machine", "zone"), 0);

    assertThat(gate.admitFrame(2, createStamp(FeatureLevels.THIRD))).isFalse();
    assertThat(gate.findAnyRefusal())
        .contains("feature level 3", "release 0.4.0", "finalize-upgrade", "stop all nodes");
    assertThat(gate.admitFrame(2, createStamp(FeatureLevels.FOURTH))).isTrue();
    assertThat(gate.findAnyRefusal()).isNull();
  }

  private static MetadataStamp createStamp(int featureLevel) {
    return new MetadataStamp(1, featureLevel, HistoryId.INITIAL, true);
  }
}

package io.freshpipe.core.node;

import io.freshpipe.core.consensus.transport.PeerAdmission;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.controller.PeerGate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses the processes that any shard has retired, and those that {@code gate} refuses. */
record NodeAdmission(List<PeerNetwork> networks, PeerGate gate) implements PeerAdmission {
  @Override
  public PeerIdentity getIdentity() {
    return gate.createIdentity(networks.getFirst().getIncarnation());
  }

  @Override
  public boolean isRetired(int peerId, long incarnation) {
    for (PeerNetwork network : networks) {
      if (network.isRetired(peerId, incarnation)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public @Nullable String findRefusal(int peerId, PeerIdentity identity) {
    if (isRetired(peerId, identity.incarnation())) {
      return "the process of node " + peerId + " was replaced by a later one";
    }
    return gate.findRefusal(peerId, identity);
  }
}

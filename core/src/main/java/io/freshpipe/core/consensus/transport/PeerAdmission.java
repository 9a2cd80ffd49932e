package io.freshpipe.core.consensus.transport;

import org.jspecify.annotations.Nullable;

/**
 * Decides with which processes a node may exchange frames, files and addresses. Both ends of a
 * connection consult it. Thread-safe.
 */
public interface PeerAdmission {
  PeerIdentity getIdentity();

  /** Returns whether a later process of the peer has replaced {@code incarnation}. */
  boolean isRetired(int peerId, long incarnation);

  /** Returns why a peer's process is refused, or null. */
  @Nullable String findRefusal(int peerId, PeerIdentity identity);
}

package io.freshpipe.core.consensus.transport;

import io.freshpipe.core.consensus.raft.FrameStamp;

/** What the frames of peers say about the age of this node's metadata. */
public final class PeerMetadataVersions {
  private long highestVersion;
  private long newerVersionReceivedNanos = Long.MIN_VALUE;
  private long lastEchoNanos = Long.MIN_VALUE;

  public void recordFrame(FrameStamp stamp, long peerVersion, long ownVersion) {
    lastEchoNanos = Math.max(lastEchoNanos, stamp.echoNanos());
    if (peerVersion > ownVersion) {
      highestVersion = Math.max(highestVersion, peerVersion);
      newerVersionReceivedNanos = stamp.receivedNanos();
    }
  }

  /**
   * Returns whether a peer has sent a frame since {@code sinceNanos}. One that waited out a pause
   * does not count.
   */
  public boolean hasFrameSentSince(long sinceNanos) {
    return lastEchoNanos >= sinceNanos;
  }

  /**
   * Returns false if no frame received since {@code sinceNanos} had a version above {@code
   * ownVersion}.
   */
  public boolean hasNewerVersionSince(long sinceNanos, long ownVersion) {
    return highestVersion > ownVersion && newerVersionReceivedNanos >= sinceNanos;
  }
}

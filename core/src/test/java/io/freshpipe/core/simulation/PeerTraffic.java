package io.freshpipe.core.simulation;

import java.util.BitSet;

/** The peer frames of one process in a measurement interval. */
final class PeerTraffic {
  private final BitSet peerIds = new BitSet();
  private long sentFrameCount;
  private long receivedFrameCount;
  private long byteCount;
  private int maxSentFrameBytes;

  void recordSentFrame(int peerId, byte[] frame) {
    peerIds.set(peerId);
    sentFrameCount++;
    maxSentFrameBytes = Math.max(maxSentFrameBytes, frame.length);
    byteCount += frame.length;
  }

  void recordReceivedFrame(byte[] frame) {
    receivedFrameCount++;
    byteCount += frame.length;
  }

  /** Returns the number of nodes to which the process sent a frame. */
  int getPeerCount() {
    return peerIds.cardinality();
  }

  long getSentFrameCount() {
    return sentFrameCount;
  }

  long getReceivedFrameCount() {
    return receivedFrameCount;
  }

  /** Returns the size of all sent and received frames. */
  long getByteCount() {
    return byteCount;
  }

  int getMaxSentFrameBytes() {
    return maxSentFrameBytes;
  }
}

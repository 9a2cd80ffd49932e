package io.freshpipe.server.network;

/** The share of a connection's recent segments that the kernel has retransmitted. */
final class RetransmissionRate {
  /** Ethernet's segment size. With larger segments, the rate is underestimated. */
  private static final int SEGMENT_BYTES = 1448;

  /** Makes the counts cover about five samples. */
  private static final double DECAY = 0.8;

  /** At 5% loss, no write took over 250 ms (journal/one-node-failure.md). */
  private static final double HIGH_RATE = 0.1;

  /** One lost segment can be retransmitted twice. */
  private static final int MIN_RETRANSMISSION_COUNT = 3;

  private double segmentCount;
  private double retransmissionCount;
  private long sampledTotal;

  void recordFrame(int frameBytes) {
    segmentCount += Math.ceilDiv(frameBytes, SEGMENT_BYTES);
  }

  /** Takes the kernel's count of retransmissions since the connection opened. */
  void addSample(long retransmissionTotal) {
    retransmissionCount = DECAY * (retransmissionCount + (retransmissionTotal - sampledTotal));
    segmentCount *= DECAY;
    sampledTotal = retransmissionTotal;
  }

  boolean isHigh() {
    return retransmissionCount >= Math.max(MIN_RETRANSMISSION_COUNT, HIGH_RATE * segmentCount);
  }
}

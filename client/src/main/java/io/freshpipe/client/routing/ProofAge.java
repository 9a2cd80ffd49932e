package io.freshpipe.client.routing;

import static io.freshpipe.protocol.ClockSum.UNKNOWN_NANOS;
import static io.freshpipe.protocol.ClockSum.addDriftAllowance;
import static io.freshpipe.protocol.message.ClockReading.UNKNOWN_MACHINE;

import io.freshpipe.protocol.ClockSum;
import io.freshpipe.protocol.message.ClockBaselines;
import java.util.Arrays;
import java.util.List;

/**
 * Limits the true time from an answer's proof to the start of its read, although the clocks of the
 * node and of the client may have stopped. See journal/sum-of-clocks.md.
 *
 * @param node the node that gave the answer
 * @param clocks any nodes; those with a reading from after {@code sentAt} count
 */
record ProofAge(RemoteClock node, ClockBaselines baselines, List<RemoteClock> clocks, long sentAt) {
  /**
   * Returns the limit, or {@link ClockSum#UNKNOWN_NANOS}. A client cannot know whether it shares
   * the node's machine, so this is the larger limit of both cases.
   */
  long computeLimitNanos() {
    long nodeNanos = baselines.getUncoveredNanos();
    // A request that arrived before the proof was also sent before it.
    long beforeProofAt =
        node.getIncarnation() == baselines.arrival().incarnation()
            ? node.history.findEchoBefore(baselines.coveredNanos())
            : 0;
    long[] nanosByMachine = new long[clocks.size() + 1];
    // On one machine, the client's clock has counted no more than the node's.
    long sharedNanos =
        sumRemoteClocks(
            Math.max(beforeProofAt, sentAt - addDriftAllowance(nodeNanos)), nanosByMachine);
    long separateNanos =
        beforeProofAt > 0 ? nodeNanos + Math.max(0, sentAt - beforeProofAt) : UNKNOWN_NANOS;
    // Otherwise the other nodes' clocks cannot change the result.
    if (separateNanos > sharedNanos) {
      separateNanos = Math.min(separateNanos, sumRemoteClocks(beforeProofAt, nanosByMachine));
    }
    return Math.min(UNKNOWN_NANOS, addDriftAllowance(Math.max(separateNanos, sharedNanos)));
  }

  /**
   * Returns the limit by the nodes' clocks, if the instant {@code beforeProofAt} precedes the
   * proof.
   */
  private long sumRemoteClocks(long beforeProofAt, long[] nanosByMachine) {
    long machineId = baselines.arrival().machineId();
    Arrays.fill(nanosByMachine, UNKNOWN_NANOS);
    for (RemoteClock clock : clocks) {
      if (clock.isOnOtherMachineThan(machineId) && clock.hasReadingSince(sentAt)) {
        int index = 0;
        while (clocks.get(index).getMachineId() != clock.getMachineId()) {
          index++;
        }
        nanosByMachine[index] =
            Math.min(nanosByMachine[index], findElapsedNanos(clock, beforeProofAt));
      }
    }
    // An unknown machine is at worst the one that has counted the least time.
    boolean isUnknown = machineId == UNKNOWN_MACHINE;
    if (isUnknown) {
      Arrays.sort(nanosByMachine);
    }
    nanosByMachine[isUnknown ? 0 : clocks.size()] = baselines.getUncoveredNanos();
    return ClockSum.computeLimitNanos(nanosByMachine);
  }

  /** Counts from the last reading that the client or the node received before the proof. */
  private long findElapsedNanos(RemoteClock clock, long beforeProofAt) {
    long endNanos = clock.history.getReadingAfter(sentAt);
    var reading = clock.history.findReadingBefore(beforeProofAt);
    long elapsedNanos = reading == null ? UNKNOWN_NANOS : endNanos - reading.peerNanos();
    for (ClockBaselines.Peer peer : baselines.peers()) {
      if (peer.nodeId() == clock.nodeId && peer.incarnation() == clock.getIncarnation()) {
        elapsedNanos = Math.min(elapsedNanos, endNanos - peer.clockNanos());
      }
    }
    // A negative time shows that the proof follows the start of the read.
    return Math.max(0, elapsedNanos);
  }
}

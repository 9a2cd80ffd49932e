package io.freshpipe.core.consensus.transport;

import java.util.List;

/**
 * The peers whose wall clocks vote beside the local one, whether or not they are running.
 *
 * @param sampledIds the peers that are always polled. They can move the time by less than 1 s
 * @param allIds the peers that decide the first time and any larger move
 * @param replicaIds those of {@code allIds} whose machines have a replica node
 * @param fullPollDelayNanos how long a starting node waits for a peer's time before it polls {@code
 *     allIds}
 */
public record ClockVoterSet(
    List<Integer> sampledIds,
    List<Integer> allIds,
    List<Integer> replicaIds,
    long fullPollDelayNanos) {
  static final ClockVoterSet EMPTY = new ClockVoterSet(List.of(), List.of(), List.of(), 0);
}

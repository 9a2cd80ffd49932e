package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;

import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;

/** Two near regions and a far one. Nodes and clients are assigned to them in turn, by id. */
final class Regions {
  static final String EAST_1 = "east-1";
  static final String EAST_2 = "east-2";
  static final String WEST = "west";
  static final List<String> ZONES = List.of(EAST_1, EAST_2, WEST);

  private Regions() {}

  static String getZone(int endpointId) {
    return ZONES.get((endpointId - 1) % ZONES.size());
  }

  /** Returns half of a round trip of 0, 10 or 70 ms. */
  static long getDelayNanos(Link link) {
    String from = getZone(link.fromId());
    String to = getZone(link.toId());
    if (from.equals(to)) {
      return 0;
    }
    return (from.equals(WEST) || to.equals(WEST) ? 35 : 5) * MILLISECOND;
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.ArrayList;
import java.util.Collections;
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

  /** Regions are isolated with their clients or lose power, while the order changes. */
  static void loseRegionsUnderFaults(ScenarioContext context) {
    context.cluster.getNetwork().setDistances(Regions::getDelayNanos);
    for (int round = 0; round < 2; round++) {
      List<String> zones = new ArrayList<>(ZONES);
      Collections.shuffle(zones, context.random);
      context.cluster.sendAdminCommand(
          context.cluster.pickMachine(),
          new AdminCommand.SetLeaderZones(List.copyOf(zones.subList(0, context.random.nextInt(4)))),
          result -> context.traceStep(result.message()));
      context.runBetween(0, 4000);
      loseRegion(context, context.cluster.pickOne(ZONES), context.random.nextBoolean());
      context.runBetween(500, 12_000);
      context.endAllFaults();
    }
    context.runRandomFaults();
  }

  private static void loseRegion(ScenarioContext context, String zone, boolean losesPower) {
    context.traceStep(zone + (losesPower ? " loses power" : " is isolated"));
    List<Integer> endpointIds = new ArrayList<>(context.clientIds);
    for (SimulatedMachine machine : context.cluster.getMachines()) {
      endpointIds.add(machine.getId());
      if (losesPower && getZone(machine.getId()).equals(zone)) {
        machine.killProcess();
      }
    }
    for (int firstId : endpointIds) {
      for (int secondId : endpointIds) {
        if (getZone(firstId).equals(zone) && !getZone(secondId).equals(zone)) {
          context.cutLinks(firstId, secondId);
        }
      }
    }
  }
}

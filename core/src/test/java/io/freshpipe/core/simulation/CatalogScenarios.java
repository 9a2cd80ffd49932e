package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Promotions and recreated streams that some nodes miss. {@link CatalogProbe} checks them. */
final class CatalogScenarios {
  private static final String PIPELINE =
      """
      streams: {logins: {retention: 2h, fields: {card: string}, keys: {card: card}}}
      views:
        logins:
          version: VERSION
          entity: card
          features: {login_count: {stream: logins, function: count, window: 1h}}
      """;

  private final ScenarioContext context;
  private final CatalogProbe probe;
  private final List<Integer> nodeIds;
  private List<Integer> isolatedIds = List.of();
  private int version;

  private CatalogScenarios(ScenarioContext context) {
    this.context = context;
    probe = new CatalogProbe(context.cluster);
    nodeIds = context.cluster.getMachines().stream().map(SimulatedMachine::getId).toList();
  }

  static void changeCatalogDuringCut(ScenarioContext context) {
    CatalogScenarios scenario = new CatalogScenarios(context);
    scenario.promoteNewVersion();
    scenario.probe.start();
    for (int round = 0; round < 2; round++) {
      context.runBetween(500, 1500);
      scenario.isolateNodes();
      if (context.random.nextBoolean()) {
        scenario.dropStream();
      }
      scenario.promoteNewVersion();
      scenario.reconnectNodes();
    }
    scenario.probe.stop();
  }

  /** Cuts off one node, or two that still reach each other. */
  private void isolateNodes() {
    isolatedIds =
        Stream.generate(() -> context.cluster.pickOne(nodeIds))
            .limit(nodeIds.size() > 4 ? context.random.nextInt(1, 3) : 1)
            .toList();
    context.traceStep("isolating nodes " + isolatedIds);
    for (int isolatedId : isolatedIds) {
      listConnectedIds().forEach(nodeId -> context.cutLinks(isolatedId, nodeId));
    }
  }

  /** Unequal delays let a proof from one peer arrive before the metadata from another. */
  private void reconnectNodes() {
    for (int isolatedId : isolatedIds) {
      context
          .cluster
          .getNetwork()
          .delayLink(
              new Link(isolatedId, context.cluster.pickOne(listConnectedIds())),
              context.random.nextLong(300) * MILLISECOND,
              SECOND);
    }
    context.endAllFaults();
    context.runBetween(1000, 1500);
  }

  private void dropStream() {
    probe.allowUnknownView();
    if (runCommand(new AdminCommand.DropView(CatalogProbe.NAME))) {
      probe.requireViewId(getCatalog().nextViewId());
    }
    if (runCommand(new AdminCommand.DropStream(CatalogProbe.NAME))) {
      probe.requireStreamId(getCatalog().nextStreamId());
    }
  }

  private void promoteNewVersion() {
    runCommand(new AdminCommand.Apply(PIPELINE.replace("VERSION", String.valueOf(++version)), 0));
    if (context.runUntil(5000, () -> findView() != null && findView().state() == ViewState.READY)
        && runCommand(new AdminCommand.Promote(CatalogProbe.NAME, version, /* force= */ true))) {
      probe.requireViewId(findView().definition().id());
      probe.forbidUnknownView();
    }
  }

  /** Returns whether the command succeeded. */
  private boolean runCommand(AdminCommand command) {
    List<AdminResult> results = new ArrayList<>();
    context.cluster.sendAdminCommand(
        context.getMachine(context.cluster.pickOne(listConnectedIds())), command, results::add);
    context.requireProgress("a command is answered", () -> !results.isEmpty());
    context.traceStep(results.getFirst().message());
    return results.getFirst().status() == AdminResult.Status.OK;
  }

  private List<Integer> listConnectedIds() {
    return nodeIds.stream().filter(nodeId -> !isolatedIds.contains(nodeId)).toList();
  }

  private ViewEntry findView() {
    return getCatalog().findView(CatalogProbe.NAME, version);
  }

  private Catalog getCatalog() {
    return context.cluster.getNewestMetadata().catalog();
  }
}

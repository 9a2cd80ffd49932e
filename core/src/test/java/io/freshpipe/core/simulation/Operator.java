package io.freshpipe.core.simulation;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Adds fields and a key, erases keys, and applies, pauses, promotes and drops view versions with
 * random features.
 */
final class Operator {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<String, Integer> newestVersionsByView = new HashMap<>();
  private int versionCount = 1;
  private boolean addsVersions = true;
  private FeatureModel keptFeature;
  private int requestedFieldCount;
  private int confirmedFieldCount;

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
  }

  /** Returns how many of {@link SimulatedPipeline#ADDED_FIELDS} an {@code apply} has confirmed. */
  int getConfirmedFieldCount() {
    return confirmedFieldCount;
  }

  void addField() {

    requestedFieldCount = Math.min(confirmedFieldCount + 1, SimulatedPipeline.ADDED_FIELDS.size());
    int fieldCount = requestedFieldCount;
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        new AdminCommand.Apply(SimulatedPipeline.formatStreams(fieldCount), 0),
        result -> {
          if (result.status() == AdminResult.Status.OK) {
            confirmedFieldCount = Math.max(confirmedFieldCount, fieldCount);
          }
        });
  }

  /** Does nothing once the key exists. The command is refused during a split. */
  void addKey() {
    if (cluster.getNewestMetadata().catalog().findView("ip", 1) == null) {
      cluster.sendAdminCommand(
          cluster.pickMachine(),
          new AdminCommand.Apply(SimulatedPipeline.NEW_KEY_FILE, 0),
          _ -> {});
    }
  }

  void eraseKey(TransferWorkload transfers, boolean isUrgent) {
    String entity = random.nextInt(3) == 0 ? "ip" : "account";
    AdminCommand.Erase command =
        new AdminCommand.Erase(
            entity,
            transfers.pickKeyToErase(entity),
            isUrgent,
            random.nextLong(),
            random.nextLong());
    Runnable recordSuccess = transfers.getHistory().beginErasure(command);
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        command,
        result -> {
          if (result.status() == AdminResult.Status.OK) {
            recordSuccess.run();
          }
        });
  }

  /** An erasure's batch waits for a paused replay. */
  void resumePausedViews() {
    for (ViewEntry view : cluster.getNewestMetadata().catalog().views()) {
      if (view.state() == ViewState.PAUSED) {
        cluster.sendAdminCommand(
            cluster.pickMachine(),
            new AdminCommand.Resume(view.definition().name(), view.definition().version()),
            _ -> {});
      }
    }
  }

  /** From now on, each version adds two short features, and keeps one of the previous two. */
  void startReplacingFeatures() {
    keptFeature = SimulatedPipeline.drawPingFeature(cluster);
  }

  void operateViews() {
    if (cluster.getNewestMetadata().catalog().regrouping() != null && random.nextInt(5) > 0) {
      return;
    }
    String entity = keptFeature == null ? cluster.pickOne(SimulatedPipeline.ENTITIES) : "card";
    operateView(entity);
  }

  /** Does nothing while features are replaced, since a replay would pause their regrouping. */
  void operateGroupedView() {
    if (keptFeature == null) {
      operateView(SimulatedPipeline.GROUPED_VIEW);
    }
  }

  /** Lets the replays end, since any of them pauses a regrouping. */
  void stopAddingVersions() {
    addsVersions = false;
  }

  private void operateView(String entity) {
    if (!addsVersions) {
      return;
    }
    List<ViewEntry> inactiveVersions =
        listVersions(entity).stream().filter(view -> !view.active()).toList();
    AdminCommand command =
        inactiveVersions.isEmpty()
            ? createVersion(entity)
            : changeVersion(cluster.pickOne(inactiveVersions));
    cluster.sendAdminCommand(cluster.pickMachine(), command, _ -> {});
  }

  List<ViewEntry> listVersions(String view) {
    return cluster.getNewestMetadata().catalog().views().stream()
        .filter(entry -> entry.definition().name().equals(view))
        .toList();
  }

  private AdminCommand createVersion(String entity) {
    List<FeatureModel> features =
        keptFeature == null
            ? SimulatedPipeline.drawFeatures(cluster, entity, requestedFieldCount)
            : replaceFeatures();
    cluster
        .getObserver()
        .getViews()
        .addVersion(
            new ViewHistory.Version(entity, ++versionCount),
            features,
            cluster.getTimeline().getWallMillis());
    newestVersionsByView.put(entity, versionCount);
    return new AdminCommand.Apply(
        SimulatedPipeline.createFile(entity, versionCount, features, requestedFieldCount),
        random.nextBoolean() ? 0 : random.nextInt(200, 2000),
        /* rebuild= */ keptFeature == null && random.nextInt(3) == 0,
        /* dryRun= */ false);
  }

  private List<FeatureModel> replaceFeatures() {
    Set<FeatureModel> features = new LinkedHashSet<>(SimulatedPipeline.listBaseFeatures("card"));
    features.add(keptFeature);
    features.add(SimulatedPipeline.drawPingFeature(cluster));
    keptFeature = SimulatedPipeline.drawPingFeature(cluster);
    features.add(keptFeature);
    return List.copyOf(features);
  }

  private AdminCommand changeVersion(ViewEntry view) {
    String name = view.definition().name();
    int version = view.definition().version();
    return switch (view.state()) {
      case READY ->
          version == newestVersionsByView.getOrDefault(name, 1) || random.nextInt(3) == 0
              ? new AdminCommand.Promote(name, version, /* force= */ true)
              : new AdminCommand.Drop(name, version);
      case REPLAYING ->
          random.nextInt(4) == 0
              ? new AdminCommand.Pause(name, version)
              : new AdminCommand.Resume(name, version);
      case PAUSED ->
          random.nextInt(4) == 0
              ? new AdminCommand.Cancel(name, version)
              : new AdminCommand.Resume(name, version);
      case FAILED -> new AdminCommand.Cancel(name, version);
    };
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** The steps of a run in which the operator erases keys and adds one, beside any scenario. */
final class KeyChanges {
  private static final long SCRUB_TIMEOUT_NANOS = 180 * SECOND;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final TransferWorkload transfers;
  private final BiConsumer<String, BooleanSupplier> progressCheck;

  KeyChanges(
      SimulatedCluster cluster,
      List<SimulatedClient> clients,
      Workload workload,
      ClientHistory clientHistory,
      BiConsumer<String, BooleanSupplier> progressCheck) {
    this.cluster = cluster;
    this.workload = workload;
    this.progressCheck = progressCheck;
    transfers = new TransferWorkload(cluster, clients, clientHistory);
  }

  void applyPipeline() {
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        new AdminCommand.Apply(SimulatedPipeline.TRANSFERS_FILE, 0),
        _ -> {});
    progressCheck.accept(
        "the views of transfers are ready", () -> isViewReady("account") && isViewReady("device"));
  }

  void start() {
    new SimulatedRekeyWorkers(
            cluster, cluster.getRandom().nextInt(10, 200), UnaryOperator.identity())
        .startWorkers();
    workload.startKeyChanges(transfers);
  }

  /** Requires that the rekey and at least one erasure complete, after the faults and the load. */
  void finishChanges() {
    repeatUntil(
        "the new key's view is ready", workload.getOperator()::addKey, () -> isViewReady("ip"));
    progressCheck.accept("transfers are acknowledged", () -> !transfers.hasPendingWrites());
    while (getErasures().lastId() == 0
        || getErasures().progress().purgedId() < getErasures().lastId()) {
      long purgedId = getErasures().progress().purgedId();
      repeatUntil(
          "a batch of erasures completes",
          this::unblockBatch,
          () -> getErasures().progress().purgedId() > purgedId);
    }
  }

  private void unblockBatch() {
    workload.getOperator().resumePausedViews();
    Erasures erasures = getErasures();
    long requestedId = Math.max(erasures.progress().urgentId(), erasures.progress().batchId());
    // Without an urgent erasure, the next batch would wait for a day.
    if (erasures.lastId() == 0 || requestedId < erasures.lastId()) {
      workload.getOperator().eraseKey(transfers, true);
    }
  }

  /** Requires exact answers from the clients and every replica, and no copy of an erased key. */
  void checkFinalState() {
    transfers.getHistory().markFinal();
    int[] freshCount = {0};
    for (KeyRead read : transfers.getAllReads()) {
      transfers.probeReplicas(read);
      requireFreshRead(read, () -> freshCount[0]++);
      if (transfers.getHistory().isFullyErased(read.key())) {
        checkPurged(read.key());
      }
    }
    progressCheck.accept(
        "reads of transfers are answered", () -> freshCount[0] == transfers.getAllReads().size());
  }

  private void requireFreshRead(KeyRead read, Runnable onSuccess) {
    transfers.readKey(
        read,
        true,
        result -> {
          if (result.status() == ReadStatus.FRESH) {
            onSuccess.run();
          } else if (result.cause() == ReadCause.CLUSTER_RESTORED) {
            requireFreshRead(read, onSuccess);
          } else {
            throw new InvariantViolation("progress", "after the faults, a read gave " + result);
          }
        });
  }

  private void checkPurged(String key) {
    // The operator must destroy the disk of a removed node.
    List<SimulatedMachine> members =
        cluster.getMachines().stream()
            .filter(
                machine ->
                    cluster.getNewestMetadata().findNode(machine.getId()).state()
                        != NodeState.REMOVED)
            .toList();
    List<String> copies = findCopiesAfterScrub(members, key);
    if (!copies.isEmpty()) {
      throw new InvariantViolation(
          "no file has an erased key",
          key + " is in " + copies + " after " + transfers.getHistory().describeKey(key));
    }
  }

  /**
   * A damaged page that no task reads stays until the scrubber finds it, after a minute or more.
   */
  private List<String> findCopiesAfterScrub(List<SimulatedMachine> members, String key) {
    long deadlineNanos = cluster.getTimeline().getNowNanos() + SCRUB_TIMEOUT_NANOS;
    while (true) {
      try {
        return KeySearch.findCopies(cluster, members, key);
      } catch (IOException e) {
        if (!(e.getCause() instanceof MalformedDataException)
            || cluster.getTimeline().getNowNanos() > deadlineNanos) {
          throw new UncheckedIOException(e);
        }

        cluster.getTimeline().runFor(SECOND);
      }
    }
  }

  /** Runs {@code action} once a second, since a command can be refused or lost. */
  private void repeatUntil(String goal, Runnable action, BooleanSupplier condition) {
    long[] dueNanos = {0};
    progressCheck.accept(
        goal,
        () -> {
          if (condition.getAsBoolean()) {
            return true;
          }
          if (cluster.getTimeline().getNowNanos() >= dueNanos[0]) {
            dueNanos[0] = cluster.getTimeline().getNowNanos() + SECOND;
            action.run();
          }
          return false;
        });
  }

  private boolean isViewReady(String name) {
    ViewEntry view = getCatalog().findView(name, 1);
    return view != null && view.state() == ViewState.READY;
  }

  private Erasures getErasures() {
    return getCatalog().getErasures();
  }

  private Catalog getCatalog() {
    return cluster.getNewestMetadata().catalog();
  }
}

package io.freshpipe.core.simulation;

import io.freshpipe.core.operations.rekey.RekeyWorker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Starts a {@link RekeyWorker} with its own client in every process, as the server does. */
final class SimulatedRekeyWorkers {
  private final SimulatedCluster cluster;
  private final long rangeOffsets;
  private final UnaryOperator<RekeyWorker.Copier> wrapCopier;
  private final Set<SimulatedProcess> workerProcesses = new HashSet<>();
  private final List<SimulatedClient> clients = new ArrayList<>();

  SimulatedRekeyWorkers(
      SimulatedCluster cluster, long rangeOffsets, UnaryOperator<RekeyWorker.Copier> wrapCopier) {
    this.cluster = cluster;
    this.rangeOffsets = rangeOffsets;
    this.wrapCopier = wrapCopier;
  }

  long countScanPageBytes() {
    return clients.stream().mapToLong(SimulatedClient::getScanPageBytes).sum();
  }

  /** Also starts them in the processes that start later. */
  void startWorkers() {
    for (SimulatedMachine machine : cluster.getMachines()) {
      SimulatedProcess process = machine.getProcess();
      if (process != null && workerProcesses.add(process)) {
        SimulatedClient client = new SimulatedClient(cluster, machine.getId());
        clients.add(client);
        client.moveToProcess(process);
        RekeyWorker.Copier copier =
            wrapCopier.apply(
                (range, callback) ->
                    client.runOnLoop(() -> client.getCore().copyRange(range, callback)));
        process.runOnLoop(() -> process.getNode().startRekeyWorker(copier, rangeOffsets));
      }
    }
    cluster.getTimeline().schedule(50 * Timeline.MILLISECOND, this::startWorkers);
  }
}

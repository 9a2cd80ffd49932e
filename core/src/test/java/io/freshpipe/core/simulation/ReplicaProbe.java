package io.freshpipe.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadArgumentEncoder;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.Map;
import java.util.function.Consumer;

/** Reads a key from every replica and index node, of which a client would ask only the fastest. */
final class ReplicaProbe {
  private ReplicaProbe() {}

  interface Listener {
    void onAnswer(int nodeId, ViewDefinition view, Response.Context context, Features features);
  }

  /**
   * Sends a read for the given version, or else for each one, and passes the answers to {@code
   * checker}.
   */
  static void readAllReplicas(SimulatedCluster cluster, KeyRead read, FeatureChecker checker) {
    readAllReplicas(
        cluster,
        read,
        (nodeId, view, context, features) ->
            checker.addAnswer(
                view.name(),
                view.version(),
                new FeatureChecker.Answer(
                    nodeId,
                    read.key(),
                    read.group(),
                    context.offset(),
                    context.evaluatedAt(),
                    features)));
  }

  static void readAllReplicas(SimulatedCluster cluster, KeyRead read, Listener listener) {
    byte[] key = read.key().getBytes(UTF_8);
    for (ViewEntry entry : cluster.getNewestMetadata().catalog().views()) {
      ViewDefinition view = entry.definition();
      if (!view.name().equals(read.view())
          || entry.state() != ViewState.READY
          || (read.version() != Catalog.ACTIVE_VERSION && read.version() != view.version())) {
        continue;
      }
      int partition =
          Partitioner.computePartition(
              view.entityId(), key, cluster.getNewestMetadata().getPartitionCount());
      Request request =
          new Request.Read(1, partition, view.name(), view.version(), key, 0, false, 0)
              .withArguments(ReadArgumentEncoder.encode(view, read, Map.of()));
      for (SimulatedMachine machine : cluster.getMachines()) {
        Consumer<Response> reply =
            response -> {
              if (response instanceof Response.Context context) {
                listener.onAnswer(
                    machine.getId(), view, context, new Features(view, context.features()));
              }
            };
        SimulatedProcess process = machine.getProcess();
        if (process != null && process.isRunning()) {
          process.runOnLoop(() -> process.getNode().onClientRequest(request, reply));
        }
      }
    }
  }
}

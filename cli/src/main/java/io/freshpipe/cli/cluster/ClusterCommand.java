package io.freshpipe.cli.cluster;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster} commands. */
@Command(
    name = "cluster",
    description = "Runs a cluster of node processes on this machine.",
    footer = {
      "%nExamples:",
      "  freshpipe cluster up --data-dir data",
      "  freshpipe cluster down --data-dir data"
    },
    subcommands = ClusterUpCommand.class)
public final class ClusterCommand {

  private static final String WAIT_DESCRIPTION =
      "Returns when the node is ready, not when it is running.";

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  @Command(
      name = "start-node",
      description = "Starts a node again, after stopping it if it is running.",
      footer = {"%nExample:", "  freshpipe cluster start-node --node 2 --wait"})
  void startNode(
      @Mixin DirectoryOption directory,
      @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id.")
          int nodeId,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean waitUntilReady)
      throws IOException {
    LocalCluster cluster = LocalCluster.openCluster(directory.path);
    cluster.restartNode(nodeId);
    reportStart(cluster, nodeId, waitUntilReady);
  }

  @Command(
      name = "add-node",
      description = "Starts a new node, which joins the cluster.",
      footer = {"%nExample:", "  freshpipe cluster add-node --wait"})
  void addNode(
      @Mixin DirectoryOption directory,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean waitUntilReady)
      throws IOException {
    LocalCluster cluster = LocalCluster.openCluster(directory.path);
    reportStart(cluster, cluster.addNode().id(), waitUntilReady);
  }

  @Command(
      name = "down",
      description = "Stops all nodes, and keeps their data.",
      footer = {"%nExample:", "  freshpipe cluster down --data-dir data"})
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    int stoppedCount = LocalCluster.openCluster(directory.path).stopAllNodes();
    spec.commandLine().getOut().println("Stopped " + stoppedCount + " running nodes.");
  }

  private void reportStart(LocalCluster cluster, int nodeId, boolean waitUntilReady)
      throws IOException {
    if (waitUntilReady) {
      cluster.waitUntilReady(nodeId);
    }
    spec.commandLine().getOut().println(describeNode(cluster.getNode(nodeId)));
  }

  static String describeNode(LocalNode node) {
    return "node %d  pid %d  %s  kafka %s  client %s"
        .formatted(
            node.id(), node.pid(), node.httpUrl(), node.kafkaAddress(), node.clientAddress());
  }
}

package io.freshpipe.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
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
  static final String DEFAULT_DIRECTORY = "data";
  static final String DIRECTORY_DESCRIPTION = "The cluster's directory. Default: ${DEFAULT-VALUE}.";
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
      @Option(
              names = "--data-dir",
              paramLabel = "DIR",
              defaultValue = DEFAULT_DIRECTORY,
              description = DIRECTORY_DESCRIPTION)
          Path directory,
      @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's id.")
          int nodeId,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean waitUntilReady)
      throws IOException {
    LocalCluster cluster = LocalCluster.openCluster(directory);
    cluster.restartNode(nodeId);
    reportStart(cluster, nodeId, waitUntilReady);
  }

  @Command(
      name = "add-node",
      description = "Starts a new node, which joins the cluster.",
      footer = {"%nExample:", "  freshpipe cluster add-node --wait"})
  void addNode(
      @Option(
              names = "--data-dir",
              paramLabel = "DIR",
              defaultValue = DEFAULT_DIRECTORY,
              description = DIRECTORY_DESCRIPTION)
          Path directory,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean waitUntilReady)
      throws IOException {
    LocalCluster cluster = LocalCluster.openCluster(directory);
    reportStart(cluster, cluster.addNode().id(), waitUntilReady);
  }

  @Command(
      name = "down",
      description = "Stops all nodes, and keeps their data.",
      footer = {"%nExample:", "  freshpipe cluster down --data-dir data"})
  void stopCluster(
      @Option(
              names = "--data-dir",
              paramLabel = "DIR",
              defaultValue = DEFAULT_DIRECTORY,
              description = DIRECTORY_DESCRIPTION)
          Path directory)
      throws IOException {
    int stoppedCount = LocalCluster.openCluster(directory).stopAllNodes();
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

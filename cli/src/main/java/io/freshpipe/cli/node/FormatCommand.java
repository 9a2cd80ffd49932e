package io.freshpipe.cli.node;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code format} command. */
@Command(
    name = "format",
    description =
        "Creates a founding node's storage. Run it once on each founding node of a new cluster.",
    footer = {"%nExample:", "  freshpipe format --config node.yaml --partitions 60"})
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public class FormatCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description =
          "The number of partitions, equal on all founding nodes. Default: the configuration's.")
  @Nullable Integer requestedPartitionCount;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfigFile.readConfig(configOption.path);
    Integer partitionCount =
        requestedPartitionCount == null ? config.partitionCount() : requestedPartitionCount;
    if (partitionCount == null) {
      throw new CommandException(
          "--partitions is required, since " + configOption.path + " has no key 'partitions'");
    }
    formatNode(config, partitionCount);
    spec.commandLine()
        .getOut()
        .println(
            "Formatted %s for node %d of cluster %s, with %d partitions."
                .formatted(
                    config.dataDirectory(),
                    config.getNodeId(),
                    config.clusterId(),
                    partitionCount));
    return ExitCode.OK;
  }

  protected void formatNode(NodeConfig config, int partitionCount) throws IOException {
    new StorageFormatter(config, partitionCount).formatStorage(config);
  }
}

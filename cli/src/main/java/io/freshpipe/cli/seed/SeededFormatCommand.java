package io.freshpipe.cli.seed;

import io.freshpipe.cli.node.FormatCommand;
import io.freshpipe.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench format} command. */
@Command(
    name = "format",
    description = "Creates a founding node's storage with a template's history and rows.",
    footer = {"%nExample:", "  freshpipe bench format --config node.yaml --seeded-history day-35"})
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class SeededFormatCommand extends FormatCommand {
  @Option(
      names = "--seeded-history",
      paramLabel = "DIR",
      required = true,
      description = "The output of 'bench seed', on the file system of data_dir.")
  Path templateDirectory;

  @Mixin ReplayedPercentOption replayedPercent;

  @Override
  protected void formatNode(NodeConfig config, int partitionCount) throws IOException {
    new SeededFormatter(SeedTemplate.open(templateDirectory), replayedPercent.toReplays())
        .formatNodes(List.of(config), partitionCount);
  }
}

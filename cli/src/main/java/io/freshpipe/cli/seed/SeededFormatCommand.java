package io.freshpipe.cli.seed;

import io.freshpipe.cli.CommandException;
import io.freshpipe.cli.node.FormatCommand;
import io.freshpipe.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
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

  @Option(
      names = "--replayed-percent",
      paramLabel = "N",
      split = ",",
      description =
          "Adds a paused replay of each view, finished in this share of the partitions. Equal on all nodes."
              + " A list has a share for each view, in the workload's order, and repeats if it is shorter.")
  List<Double> replayedPercents = List.of();

  @Override
  protected void formatNode(NodeConfig config, int partitionCount) throws IOException {
    for (double percent : replayedPercents) {
      if (!(percent >= 0 && percent <= 100)) {
        throw new CommandException("--replayed-percent must be from 0 to 100, but is " + percent);
      }
    }
    new SeededFormatter(SeedTemplate.open(templateDirectory), replayedPercents)
        .formatNodes(List.of(config), partitionCount);
  }
}

package io.freshpipe.cli.seed;

import io.freshpipe.bench.workload.SeededReplays;
import io.freshpipe.cli.error.CommandException;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that {@code bench} and {@code bench format} must have in common. */
public final class ReplayedPercentOption {
  @Option(
      names = "--replayed-percent",
      paramLabel = "N",
      split = ",",
      description =
          "With --seeded-history, each view has a paused replay, finished in this share of the partitions."
              + " Equal on all nodes and generators."
              + " A list has a share for each view, in the workload's order, and repeats if it is shorter.")
  List<Double> percents = List.of();

  public SeededReplays toReplays() {
    for (double percent : percents) {
      if (!(percent >= 0 && percent <= 100)) {
        throw new CommandException("--replayed-percent must be from 0 to 100, but is " + percent);
      }
    }
    return new SeededReplays(percents);
  }
}

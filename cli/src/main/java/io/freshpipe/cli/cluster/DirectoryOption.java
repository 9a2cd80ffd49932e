package io.freshpipe.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a local cluster. */
final class DirectoryOption {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
  Path path = Path.of("data");
}

package io.freshpipe.cli.node;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option of the commands that act on one node. */
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class ConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's YAML configuration.")
  Path path;
}

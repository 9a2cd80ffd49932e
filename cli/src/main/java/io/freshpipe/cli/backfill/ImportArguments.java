package io.freshpipe.cli.backfill;

import io.freshpipe.cli.admin.ClientOptions;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that {@code backfill} and {@code table load} share. Argument 0 is the target. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ImportArguments {
  @Mixin ClientOptions options;
  @Mixin InputOptions inputOptions;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "The files or dataset directories, imported in this order.")
  List<Path> files;

  @Option(
      names = "--dry-run",
      description = "Checks every row against the definition, and writes nothing.")
  boolean isDryRun;
}

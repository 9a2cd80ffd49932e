package io.freshpipe.cli;

import io.freshpipe.cli.admin.AcceptLossCommand;
import io.freshpipe.cli.admin.ApplyCommand;
import io.freshpipe.cli.admin.BackupCommand;
import io.freshpipe.cli.admin.DrainCommand;
import io.freshpipe.cli.admin.DropCommand;
import io.freshpipe.cli.admin.EraseCommand;
import io.freshpipe.cli.admin.FinalizeUpgradeCommand;
import io.freshpipe.cli.admin.GetCommand;
import io.freshpipe.cli.admin.PipelineCommand;
import io.freshpipe.cli.admin.RecoverCommand;
import io.freshpipe.cli.admin.RejectedRecordsCommand;
import io.freshpipe.cli.admin.ReplayCommand;
import io.freshpipe.cli.admin.SetLeaderZonesCommand;
import io.freshpipe.cli.admin.SplitPartitionsCommand;
import io.freshpipe.cli.admin.StatusCommand;
import io.freshpipe.cli.admin.ViewCommand;
import io.freshpipe.cli.backfill.BackfillCommand;
import io.freshpipe.cli.backfill.TableCommand;
import io.freshpipe.cli.bench.BenchCommand;
import io.freshpipe.cli.bench.DemoCommand;
import io.freshpipe.cli.cluster.ClusterCommand;
import io.freshpipe.cli.deploy.ChartCommand;
import io.freshpipe.cli.deploy.InitCommand;
import io.freshpipe.cli.export.CompareCommand;
import io.freshpipe.cli.export.ExplainCommand;
import io.freshpipe.cli.export.ExportCommand;
import io.freshpipe.cli.export.TrainingSetCommand;
import io.freshpipe.cli.node.FormatCommand;
import io.freshpipe.cli.node.NodeCommand;
import io.freshpipe.cli.node.RestoreCommand;
import io.freshpipe.cli.pipelinetest.TestCommand;
import io.freshpipe.cli.sidecar.SidecarCommand;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code freshpipe} command. It exits 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "freshpipe",
    description = "Serves per-key decision context with a proven staleness bound.",
    footer = {
      "%nExamples:",
      "  freshpipe demo",
      "  freshpipe cluster up --nodes 3",
      "  freshpipe apply pipeline.yaml --wait",
      "  freshpipe get card_activity c-17",
      "  freshpipe cluster down"
    },
    version = "freshpipe 0.5.0",
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          BenchCommand.class,
          ClusterCommand.class,
          InitCommand.class,
          NodeCommand.class,
          SidecarCommand.class,
          ChartCommand.class,
          FormatCommand.class,
          ApplyCommand.class,
          ReplayCommand.class,
          ViewCommand.Promote.class,
          DropCommand.class,
          BackfillCommand.class,
          TableCommand.class,
          GetCommand.class,
          TrainingSetCommand.class,
          ExplainCommand.class,
          ExportCommand.class,
          CompareCommand.class,
          PipelineCommand.class,
          TestCommand.class,
          StatusCommand.class,
          RejectedRecordsCommand.class,
          AcceptLossCommand.class,
          DrainCommand.class,
          RecoverCommand.class,
          SplitPartitionsCommand.class,
          SetLeaderZonesCommand.class,
          FinalizeUpgradeCommand.class,
          BackupCommand.class,
          EraseCommand.class,
          RestoreCommand.class,
          CompletionCommand.class);

  // Not the standard help mixin: its --version would be inherited by commands that define their
  // own.
  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  @CommandLine.Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    AddressCache.configureLifetimes();
    CommandLine commandLine = createCommandLine(selectCommands(arguments));
    try {
      System.exit(commandLine.execute(arguments));
    } catch (OutOfMemoryError e) {
      System.exit(reportFailure(e, commandLine));
    }
  }

  /** Inspecting every command takes half a second. Only help and completion need all of them. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    for (Class<?> command : arguments.length == 0 ? List.<Class<?>>of() : COMMANDS) {
      if (command != CompletionCommand.class
          && command.getAnnotation(CommandLine.Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }

  /** Returns the command tree with its error handling. Tests redirect its output. */
  public static CommandLine createCommandLine() {
    return createCommandLine(COMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    CommandLine commandLine = new CommandLine(new Main());
    commands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("error: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    if (!command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    } else {
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Throwable exception, CommandLine command) {
    command.getErr().println("error: " + describeFailure(exception));
    if (System.getenv("FRESHPIPE_DEBUG") != null) {
      exception.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return ExitCode.SOFTWARE;
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    if (cause != null && (message == null || message.equals(cause.toString()))) {
      return describeFailure(cause);
    }
    return switch (failure) {
      case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case FileSystemException other when other.getReason() == null -> other.toString();
      case OutOfMemoryError _ ->
          "out of memory (%s) with a Java heap of %d MiB; raise -Xmx in FRESHPIPE_JAVA_OPTIONS"
              .formatted(message, Runtime.getRuntime().maxMemory() >> 20);
      case NullPointerException _, IndexOutOfBoundsException _, ClassCastException _ ->
          "internal error: " + failure + " (set FRESHPIPE_DEBUG=1 for the stack trace)";
      default -> message == null ? failure.toString() : message;
    };
  }
}

package io.freshpipe.cli;

import java.io.PrintWriter;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code completion} command. */
@Command(
    name = "completion",
    description = "Prints a completion script for bash and zsh.",
    footer = {"%nExample:", "  source <(freshpipe completion)"})
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
final class CompletionCommand implements Runnable {
  @Spec CommandSpec spec;

  @Override
  public void run() {
    PrintWriter output = spec.commandLine().getOut();
    output.print(AutoComplete.bash(spec.root().name(), spec.root().commandLine()));
    output.flush();
  }
}

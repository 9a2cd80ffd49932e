package io.freshpipe.cli.node;

import io.freshpipe.server.NodeServer;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.process.FatalErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code node} command. */
@Command(
    name = "node",
    description =
        "Runs one node in the foreground. SIGTERM hands over its leaderships and stops it.",
    footer = {"%nExample:", "  freshpipe node --config /etc/freshpipe/node.yaml"})
public final class NodeCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's YAML configuration.")
  Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
    NodeServer server = new NodeServer(NodeConfigFile.readConfig(configFile));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  server.prepareExit();
                  // A requested stop is a success; the JVM would exit with 128 plus the signal's
                  // number.
                  Runtime.getRuntime().halt(ExitCode.OK);
                },
                "shutdown"));
    Thread.currentThread().join();
    return ExitCode.OK;
  }
}

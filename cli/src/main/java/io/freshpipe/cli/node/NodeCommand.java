package io.freshpipe.cli.node;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.server.NodeServer;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.process.FatalErrors;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** The {@code node} command. */
@Command(
    name = "node",
    description =
        "Runs one node in the foreground. SIGTERM hands over its leaderships and stops it.",
    footer = {"%nExample:", "  freshpipe node --config /etc/freshpipe/node.yaml"})
public final class NodeCommand implements Callable<Integer> {
  @Mixin ConfigOption configOption = new ConfigOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
    HeapBudget.checkNodeHeapSize(Runtime.getRuntime().maxMemory());
    NodeServer server = new NodeServer(NodeConfigFile.readConfig(configOption.path));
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

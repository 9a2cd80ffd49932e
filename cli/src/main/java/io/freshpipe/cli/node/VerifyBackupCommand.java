package io.freshpipe.cli.node;

import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.objects.ObjectStores;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code backup verify} command. It reads the store directly, so it loads no node. */
@Command(
    name = "verify",
    description =
        "Reads every byte of a backup from the object_store of a node's configuration, and compares its checksums.",
    footer = {
      "%nExample:",
      "  freshpipe backup verify 1799496000-3f9a1c0d5e7b2a46 --config node.yaml"
    })
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class VerifyBackupCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConfigOption configOption = new ConfigOption();

  @Parameters(paramLabel = "ID", description = "An id from 'backup create'.")
  String id;

  @Override
  public Integer call() throws IOException {
    long byteCount =
        ObjectStores.openBackups(NodeConfigFile.readObjectStore(configOption.path))
            .verifyContents(id);
    spec.commandLine().getOut().printf("Backup %s is intact: %d bytes were read.%n", id, byteCount);
    return ExitCode.OK;
  }
}

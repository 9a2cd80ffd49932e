package io.freshpipe.cli.node;

import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.objects.ObjectStores;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code backup set-role} command. It writes to the store directly, so it needs no node. */
@Command(
    name = "set-role",
    description =
        "Records whether a restored cluster replaces its source, in the object_store of a node's configuration.",
    footer = {
      "%nExample:",
      "  freshpipe backup set-role latest-58-3f9a1c0d5e7b2a46 replacement --config node.yaml"
    })
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class SetRoleCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConfigOption configOption = new ConfigOption();

  @Parameters(
      index = "0",
      paramLabel = "ID",
      description = "The cluster's latest-... id from 'backup list', or the id in an error.")
  String id;

  @Parameters(index = "1", paramLabel = "ROLE", description = "rehearsal or replacement.")
  RestoreRole role;

  @Override
  public Integer call() throws IOException {
    ObjectStores.openBackups(NodeConfigFile.readObjectStore(configOption.path)).setRole(id, role);
    spec.commandLine()
        .getOut()
        .printf("Cluster %s is a %s.%n", id, role.name().toLowerCase(Locale.ROOT));
    return ExitCode.OK;
  }
}

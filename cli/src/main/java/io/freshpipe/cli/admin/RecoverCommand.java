package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Unblocks replicas that wait for a peer that is gone for good. */
@Command(
    name = "recover",
    description = {
      "Trusts the disk of the node at --url for replicas that wait for a lost peer.",
      "Use it only if that peer is gone for good and this disk was never emptied or restored. Otherwise acknowledged events can be lost."
    },
    footer = {
      "%nExamples:",
      "  freshpipe recover 7 --trust-disk --url http://127.0.0.1:7011",
      "  freshpipe recover metadata --trust-disk",
      "  freshpipe recover blocked --trust-disk"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RecoverCommand implements Runnable {
  @Mixin private ClientOptions options;

  @Parameters(
      paramLabel = "TARGET",
      description = "A partition id; metadata; or blocked, for all of the node's blocked replicas.")
  private String target;

  @Option(
      names = "--trust-disk",
      required = true,
      description = "Confirms that the node's disk holds everything that it ever acknowledged.")
  boolean isConfirmed;

  @Override
  public void run() {
    if (!isConfirmed) {
      throw new CommandException("recover needs --trust-disk");
    }
    if (!target.matches("\\d+|metadata|blocked")) {
      throw new CommandException(
          "TARGET must be a partition id, 'metadata' or 'blocked', but is '" + target + "'");
    }
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(api.callRoute("POST", "/v1/partitions/" + target + "/recover"));
    }
  }
}

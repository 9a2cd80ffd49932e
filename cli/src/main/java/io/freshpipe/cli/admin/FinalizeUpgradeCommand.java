package io.freshpipe.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Raises the cluster's feature level. */
@Command(
    name = "finalize-upgrade",
    description =
        "Raises the feature level once all nodes are upgraded. A rollback is then no longer possible.",
    footer = {"%nExample:", "  freshpipe finalize-upgrade"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class FinalizeUpgradeCommand implements Runnable {
  @Mixin private ClientOptions options;

  @Override
  public void run() {
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(api.callRoute("POST", "/v1/upgrade/finalize"));
    }
  }
}

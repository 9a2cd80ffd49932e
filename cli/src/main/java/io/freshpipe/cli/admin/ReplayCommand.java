package io.freshpipe.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** The commands that show and control replays. */
@Command(
    name = "replay",
    description = "Shows and controls replays.",
    subcommands = {
      ReplayCommand.Status.class,
      ViewCommand.Pause.class,
      ViewCommand.Resume.class,
      ViewCommand.Cancel.class
    },
    footer = {
      "%nExamples:",
      "  freshpipe replay status",
      "  freshpipe replay pause card_activity 2"
    })
public final class ReplayCommand {
  private ReplayCommand() {}

  @Command(
      name = "status",
      description =
          "Shows each version's progress, rate and time left, and what holds its replay back.",
      footer = {"%nExample:", "  freshpipe replay status --json"})
  @SuppressWarnings("NullAway.Init") // picocli sets the field.
  static final class Status implements Runnable {
    @Mixin private ClientOptions options;

    @Override
    public void run() {
      try (ApiClient api = options.createApiClient()) {
        JsonNode status = api.getJson("/v1/views");
        StatusCommand.printWarning(options, status);
        options.printResult(status, () -> ViewProgress.formatTable(status.path("views")));
      }
    }
  }
}

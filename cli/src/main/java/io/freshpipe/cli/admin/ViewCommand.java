package io.freshpipe.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that changes the state of one view version. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class ViewCommand implements Runnable {
  private final String pathSuffix;

  @Mixin private ClientOptions options;

  @Parameters(index = "0", paramLabel = "VIEW", description = "The view's name.")
  private String view;

  @Parameters(index = "1", paramLabel = "VERSION", description = "The version number.")
  private int version;

  private ViewCommand(String pathSuffix) {
    this.pathSuffix = pathSuffix;
  }

  @Override
  public void run() {
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(
          api.callRoute("POST", ApiClient.getVersionPath(view, version) + pathSuffix + getQuery()));
    }
  }

  String getQuery() {
    return "";
  }

  /** Makes a version active. */
  @Command(
      name = "promote",
      description = "Makes a READY version the one that reads use by default.",
      footer = {"%nExample:", "  freshpipe promote card_activity 2"})
  public static final class Promote extends ViewCommand {
    @Option(
        names = "--force",
        description = "Allows a version that removes or retypes a feature, or has less history.")
    private boolean isForced;

    Promote() {
      super("/promote");
    }

    @Override
    String getQuery() {
      return isForced ? "?force=true" : "";
    }
  }

  @Command(
      name = "pause",
      description = "Stops a replay and keeps its progress.",
      footer = {"%nExample:", "  freshpipe replay pause card_activity 2"})
  static final class Pause extends ViewCommand {
    Pause() {
      super("/pause");
    }
  }

  @Command(
      name = "resume",
      description = "Continues a paused replay.",
      footer = {"%nExample:", "  freshpipe replay resume card_activity 2"})
  static final class Resume extends ViewCommand {
    Resume() {
      super("/resume");
    }
  }

  @Command(
      name = "cancel",
      description = "Ends a replay and removes its version.",
      footer = {"%nExample:", "  freshpipe replay cancel card_activity 2"})
  static final class Cancel extends ViewCommand {
    Cancel() {
      super("/cancel");
    }
  }
}

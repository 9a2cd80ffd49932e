package io.freshpipe.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that changes the state of one view version. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class ViewCommand implements Runnable {
  private final String method;
  private final String pathSuffix;

  @Mixin private ClientOptions options;

  @Parameters(index = "0", paramLabel = "VIEW", description = "The view's name.")
  private String view;

  @Parameters(index = "1", paramLabel = "VERSION", description = "The version number.")
  private int version;

  private ViewCommand(String method, String pathSuffix) {
    this.method = method;
    this.pathSuffix = pathSuffix;
  }

  @Override
  public void run() {
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(
          api.callRoute(method, ApiClient.getVersionPath(view, version) + pathSuffix));
    }
  }

  /** Makes a version active. */
  @Command(
      name = "promote",
      description = "Makes a READY version the one that reads use by default.",
      footer = {"%nExample:", "  freshpipe promote card_activity 2"})
  public static final class Promote extends ViewCommand {
    Promote() {
      super("POST", "/promote");
    }
  }

  /** Deletes a version. */
  @Command(
      name = "drop",
      description = "Deletes an inactive version and frees its memory.",
      footer = {"%nExample:", "  freshpipe drop card_activity 1"})
  public static final class Drop extends ViewCommand {
    Drop() {
      super("DELETE", "");
    }
  }

  @Command(
      name = "pause",
      description = "Stops a replay and keeps its progress.",
      footer = {"%nExample:", "  freshpipe replay pause card_activity 2"})
  static final class Pause extends ViewCommand {
    Pause() {
      super("POST", "/pause");
    }
  }

  @Command(
      name = "resume",
      description = "Continues a paused replay.",
      footer = {"%nExample:", "  freshpipe replay resume card_activity 2"})
  static final class Resume extends ViewCommand {
    Resume() {
      super("POST", "/resume");
    }
  }

  @Command(
      name = "cancel",
      description = "Ends a replay and removes its version.",
      footer = {"%nExample:", "  freshpipe replay cancel card_activity 2"})
  static final class Cancel extends ViewCommand {
    Cancel() {
      super("POST", "/cancel");
    }
  }
}

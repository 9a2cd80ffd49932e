package io.freshpipe.cli.admin;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Deletes a version, a view or a stream. */
@Command(
    name = "drop",
    description =
        "Deletes an inactive version, a whole view, a table, or a stream that no view uses.",
    footer = {
      "%nExamples:",
      "  freshpipe drop card_activity 1",
      "  freshpipe drop card_activity --all",
      "  freshpipe drop --stream payments",
      "  freshpipe drop --table merchants"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DropCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ClientOptions options;

  @Parameters(index = "0", arity = "0..1", paramLabel = "VIEW", description = "The view's name.")
  private @Nullable String view;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VERSION",
      description = "The version number.")
  private @Nullable Integer version;

  @Option(names = "--all", description = "Deletes every version of VIEW, the active one too.")
  private boolean dropsAllVersions;

  @Option(
      names = "--stream",
      paramLabel = "STREAM",
      description = "Deletes a stream and all of its events.")
  private @Nullable String stream;

  @Option(names = "--table", paramLabel = "TABLE", description = "Deletes a table and its rows.")
  private @Nullable String table;

  @Override
  public void run() {
    String path = resolvePath();
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(api.callRoute("DELETE", path));
    }
  }

  private String resolvePath() {
    if (table != null && stream == null && view == null && !dropsAllVersions) {
      return "/v1/tables/" + ApiClient.encodePathSegment(table);
    }
    if (table == null && stream != null && view == null && !dropsAllVersions) {
      return "/v1/streams/" + ApiClient.encodePathSegment(stream);
    }
    if (table == null && stream == null && view != null && dropsAllVersions == (version == null)) {
      return version == null
          ? "/v1/views/" + ApiClient.encodePathSegment(view)
          : ApiClient.getVersionPath(view, version);
    }
    throw new ParameterException(
        spec.commandLine(),
        "expected exactly one of VIEW VERSION, VIEW --all, --stream STREAM and --table TABLE");
  }
}

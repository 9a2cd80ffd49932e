package io.freshpipe.cli.admin;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** The commands about the cluster's definitions. */
@Command(
    name = "pipeline",
    description = "Shows the definitions of streams and views.",
    footer = {"%nExample:", "  freshpipe pipeline show"},
    subcommands = PipelineCommand.Show.class)
public final class PipelineCommand {
  private PipelineCommand() {}

  @Command(
      name = "show",
      description =
          "Prints all streams and active versions, or one version, as a file that apply accepts.",
      footer = {
        "%nExamples:",
        "  freshpipe pipeline show",
        "  freshpipe pipeline show card_activity 2"
      })
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Show implements Runnable {
    @Mixin private ClientOptions options;

    @Parameters(index = "0", arity = "0..1", paramLabel = "VIEW", description = "The view's name.")
    private @Nullable String view;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "VERSION",
        description = "The version number. Default: the active one.")
    private @Nullable Integer version;

    @Override
    public void run() {
      String query =
          (view == null ? "" : "?view=" + ApiClient.encodePathSegment(view))
              + (version == null ? "" : "&version=" + version);
      try (ApiClient api = options.createApiClient()) {
        String yaml = api.getText("/v1/pipeline" + query);
        options.printResult(
            JsonMapper.shared().createObjectNode().put("pipeline", yaml), () -> yaml);
      }
    }
  }
}

package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads one key. */
@Command(
    name = "get",
    description =
        "Reads one key's features, or a table's row, and the staleness bound. Exits 1 if the read is refused.",
    footer = {
      "%nExamples:",
      "  freshpipe get card_activity c-17",
      "  freshpipe get card_activity c-17 --version 2 --json",
      "  freshpipe get card_merchant c-17 m-4 --request '{\"amount_minor\": 1250}'"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class GetCommand implements Runnable {
  @Mixin private ClientOptions options;

  @Parameters(index = "0", paramLabel = "VIEW", description = "The name of a view or table.")
  private String view;

  @Parameters(index = "1", paramLabel = "KEY", description = "The entity's key.")
  private String key;

  @Parameters(
      index = "2..*",
      paramLabel = "PART",
      description = "A value for each part of the view's group_by.")
  private List<String> group = new ArrayList<>();

  @Option(
      names = "--features",
      paramLabel = "NAME",
      split = ",",
      description = "The features to read. Default: all.")
  private List<String> features = new ArrayList<>();

  @Option(
      names = "--request",
      paramLabel = "JSON",
      description = "An object with the view's request fields.")
  private String requestJson = "{}";

  @Option(
      names = "--version",
      paramLabel = "N",
      description = "The version to read. Default: the active one.")
  private @Nullable Integer version;

  @Option(
      names = "--max-staleness-ms",
      paramLabel = "N",
      description = "The greatest bound that is FRESH. Default: 2000.")
  private @Nullable Integer maxStalenessMillis;

  @Option(
      names = "--allow-stale",
      description = "Takes any replica's answer, and marks it STALE if it is over the limit.")
  private boolean allowsStale;

  @Override
  public void run() {
    if ((key + group + requestJson).contains("\uFFFD")) {
      throw new CommandException(
          "KEY, PART or --request has bytes that the locale cannot decode; pass it as UTF-8, and set LC_ALL=C.UTF-8");
    }
    ObjectNode request =
        JsonNodeFactory.instance.objectNode().put("max_staleness_ms", maxStalenessMillis);
    ObjectNode read =
        request.putArray("reads").addObject().put("view", view).put("version", version);
    group.forEach(read.putArray("key").add(key)::add);
    if (!features.isEmpty()) {
      features.forEach(read.putArray("features")::add);
    }
    try {
      request.set("request", JsonMapper.shared().readValue(requestJson, JsonNode.class));
    } catch (JacksonException e) {
      throw new CommandException("--request is not JSON: " + e.getOriginalMessage());
    }
    if (allowsStale) {
      request.put("on_stale", "mark").put("consistency", "session");
    }
    try (ApiClient api = options.createApiClient()) {
      JsonNode answer =
          api.callRoute("POST", "/v1/context", request.toString().getBytes(StandardCharsets.UTF_8));
      JsonNode result = answer.path("results").path(0);
      boolean isRefused = !result.has("features");
      if (options.isJson() || !isRefused) {
        options.printResult(answer, () -> formatResult(result));
      }
      StatusCommand.printWarning(options, result);
      if (isRefused) {
        throw new CommandException("the read was REFUSED: " + result.path("error").asString());
      }
    }
  }

  String formatResult(JsonNode result) {
    List<List<String>> rows = new ArrayList<>();
    List<String> incompleteFeatures =
        result.path("incomplete_features").valueStream().map(JsonNode::asString).toList();
    result
        .path("features")
        .forEachEntry(
            (name, value) ->
                rows.add(
                    List.of(
                        "  " + name,
                        TextFormats.escapeControlCharacters(
                                value + formatError(result.path("feature_errors").path(name)))
                            + (incompleteFeatures.contains(name)
                                ? " (incomplete: an event could not be evaluated)"
                                : ""))));
    boolean isTable = result.has("exists");
    return "%s, key %s: %s, at most %d ms old, offset %d\n%s"
        .formatted(
            isTable ? "table " + view : view + " version " + result.path("version").asInt(),
            group.isEmpty() ? key : result.path("key").toString(),
            result.path("status").asString(),
            result.path("staleness_bound_ms").asLong(),
            result.path("offset").asLong(),
            isTable && !result.path("exists").asBoolean()
                ? "  no row"
                : TextFormats.formatTable(rows));
  }

  private static String formatError(JsonNode error) {
    return error.isMissingNode() ? "" : " (error: " + error.asString() + ")";
  }
}

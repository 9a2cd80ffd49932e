package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.admin.TextFormats;
import io.freshpipe.client.Explanation;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.InputTimes;
import io.freshpipe.client.KeyRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Computes a past answer again. */
@Command(
    name = "explain",
    description = "Prints a past answer's features again, with the events behind them.",
    footer = {
      "%nExample:",
      "  freshpipe explain card_activity c-17 --offset 90209 --evaluated-at 1799323200131"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExplainCommand implements Callable<Integer> {
  @Mixin private ClientOptions options;

  @Parameters(index = "0", paramLabel = "VIEW", description = "The view's name.")
  private String view;

  @Parameters(index = "1", paramLabel = "KEY", description = "The entity's key.")
  private String key;

  @Parameters(
      index = "2..*",
      paramLabel = "PART",
      description = "One value for each part of the view's group_by.")
  private List<String> group = new ArrayList<>();

  @Option(
      names = "--offset",
      required = true,
      paramLabel = "N",
      description = "The answer's offset.")
  private long offset;

  @Option(
      names = "--evaluated-at",
      required = true,
      paramLabel = "TIME",
      description = "The answer's evaluated_at.")
  private String evaluatedAt;

  @Option(
      names = "--version",
      paramLabel = "N",
      description = "The answer's version. Default: the active one.")
  private int version;

  @Option(
      names = "--request",
      paramLabel = "JSON",
      description = "The read's request fields, as an object.")
  private String request = "{}";

  @Override
  public Integer call() throws InterruptedException {
    long time = InputTimes.toEpochMillis("--evaluated-at", evaluatedAt);
    Map<String, @Nullable Object> requestFields =
        JsonMapper.shared().readerForMapOf(Object.class).readValue(request);
    try (FreshpipeClient client = options.connectClient()) {
      Explanation explanation =
          client.explain(
              new KeyRead(view, version, key).withGroup(group.toArray()),
              offset,
              time,
              requestFields);
      JsonNode result = JsonMapper.shared().valueToTree(explanation.toProperties());
      options.printResult(result, () -> formatResult(result));
    }
    return ExitCode.OK;
  }

  private String formatResult(JsonNode result) {
    List<List<String>> rows = new ArrayList<>();
    List<String> incompleteFeatures =
        result.path("incomplete_features").valueStream().map(JsonNode::asString).toList();
    result
        .path("features")
        .forEachEntry(
            (name, value) -> {
              String note =
                  result
                      .path("feature_errors")
                      .path(name)
                      .asString(incompleteFeatures.contains(name) ? "incomplete" : "");
              rows.add(
                  List.of(
                      "  " + name,
                      TextFormats.escapeControlCharacters(
                          value + (note.isEmpty() ? "" : " (" + note + ")"))));
            });
    return "%s version %d at offset %d\n%s\nevents%s:\n%s"
        .formatted(
            view,
            result.path("version").asInt(),
            offset,
            TextFormats.formatTable(rows).stripTrailing(),
            result.path("has_earlier_events").asBoolean() ? ", without the earliest" : "",
            result
                .path("events")
                .valueStream()
                .map(event -> "  " + TextFormats.escapeControlCharacters(event.toString()))
                .collect(Collectors.joining("\n")));
  }
}

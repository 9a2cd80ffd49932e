package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.admin.TextFormats;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.server.scan.VersionComparison;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Compares two versions of a view on a sample of keys. */
@Command(
    name = "compare",
    description =
        "Shows how often and how far each feature differs between two READY versions, at equal offsets and times.",
    footer = {"%nExample:", "  freshpipe compare card_activity 1 2"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CompareCommand implements Callable<Integer> {
  private static final int MAX_SAMPLE_SIZE = 1_000_000;

  @Spec private CommandSpec spec;

  @Mixin private ClientOptions options;

  @Parameters(index = "0", paramLabel = "VIEW", description = "The view's name.")
  private String view;

  @Parameters(
      index = "1..2",
      arity = "2",
      paramLabel = "VERSION",
      description = "The two version numbers.")
  private List<Integer> versionNumbers;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "How many keys to compare, of those with the newest events. Default: 1000.")
  private int sampleSize = VersionComparison.DEFAULT_SAMPLE_SIZE;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (sampleSize < 1 || sampleSize > MAX_SAMPLE_SIZE) {
      throw new ParameterException(
          spec.commandLine(), "--sample is " + sampleSize + "; expected 1 to " + MAX_SAMPLE_SIZE);
    }
    JsonNode result;
    try (FreshpipeClient client = options.connectClient();
        ProgressLine progress = new ProgressLine(options.getErr())) {
      IntConsumer showProgress =
          count ->
              progress.showProgress(
                  (double) count / sampleSize, () -> "compared %,d keys".formatted(count));
      result =
          new VersionComparison(showProgress)
              .compareVersions(client, view, versionNumbers, sampleSize);
    }
    options.printResult(result, () -> formatResult(result));
    return ExitCode.OK;
  }

  private String formatResult(JsonNode result) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FEATURE", "KEYS THAT DIFFER", "MEAN DIFFERENCE", "LARGEST", "EXAMPLE"));
    result
        .path("features")
        .forEachEntry(
            (name, feature) ->
                rows.add(
                    List.of(
                        name,
                        "%,d (%.1f%%)"
                            .formatted(
                                feature.path("different_keys").asLong(),
                                100 * feature.path("different_share").asDouble()),
                        formatNumber(feature.path("mean_difference")),
                        formatNumber(feature.path("max_difference")),
                        formatExample(feature.path("example")))));
    StringBuilder text =
        new StringBuilder(
            "%s versions %s, %,d keys\n%s"
                .formatted(
                    view,
                    versionNumbers,
                    result.path("keys").asInt(),
                    TextFormats.formatTable(rows).stripTrailing()));
    result.path("added_features").forEach(name -> text.append("\nadded: ").append(name.asString()));
    result
        .path("removed_features")
        .forEach(name -> text.append("\nremoved: ").append(name.asString()));
    return text
        + (result.path("oversized_keys").asInt() == 0
            ? ""
            : "\nkeys left out for an oversized row: " + result.path("oversized_keys"));
  }

  private static String formatNumber(JsonNode number) {
    return number.isMissingNode() ? "" : "%.4g".formatted(number.asDouble());
  }

  private static String formatExample(JsonNode example) {
    return !example.has("values")
        ? TextFormats.escapeControlCharacters(example.path("key").toString())
        : TextFormats.escapeControlCharacters(
            "%s: %s, then %s"
                .formatted(example.path("key"), example.at("/values/0"), example.at("/values/1")));
  }
}

package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.admin.TextFormats;
import io.freshpipe.client.Features;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Compares two versions of a view on a sample of keys. */
@Command(
    name = "compare",
    description =
        "Shows how often and how far each feature differs between two READY versions, at equal offsets and times.",
    footer = {"%nExample:", "  freshpipe compare card_activity 1 2"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CompareCommand implements Callable<Integer> {
  private static final int MAX_SAMPLE_SIZE = 1_000_000;

  /** Even with their largest arguments, this many keys fit in a query. */
  private static final int KEYS_PER_SCAN = 128;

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
  private int sampleSize = 1000;

  private final Map<String, FeatureDifference> differences = new LinkedHashMap<>();
  private final AtomicInteger keyCount = new AtomicInteger();
  private final AtomicInteger oversizedCount = new AtomicInteger();

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (sampleSize < 1 || sampleSize > MAX_SAMPLE_SIZE) {
      throw new ParameterException(
          spec.commandLine(), "--sample is " + sampleSize + "; expected 1 to " + MAX_SAMPLE_SIZE);
    }
    ObjectNode result = JsonMapper.shared().createObjectNode().put("view", view);
    try (FreshpipeClient client = options.connectClient();
        ParallelScans scans = new ParallelScans(client);
        ProgressLine progress = new ProgressLine(options.getErr())) {
      Catalog catalog = client.getRoutingTable().catalog();
      List<ViewDefinition> versions =
          versionNumbers.stream().map(number -> catalog.requireReadyView(view, number)).toList();
      List<String> firstNames = versions.getFirst().listAnswerNames();
      List<String> secondNames = versions.getLast().listAnswerNames();
      versions.stream().mapToInt(ViewDefinition::version).forEach(result.putArray("versions")::add);
      firstNames.stream()
          .filter(name -> !secondNames.contains(name))
          .forEach(result.putArray("removed_features")::add);
      secondNames.stream()
          .filter(name -> !firstNames.contains(name))
          .forEach(result.putArray("added_features")::add);
      firstNames.stream()
          .filter(secondNames::contains)
          .forEach(name -> differences.put(name, new FeatureDifference()));
      compareKeys(
          client,
          scans,
          versions,
          new KeySample(client, catalog, versions, sampleSize).drawKeys(scans),
          progress);
    }
    ObjectNode features =
        result
            .put("keys", keyCount.get())
            .put("oversized_keys", oversizedCount.get())
            .putObject("features");
    differences.forEach(
        (name, difference) -> difference.writeTo(features.putObject(name), keyCount.get()));
    options.printResult(result, () -> formatResult(result));
    return ExitCode.OK;
  }

  private void compareKeys(
      FreshpipeClient client,
      ParallelScans scans,
      List<ViewDefinition> versions,
      Collection<ScanQuery.Key> keys,
      ProgressLine progress)
      throws InterruptedException, ExecutionException {
    int entityId = versions.getFirst().entityId();
    int partitionCount = client.getRoutingTable().replicas().size();
    List<Integer> viewIds = versions.stream().map(ViewDefinition::id).toList();
    Map<Integer, List<ScanQuery.Key>> keysByPartition =
        keys.stream()
            .sorted(Comparator.comparing(ScanQuery.Key::toBytes, Arrays::compareUnsigned))
            .collect(
                Collectors.groupingBy(
                    key -> Partitioner.computePartition(entityId, key.toBytes(), partitionCount)));
    for (Map.Entry<Integer, List<ScanQuery.Key>> partition : keysByPartition.entrySet()) {
      for (List<ScanQuery.Key> batch :
          partition.getValue().stream()
              .gather(java.util.stream.Gatherers.windowFixed(KEYS_PER_SCAN))
              .toList()) {
        ScanQuery query =
            new ScanQuery(
                ScanQuery.Kind.LOOKUP,
                entityId,
                viewIds,
                EventSelection.NONE,
                batch,
                ScanQuery.LATEST_OFFSET,
                client.getClusterTimeMillis());
        HistoryScan scan = client.openScan(partition.getKey(), query, new byte[0]);
        Iterator<ScanQuery.Key> rowKeys = batch.iterator();
        scans.submitScan(
            () -> scan.forEachRow(row -> compareAnswers(rowKeys.next(), versions, row.answers())));
        progress.showProgress(
            (double) keyCount.get() / keys.size(),
            () -> "compared %,d keys".formatted(keyCount.get()));
      }
    }
    scans.awaitAllScans();
  }

  private void compareAnswers(
      ScanQuery.Key key, List<ViewDefinition> versions, List<ScanRow.Answer> answers) {
    if (answers.stream().anyMatch(ScanRow.Answer::isOversized)) {
      oversizedCount.incrementAndGet();
      return;
    }
    keyCount.incrementAndGet();
    Features first = new Features(versions.getFirst(), answers.getFirst().features());
    Features second = new Features(versions.getLast(), answers.getLast().features());
    differences.forEach(
        (name, difference) ->
            difference.addValues(key, getValueOrError(first, name), getValueOrError(second, name)));
  }

  private static @Nullable Object getValueOrError(Features features, String name) {
    String error = features.getErrors().get(name);
    return error == null ? features.getValues().get(name) : Map.of("error", error);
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
                    keyCount.get(),
                    TextFormats.formatTable(rows).stripTrailing()));
    result.path("added_features").forEach(name -> text.append("\nadded: ").append(name.asString()));
    result
        .path("removed_features")
        .forEach(name -> text.append("\nremoved: ").append(name.asString()));
    return text
        + (oversizedCount.get() == 0
            ? ""
            : "\nkeys left out for an oversized row: " + oversizedCount);
  }

  private static String formatNumber(JsonNode number) {
    return number.isMissingNode() ? "" : "%.4g".formatted(number.asDouble());
  }

  private static String formatExample(JsonNode example) {
    return example.isMissingNode()
        ? ""
        : TextFormats.escapeControlCharacters(
            "%s: %s, then %s"
                .formatted(example.path("key"), example.at("/values/0"), example.at("/values/1")));
  }
}

package io.freshpipe.server.scan;

import io.freshpipe.client.Features;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.HistoryScan;
import io.freshpipe.client.ViewLookup;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Compares two versions of a view on a {@link KeySample}, at equal offsets and times. */
public final class VersionComparison {
  public static final int DEFAULT_SAMPLE_SIZE = 1000;

  /** Even with their largest arguments, this many keys fit in a query. */
  private static final int KEYS_PER_SCAN = 128;

  private final Map<String, FeatureDifference> differences = new LinkedHashMap<>();
  private final AtomicInteger keyCount = new AtomicInteger();
  private final AtomicInteger oversizedCount = new AtomicInteger();

  private final IntConsumer onProgress;

  /** {@code onProgress} gets the number of compared keys, on any thread. */
  public VersionComparison(IntConsumer onProgress) {
    this.onProgress = onProgress;
  }

  /** Blocks, and returns the JSON form. Call it once. */
  public ObjectNode compareVersions(
      FreshpipeClient client, String view, List<Integer> versionNumbers, int sampleSize)
      throws InterruptedException, ExecutionException {
    ObjectNode result = JsonMapper.shared().createObjectNode().put("view", view);
    Catalog catalog =
        ViewLookup.fetchTable(
                client,
                versionNumbers.stream()
                    .map(number -> new ViewLookup.Version(view, number))
                    .toList())
            .catalog();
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
    try (ParallelScans scans = new ParallelScans(client)) {
      compareKeys(
          client,
          scans,
          versions,
          new KeySample(client, catalog, versions, sampleSize).drawKeys(scans));
    }
    ObjectNode features =
        result
            .put("keys", keyCount.get())
            .put("oversized_keys", oversizedCount.get())
            .putObject("features");
    differences.forEach(
        (name, difference) -> difference.writeTo(features.putObject(name), keyCount.get()));
    return result;
  }

  private void compareKeys(
      FreshpipeClient client,
      ParallelScans scans,
      List<ViewDefinition> versions,
      Collection<ScanQuery.Key> keys)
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
        HistoryScan scan =
            client.openScan(
                new PartitionKeys(partition.getKey(), partitionCount), query, new byte[0]);
        Iterator<ScanQuery.Key> rowKeys = batch.iterator();
        scans.submitScan(
            () -> scan.forEachRow(row -> compareAnswers(rowKeys.next(), versions, row.answers())));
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
    onProgress.accept(keyCount.incrementAndGet());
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
}

package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.Features;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReadResult;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares a sample of the {@code before_write} answers with their training rows, bit for bit. */
final class TrainingVerifier {
  private static final int SAMPLE_STRIDE = 16;
  private static final int MAX_SAMPLE_COUNT = 30_000;

  private record Sample(ViewModel view, String key, GeneratedEvent event, Features features) {}

  private final List<Sample> samples = new ArrayList<>();

  synchronized void offerAnswer(ReadRequest request, GeneratedEvent event, ReadResult result) {
    if (event.eventId().hashCode() % SAMPLE_STRIDE == 0 && samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(
          new Sample(
              request.view(),
              request.view().keySpace().formatKey(request.keyIndex()),
              event,
              result.features()));
    }
  }

  /** Returns the number of compared rows. Call it after the load. */
  synchronized long verifyRows(RunContext context, FreshpipeClient client)
      throws InterruptedException {
    RoutingTable table = client.refreshRouting().join();
    int partitionCount = table.replicas().size();
    for (ViewModel model : context.workload().getViews()) {
      ViewDefinition view = table.catalog().requireReadyView(model.name(), Catalog.ACTIVE_VERSION);
      Map<Integer, List<Sample>> samplesByPartition =
          samples.stream()
              .filter(sample -> sample.view().id() == model.id())
              .collect(
                  Collectors.groupingBy(
                      sample ->
                          Partitioner.computePartition(
                              view.entityId(),
                              sample.key().getBytes(StandardCharsets.UTF_8),
                              partitionCount)));
      for (Map.Entry<Integer, List<Sample>> entry : samplesByPartition.entrySet()) {
        Map<String, Features> rowsByEventId = new HashMap<>();
        client
            .openScan(
                new PartitionKeys(entry.getKey(), partitionCount),
                createQuery(view, entry.getValue(), table.catalog()),
                new byte[0])
            .forEachRow(
                row ->
                    rowsByEventId.put(
                        RecordCursor.openRecord(row.record()).decodeEventId(),
                        new Features(view, row.answers().getFirst().features())));
        for (Sample sample : entry.getValue()) {
          Features row = rowsByEventId.getOrDefault(sample.event().eventId(), Features.EMPTY);
          if (!row.getValues().equals(sample.features().getValues())) {
            context
                .recorder()
                .reportViolation(
                    new Violation(
                        Violation.Kind.WRONG_TRAINING_ROW,
                        "%s, key %s, event %s: the decision had %s, and the training row has %s"
                            .formatted(
                                view.name(),
                                sample.key(),
                                sample.event().eventId(),
                                sample.features(),
                                row)));
          }
        }
      }
    }
    return samples.size();
  }

  private static ScanQuery createQuery(
      ViewDefinition view, List<Sample> selected, Catalog catalog) {
    long[] hashes =
        selected.stream()
            .map(Sample::event)
            .mapToLong(
                event ->
                    EventSelection.hashEvent(
                        event.eventId().getBytes(StandardCharsets.UTF_8), event.eventTime()))
            .sorted()
            .toArray();
    int streamId = catalog.requireStream(selected.getFirst().event().stream().name()).id();
    return new ScanQuery(
        ScanQuery.Kind.ARRIVAL_CONTEXTS,
        view.entityId(),
        List.of(view.id()),
        new EventSelection(streamId, 0, Long.MAX_VALUE).withEventHashes(hashes),
        selected.stream().map(Sample::key).distinct().map(ScanQuery.Key::new).toList());
  }
}

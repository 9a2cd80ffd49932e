package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.DeclaredSource;
import io.freshpipe.client.FreshpipeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One producer as a declared source of every stream. */
final class ProducerSources implements EventSender {
  private final EventEncoder encoder;
  private final RunContext context;
  private final WorkloadFile.Sources settings;
  private final String name;
  private final List<DeclaredSource> sources = new ArrayList<>();

  /** Adds the source to the pipeline, and opens it. */
  ProducerSources(
      RunContext context, WorkloadFile.Sources settings, FreshpipeClient client, int producerIndex)
      throws IOException, InterruptedException {
    this.context = context;
    this.settings = settings;
    encoder = new EventEncoder(context.workload(), client::newEventBuilder);
    name = "producer-" + context.workload().getScale().generatorIndex() + "-" + producerIndex;
    applyToStreams(new WorkloadFile.SourceChange(List.of(name), List.of()));
    for (StreamModel stream : context.workload().getStreams()) {
      sources.add(client.openSource(stream.name(), name, Duration.ZERO));
    }
  }

  /** States that the producer has written every event before {@code eventTime}. */
  void advanceTime(long eventTime) {
    sources.forEach(source -> source.advanceTo(eventTime - 1 + settings.overstatementMillis()));
  }

  long getDelayMillis() {
    return settings.delayMillis();
  }

  /** Writes events of one stream. */
  @Override
  public CompletableFuture<List<WriteOutcome>> sendEvents(List<TrackedWrite> writes) {
    return sources
        .get(writes.getFirst().getEvent().stream().id())
        .write(encoder.encodeWrites(writes), WRITE_OPTIONS)
        .thenApply(results -> EventEncoder.convertResults(writes, results));
  }

  /** Removes the source from the pipeline, so that its silence does not fail the read-back. */
  void retire() throws IOException, InterruptedException {
    sources.forEach(DeclaredSource::close);
    applyToStreams(new WorkloadFile.SourceChange(List.of(), List.of(name)));
  }

  private void applyToStreams(WorkloadFile.SourceChange change)
      throws IOException, InterruptedException {
    Map<String, WorkloadFile.SourceChange> streams = new LinkedHashMap<>();
    context.workload().getStreams().forEach(stream -> streams.put(stream.name(), change));
    context.admin().applyYaml(WorkloadFile.formatYaml(Map.of("streams", streams)), 0);
  }
}

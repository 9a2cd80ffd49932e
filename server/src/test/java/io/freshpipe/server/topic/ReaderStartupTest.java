package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.message.SourcePart;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore has recorded that the stream got a topic and a field. */
class ReaderStartupTest {
  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedKafka kafka = new SimulatedKafka(time, random);
  private final SimulatedHost host = new SimulatedHost(time, random, kafka);
  private Catalog later;

  @BeforeEach
  void recordChanges() {
    String pipeline = "streams: {payments: {fields: {fee: long}, topic: {cluster: main, name: p}}}";
    later = PipelineCompiler.apply(host.catalog, pipeline, 0).catalog();
    host.catalog = LaterTopics.recordChanges(host.catalog, List.of(later), 0);
  }

  @ParameterizedTest
  @EnumSource
  void newTopicStoresItsStartAndWaitsForTheField(StreamTopic.Start start) {
    assertThat(startTopic(start).exceptionNow()).hasMessageContaining("[fee]");
    TopicState state = host.store.applyCommand(new TopicCommand.Load(SimulatedHost.KEY));

    host.catalog = later.withPostBackupChanges(host.catalog.getPostBackupChanges());

    assertThat(startTopic(start).resultNow()).isEqualTo(state);
  }

  @Test
  void acceptedLossEndsTheHold() {
    host.catalog = LaterTopics.acceptLoss(host.catalog, "payments");
    assertThat(startTopic(StreamTopic.Start.EARLIEST)).isCompleted();
  }

  private CompletableFuture<TopicState> startTopic(StreamTopic.Start start) {
    SourcePart part = new SourcePart(0, 1);
    ReaderContext context =
        new ReaderContext(
            SimulatedHost.KEY,
            start,
            part,
            host,
            kafka.openCursor(),
            kafka.openCursor(),
            Runnable::run,
            () -> 1 << 20);
    CompletableFuture<TopicState> state =
        ReaderStartup.loadState(context, new EndOffsetProber(kafka, part), time.getNanos());
    time.runFor(1000);
    return state;
  }
}

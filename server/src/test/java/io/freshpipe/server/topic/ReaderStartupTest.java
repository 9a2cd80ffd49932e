package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.pipeline.PipelineCompiler;
import io.freshpipe.core.topic.LaterTopics;
import io.freshpipe.core.topic.TopicCommand;
import io.freshpipe.core.topic.TopicState;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.message.SourcePart;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore has recorded that the stream got a topic with {@code start: latest}. */
class ReaderStartupTest {
  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedKafka kafka = new SimulatedKafka(time, random);
  private final SimulatedHost host = new SimulatedHost(time, random, kafka);

  @BeforeEach
  void storeMarker() {
    String pipeline = "streams: {payments: {topic: {cluster: main, name: p, start: latest}}}";
    Catalog later = PipelineCompiler.apply(host.catalog, pipeline, 0).catalog();
    host.store.applyCommand(
        new TopicCommand.Start(LaterTopics.createMarker(null, later.streams()), null));
  }

  @Test
  void newTopicTakesTheLossOfItsStreamsMarker() {
    assertThat(startTopic(StreamTopic.Start.LATEST).loss()).contains("start: latest");
    assertThat(loadMarker().loss()).isNull();
  }

  @Test
  void topicThatIsReadFromItsBeginningLeavesTheMarker() {
    assertThat(startTopic(StreamTopic.Start.EARLIEST).loss()).isNull();
    assertThat(loadMarker().loss()).isNotNull();
  }

  private TopicState startTopic(StreamTopic.Start start) {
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
    return state.resultNow();
  }

  private TopicState loadMarker() {
    return host.store.applyCommand(new TopicCommand.Load(LaterTopics.createMarkerKey("payments")));
  }
}

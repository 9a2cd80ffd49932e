package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamTopic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicLoadsTest {
  private static final String PIPELINE =
      "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}, topic: {cluster: main, name: p}}}";

  @ParameterizedTest
  @CsvSource({"1200, 1200", "0, 1000"})
  void loadStartsWithItsFirstReaderIfThatTimeIsKnown(long readerTime, long expectedTime) {
    Catalog applied = PipelineCompiler.apply(Catalog.EMPTY, PIPELINE, 0).catalog();
    Catalog catalog = TopicLoads.updateLoads(Catalog.EMPTY, applied, /* timeMillis= */ 1000);
    TopicKey key = TopicKey.of(catalog.findStream("payments"));

    Catalog ended =
        TopicLoads.endLoad(new AdminCommand.EndTopicLoad(key, readerTime, 2000), catalog).catalog();

    assertThat(ended.findStream("payments").getTopic().loads())
        .containsExactly(new StreamTopic.Load(expectedTime, 2000));
  }
}

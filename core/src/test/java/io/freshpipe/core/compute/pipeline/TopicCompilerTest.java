package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicCompilerTest {
  private Catalog catalog = Catalog.EMPTY;

  @Test
  void givesEachNewTopicItsOwnSource() {
    assertThat(applyOptions("sources: [east], topic: {cluster: main, name: p}").sources())
        .containsExactly("east", "kafka:p");
    StreamSchema avro = applyOptions("topic: {cluster: main, name: p, format: avro}");
    assertThat(avro.sources()).containsExactly("east", "kafka:p");
    assertThat(applyOptions("")).isEqualTo(avro);
    assertThat(applyOptions("topic: none").sources()).containsExactly("east");
    assertThat(applyOptions("topic: {cluster: main, name: p}").sources())
        .containsExactly("east", "kafka:p:2");
    assertThat(applyOptions("topic: {cluster: other, name: p}").sources())
        .containsExactly("east", "kafka:p:3");
    applyOptions("topic: none");
    assertThat(applyOptions("topic: {cluster: other, format: avro}").sources())
        .containsExactly("east");
  }

  @Test
  void keepsAnOmittedFormatAndStart() {
    applyOptions("topic: {cluster: main, name: p, format: avro, start: latest}");
    assertThat(applyOptions("topic: {cluster: main, name: p}").getTopic())
        .isEqualTo(
            new StreamTopic("main", "p", StreamTopic.Format.AVRO, StreamTopic.Start.LATEST, 1));
    assertThat(applyOptions("topic: {cluster: main, name: q}").getTopic())
        .isEqualTo(
            new StreamTopic("main", "q", StreamTopic.Format.AVRO, StreamTopic.Start.LATEST, 2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "p | expected a mapping",
        "{name: p} | 'cluster' is",
        "{cluster: main} | name' is required",
        "{cluster: main, format: avro, start: latest} | name' is required",
        "{cluster: main, format: avro} | apply 'topic: none' first",
        "{cluster: main, name: a/b} | invalid topic name",
        "{cluster: main, name: p, format: xml} | unknown format",
        "{cluster: main, name: p, start: latest} | cannot change"
      },
      quoteCharacter = '"')
  void refusesAnInvalidTopic(String topic, String expectedError) {
    applyOptions("topic: {cluster: main, name: p}");
    assertThatThrownBy(() -> applyOptions("topic: " + topic)).hasMessageContaining(expectedError);
  }

  private StreamSchema applyOptions(String options) {
    catalog =
        PipelineCompiler.apply(
                catalog,
                "streams: {s: {retention: 1d, fields: {c: string}, keys: {card: c}, "
                    + options
                    + "}}",
                0)
            .catalog();
    return catalog.findStream("s");
  }
}

package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TableCommandsTest {
  @Test
  void erasuresOutlastTheDropOfATableWhoseTopicCanRestoreARow() {
    Catalog catalog =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                """
        tables:
          blocked: {key: card, entity: card, fields: {card: string}, topic: {cluster: main, name: blocked}}
          limits: {key: card, entity: card, fields: {card: string}}
        """,
                0)
            .catalog();
    long time = Duration.ofDays(1000).toMillis();

    Catalog dropped = TableCommands.dropTable("blocked", catalog, time).catalog();

    assertThat(TableCommands.hasRecentDrop(dropped, time + Duration.ofDays(29).toMillis()))
        .isTrue();
    assertThat(TableCommands.hasRecentDrop(dropped, time + Duration.ofDays(31).toMillis()))
        .isFalse();
    assertThat(
            TableCommands.hasRecentDrop(
                TableCommands.dropTable("limits", catalog, time).catalog(), time))
        .isFalse();
  }
}

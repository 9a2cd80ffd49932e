package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class ErasureCountTest {
  private static final int DAILY_COUNT = 10_000;

  @Test
  void acceptsErasuresOfFortyDays() {
    assertThat(eraseKeyAfter(40 * DAILY_COUNT - 1).status()).isEqualTo(AdminResult.Status.OK);
  }

  @Test
  void refusesAnErasureBeyondTheLimitAndSaysWhenOneLeaves() {
    AdminResult result = eraseKeyAfter(40 * DAILY_COUNT);

    assertThat(result.status()).isEqualTo(AdminResult.Status.CONFLICT);
    assertThat(result.message())
        .contains("limit of 400000", "nothing is erased", "1970-01-01T00:00:00.001Z");
  }

  @Test
  @ExpectedToFail(
      value = "The metadata has every erasure until its events expire, and holds 400,000",
      withExceptions = AssertionFailedError.class)
  void acceptsErasuresOfNinetyDays() {
    assertThat(eraseKeyAfter(90 * DAILY_COUNT).status()).isEqualTo(AdminResult.Status.OK);
  }

  private static AdminResult eraseKeyAfter(int earlierCount) {
    StreamSchema stream =
        new StreamSchema(
            1,
            "payments",
            Duration.ofDays(90).toMillis(),
            List.of(new StreamSchema.Field("card", FieldType.STRING)),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of());
    List<Erasure> entries =
        Collections.nCopies(earlierCount, new Erasure(1, "card", 1, 2, 3, 1, 4));
    Catalog catalog =
        Catalog.EMPTY
            .withStreams(List.of(stream))
            .withErasures(new Erasures(entries, List.of(1L), 1, Erasures.NONE.progress(), null));
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 3).mapToObj(id -> TestNodes.createNode(id, 3, 1)).toList();
    return ErasureCommand.computeEffect(
            new AdminCommand.Erase("card", "c-17", false, 1, 5),
            InitialMetadata.createMetadata(TestNodes.CLUSTER_ID, nodes, 1, catalog),
            2)
        .result();
  }
}

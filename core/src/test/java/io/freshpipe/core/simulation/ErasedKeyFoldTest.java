package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ErasedKeyFoldTest {
  @Test
  void concurrentReadsShareOneFoldOnEachReplica() {
    assertThat(measureReadBytes(60)).isLessThan(6 * measureReadBytes(1));
  }

  private static long measureReadBytes(int clientCount) {
    try (ErasureFixture fixture = new ErasureFixture(1, 0, null, null)) {
      fixture.postponeBatches();
      fixture.eraseKey("card", CARD, false);
      fixture.writePayments(200);
      List<SimulatedClient> clients =
          Stream.generate(fixture.test::connectClient).limit(clientCount).toList();
      fixture.runSeconds(60);
      long startBytes = sumReadBytes(fixture);
      List<ReadResult> results = new ArrayList<>();
      for (SimulatedClient client : clients) {
        client.runOnLoop(
            () ->
                client
                    .getCore()
                    .read(
                        List.of(new KeyRead("cards", 1, CARD)),
                        ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(10)),
                        context -> results.addAll(context.results())));
      }
      fixture.test.waitUntil(() -> results.size() == clientCount);

      assertThat(results)
          .extracting(result -> result.features().getValue("total"))
          .containsOnly(2000L);
      return sumReadBytes(fixture) - startBytes;
    }
  }

  private static long sumReadBytes(ErasureFixture fixture) {
    return fixture.test.cluster.getMachines().stream()
        .mapToLong(machine -> machine.getDisk().getFiles().getReadBytes())
        .sum();
  }
}

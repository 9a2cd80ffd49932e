package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client delivers no answer that its routing table would misread. */
class RebuiltClusterTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void answerWithAnotherFingerprintIsRefused() {
    assertThat(readKey().status()).isEqualTo(ReadStatus.FRESH);
    RoutingTable former = cluster.table;
    cluster.table =
        new RoutingTable(
            1, former.nodes(), Collections.nCopies(7, List.of(1, 2, 3)), former.catalog());

    ReadResult result = readKey();

    assertThat(result.status()).isEqualTo(ReadStatus.REFUSED);
    assertThat(result.error()).contains("create a new client");
  }

  private ReadResult readKey() {
    List<KeyRead> reads = List.of(new KeyRead("cards", 1, "c-1"));
    DecisionContext decision =
        cluster.awaitResult(
            5000, callback -> cluster.core.read(reads, ReadOptions.DEFAULT, callback));
    return decision.results().get(0);
  }
}

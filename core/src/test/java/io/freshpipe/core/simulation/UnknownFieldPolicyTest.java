package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnknownFieldPolicyTest {
  @Test
  void clientWithAnOlderCatalogFollowsEachChangeOfThePolicy() {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1,
          "streams: {payments: {retention: 1d, fields: {card: string, amount: long}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();

      test.applyPipeline(1, "streams: {payments: {on_unknown_field: reject}}");
      assertThat(writePayment(test, client, "amout")).isEqualTo(WriteStatus.REJECTED);

      test.applyPipeline(1, "streams: {payments: {fields: {fee: long}}}");
      assertThat(writePayment(test, client, "fee")).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(writePayment(test, client, "Amount")).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(writePayment(test, client, "amout")).isEqualTo(WriteStatus.REJECTED);

      test.applyPipeline(1, "streams: {payments: {on_unknown_field: ignore}}");
      assertThat(writePayment(test, client, "amout")).isEqualTo(WriteStatus.ACCEPTED);
    }
  }

  private static WriteStatus writePayment(
      DirectedCluster test, SimulatedClient client, String property) {
    Map<String, ?> event =
        Map.of(
            "event_id",
            property,
            "event_time",
            test.timeline.getWallMillis(),
            "card",
            "c",
            property,
            5);
    return test.writeEvents(client, "payments", List.of(event)).getFirst().status();
  }
}

package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import org.junit.jupiter.api.Test;

/** A read's bound covers only the declared sources that its selected features depend on. */
class SelectedSourcesTest {
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string}, keys: {card: card}}
        labels: {retention: 2h, fields: {card: string}, keys: {card: card}, sources: [chargebacks]}
      views:
        card:
          version: %d
          entity: card
          features:
            %s
            fraud_count: {stream: labels, function: count, window: 1h}
            payment_count: {stream: payments, function: count, window: 1h}
          derived:
            doubled_count: 2 * payment_count
            fraud_rate: fraud_count * 1.0 / nullif(payment_count, 0)
            fraud_percent: 100 * fraud_rate
      """;

  @Test
  void silentSourceRefusesOnlyTheFeaturesThatReadIt() {
    try (DirectedCluster nodes = new DirectedCluster(3, 1)) {
      nodes.applyPipeline(1, PIPELINE.formatted(1, ""));
      nodes.waitUntilReady("card", 1);
      // Version 2 has two feature groups, since it reuses the features of version 1.
      nodes.applyPipeline(
          1,
          PIPELINE.formatted(2, "recent_count: {stream: payments, function: count, window: 1m}"));
      nodes.waitUntilReady("card", 2);
      SimulatedClient client = nodes.connectClient();

      for (int version = 1; version <= 2; version++) {
        KeyRead read = new KeyRead("card", version, "c-1");
        for (String feature : new String[] {"payment_count", "doubled_count"}) {
          ReadResult result = nodes.readKey(client, read.withFeatures(feature));
          assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
        }
        for (KeyRead labelRead :
            new KeyRead[] {
              read,
              read.withFeatures("payment_count", "fraud_count"),
              read.withFeatures("fraud_percent")
            }) {
          ReadResult result = nodes.readKey(client, labelRead);
          assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.REFUSED);
          assertThat(result.error()).contains("labels/chargebacks");
        }
      }
    }
  }
}

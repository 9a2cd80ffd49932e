package io.freshpipe.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.ViewFingerprint;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An answer shows whether a client of a former cluster would misread it. */
class ViewFingerprintTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}
      views:
        cards:
          version: 1
          entity: card
          features:
            %s: {stream: payments, function: count, window: 1h}
            %s: {stream: payments, function: count, window: 2h}
      """;

  @Test
  void fingerprintCoversFeatureOrderKeyTypeAndPartitionCount() {
    String pipeline = PIPELINE.formatted("a", "b");

    assertThat(
            List.of(
                readFingerprint(pipeline, 1),
                readFingerprint(pipeline, 2),
                readFingerprint(pipeline.replace("string", "long"), 1),
                readFingerprint(PIPELINE.formatted("b", "a"), 1)))
        .doesNotHaveDuplicates()
        .doesNotContain(ViewFingerprint.NONE);
  }

  private static long readFingerprint(String pipeline, int partitionCount) {
    try (DirectedCluster test = new DirectedCluster(3, partitionCount)) {
      test.applyPipeline(1, pipeline);
      test.waitUntilReady("cards", 1);
      byte[] key = DirectedCluster.findKey(0, partitionCount).getBytes(UTF_8);
      Request read = new Request.Read(1, 0, "cards", 1, key, 0, false, 500);
      return ((Response.Context) test.sendRequest(1, read)).viewFingerprint();
    }
  }
}

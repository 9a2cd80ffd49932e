package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourceProgress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node takes no ids that another history of the catalog assigned. */
class StreamFingerprintTest {
  private static final String STREAM =
      "streams: {payments: {retention: 35d, fields: {card: string, fee: long, tip: long}, keys: {card: card}, sources: [east]}}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "payments | refunds",
        "fee: long, tip: long | tip: long, fee: long",
        "fee: long, tip: long | fee: long"
      })
  void rebuiltClusterRefusesTheFormerClustersRecords(String original, String replacement) {
    EncodedEvent event;
    try (DirectedCluster former = new DirectedCluster(3, 1)) {
      former.applyPipeline(1, STREAM);
      event =
          former
              .connectClient()
              .getCore()
              .getEncoder()
              .encode(
                  "payments",
                  Map.of(
                      "event_id", "a", "event_time", former.timeline.getWallMillis(), "card", "c"));
    }
    try (DirectedCluster rebuilt = new DirectedCluster(3, 1)) {
      rebuilt.applyPipeline(1, STREAM.replace(original, replacement));
      Request write =
          new Request.Write(
                  1, 0, 1, rebuilt.getHistoryId(), false, event.getRecords().getFirst().bytes())
              .withChecks(false, false, List.of(event.getFingerprint()))
              .withTarget(1, 0);

      assertThat(rebuilt.sendRequest(1, write))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.STALE_CATALOG));
    }
  }

  @Test
  void sourceReportOfAnotherHistoryIsRefused() {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(1, STREAM);

      assertThat(
              test.sendRequest(
                  1,
                  new Request.ReportSource(1, 1, "east", SourceProgress.NONE, new HistoryId(2, 7))))
          .isInstanceOf(Response.Failure.class);
      assertThat(
              test.sendRequest(
                  1,
                  new Request.ReportSource(1, 1, "east", SourceProgress.NONE, HistoryId.INITIAL)))
          .isInstanceOf(Response.SourceWatermark.class);
    }
  }
}

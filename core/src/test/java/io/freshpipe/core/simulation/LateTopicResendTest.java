package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A topic's resend has a new event time, and is read after its first copy's id has left memory. */
class LateTopicResendTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private long startTime;

  private static final class CountedTwiceError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @BeforeEach
  void applyPipeline() {
    test.applyPipeline(
        1,
        """
        streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
        views: {cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 7d}}}}
        """);
    test.waitUntilReady("cards", 1);
    startTime = test.timeline.getWallMillis();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 24 * HOUR_MILLIS})
  void resendCountsOnceAndStartsNoWindow(long firstDelayMillis) {
    long firstTime = startTime - firstDelayMillis;
    assertThat(writeRecord(firstTime, firstDelayMillis == 0 ? 0 : firstTime))
        .isEqualTo(WriteStatus.ACCEPTED);
    evictIds();

    assertThat(writeRecord(firstTime + 100_000, firstTime + 100_000))
        .isEqualTo(WriteStatus.DUPLICATE);
    assertThat(writeRecord(firstTime + 140_000, firstTime + 140_000))
        .isEqualTo(WriteStatus.ACCEPTED);

    assertThat(
            test.readKey(test.connectClient(), new KeyRead("cards", "c"))
                .features()
                .getValue("total"))
        .isEqualTo(2L);
  }

  @Test
  void idThatIsSentAgainAfterTheWindowCountsAgain() {
    assertThat(writeRecord(startTime, 0)).isEqualTo(WriteStatus.ACCEPTED);
    evictIds();

    assertThat(writeRecord(startTime + 2000, startTime + 140_000)).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void idOfALoadedRecordThatIsSentDuringTheLoadCountsAgain() {
    assertThat(writeRecord(startTime - HOUR_MILLIS, startTime - HOUR_MILLIS))
        .isEqualTo(WriteStatus.ACCEPTED);
    evictIds();

    assertThat(writeRecord(startTime, startTime)).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void idWhoseEventTimeIsTheSendTimeOfAnEarlierEventCountsAgain() {
    long firstSendTime = startTime - HOUR_MILLIS;
    assertThat(writeRecord(firstSendTime - HOUR_MILLIS, firstSendTime))
        .isEqualTo(WriteStatus.ACCEPTED);
    evictIds();

    assertThat(writeRecord(firstSendTime / 1000 * 1000, 0)).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  @ExpectedToFail(
      value = "History has no send times, so the first copy looks like that of a load",
      withExceptions = CountedTwiceError.class)
  void resendOfAnEventWithAnOldTimeCountsOnce() {
    assertThat(writeRecord(startTime - HOUR_MILLIS, 0)).isEqualTo(WriteStatus.ACCEPTED);
    evictIds();

    assertDuplicate(writeRecord(startTime + 2000, startTime + 2000));
  }

  @Test
  @ExpectedToFail(
      value = "Only the leader that appended the first copy has its send time",
      withExceptions = CountedTwiceError.class)
  void resendOfALoadedEventWithAnOldTimeCountsOnceAfterARestart() {
    long sendTime = startTime - HOUR_MILLIS;
    assertThat(writeRecord(sendTime - HOUR_MILLIS, sendTime)).isEqualTo(WriteStatus.ACCEPTED);
    restartNodes();

    assertDuplicate(writeRecord(sendTime + 2000, sendTime + 2000));
  }

  private static void assertDuplicate(WriteStatus status) {
    if (status == WriteStatus.ACCEPTED) {
      throw new CountedTwiceError();
    }
    assertThat(status).isEqualTo(WriteStatus.DUPLICATE);
  }

  private void evictIds() {
    test.timeline.runFor(200 * SECOND);
    restartNodes();
  }

  private void restartNodes() {
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(10 * SECOND);
  }

  /** A {@code sendTime} of 0 stands for a record that is read at once. */
  private WriteStatus writeRecord(long eventTime, long sendTime) {
    List<WriteResult> results =
        test.startWrite(
            test.connectClient(),
            "payments",
            List.of(Map.of("event_id", "e", "event_time", eventTime, "card", "c")),
            WriteOptions.DEFAULT.withSendTimes(_ -> sendTime));
    test.waitUntil(() -> !results.isEmpty());
    return results.getFirst().status();
  }
}

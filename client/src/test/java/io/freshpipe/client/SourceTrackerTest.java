package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.record.ValueTag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceTrackerTest {
  private static final WriteResult ACCEPTED =
      new WriteResult(WriteStatus.ACCEPTED, 1, Map.of(), null);

  private long nowMillis;
  private long nowNanos;
  private Barrier firstBarrier;
  private final SourceTracker tracker = new SourceTracker(Duration.ofMillis(10), () -> nowMillis);

  private static List<EncodedEvent> createEvent(int id, long eventTime) {
    return List.of(
        EncodedEvent.createValid(
            List.of(new EncodedEvent.KeyRecord("card", 0, 0, encodeRecord(id, 0))), eventTime));
  }

  @BeforeEach
  void finishFirstBarrier() {
    firstBarrier = receiveBarrier(0);
    tracker.advanceTo(1);
    advanceClocks(40_000);
  }

  @Test
  void echoesTheNewestBarrierThatArrivedBeforeTheStatedTime() {
    Barrier second = receiveBarrier(50);
    Barrier third = receiveBarrier(50);
    recordWrite(createEvent(1, nowMillis), WriteStatus.ACCEPTED);
    assertThat(tracker.publishProgress().barrier()).as("after a write").isEqualTo(firstBarrier);

    tracker.advanceTo(nowMillis);
    assertThat(tracker.publishProgress().barrier()).isEqualTo(second);
    tracker.advanceTo(nowMillis + 1);
    assertThat(tracker.publishProgress().barrier()).isEqualTo(third);
  }

  @Test
  void timeFromBeforeAStepBackOfTheClockFinishesNoLaterBarrier() {
    Barrier beforePoll = receiveBarrier(50);
    advanceClocks(30);
    long pollMillis = nowMillis;
    nowMillis -= 5000;
    for (int index = 0; index < 50; index++) {
      receiveBarrier(50);
    }
    tracker.advanceTo(pollMillis);
    assertThat(tracker.publishProgress().barrier()).isEqualTo(beforePoll);

    Barrier afterRepeatedTimes = receiveBarrier(3000);
    tracker.advanceTo(nowMillis + 1);
    assertThat(tracker.publishProgress().barrier()).isEqualTo(afterRepeatedTimes);
  }

  @Test
  void progressResumesOnceTheProducerFollowsAStepBackOfTheClock() {
    receiveBarrier(50);
    tracker.advanceTo(nowMillis);
    nowMillis -= 30_000;
    receiveBarrier(50);
    tracker.advanceTo(nowMillis);

    Barrier afterStep = receiveBarrier(50);
    tracker.advanceTo(nowMillis + 1);

    assertThat(tracker.publishProgress().barrier()).isEqualTo(afterStep);
  }

  @Test
  void sourceThatIsHoursBehindEchoesNoLaterBarrier() {
    for (int index = 0; index < 200_000; index++) {
      receiveBarrier(50);
    }
    for (long timeMillis = 1; timeMillis < nowMillis; timeMillis += 1000) {
      tracker.advanceTo(timeMillis);
      assertThat(tracker.publishProgress().barrier().clusterMillis()).isLessThan(timeMillis);
    }
    assertThat(tracker.publishProgress().barrier().clusterMillis()).isGreaterThan(nowMillis - 1100);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 40_000, 200_000})
  void unacknowledgedEventHoldsItsPartitionsBarrierWhateverItsTime(long eventTime) {
    tracker.publishProgress();
    recordWrite(createEvent(1, eventTime), WriteStatus.UNKNOWN);
    Barrier newest = firstBarrier;
    for (int index = 0; index < 10; index++) {
      newest = receiveBarrier(50);
      tracker.advanceTo(nowMillis + 1);
      recordWrite(createEvent(1, eventTime), WriteStatus.UNKNOWN);
      assertThat(tracker.publishProgress().getBarrier(0)).isEqualTo(firstBarrier);
    }
    assertThat(tracker.publishProgress().getBarrier(1)).isEqualTo(newest);

    recordWrite(createEvent(1, eventTime), WriteStatus.DUPLICATE);
    assertThat(tracker.publishProgress().getBarrier(0)).isEqualTo(newest);
  }

  @Test
  void followsEventTimesLessDisorderButNotClock() {
    assertThat(tracker.publishProgress().eventTimes().commonValue()).isEqualTo(1);
    tracker.addEvents(createEvent(1, 1000));
    tracker.recordResults(createEvent(1, 1000), List.of(ACCEPTED));

    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(989);
    tracker.advanceTo(2000);
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(2000);
  }

  @Test
  void unknownEventHoldsWatermarkUntilItsResendIsAcknowledged() {
    tracker.addEvents(createEvent(1, 1000));
    tracker.addEvents(createEvent(2, 1000));
    tracker.advanceTo(5000);
    tracker.recordResults(
        createEvent(1, 1000), List.of(WriteResult.createFailure(WriteStatus.UNKNOWN, "no quorum")));
    tracker.recordResults(createEvent(2, 1000), List.of(ACCEPTED));
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(999);

    assertThat(tracker.addEvents(createEvent(1, 1000)).isEmpty()).isTrue();
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(999);
    tracker.recordResults(createEvent(1, 1000), List.of(ACCEPTED));
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(5000);
  }

  @Test
  void lateEventIsFlaggedAndHoldsNoEventTime() {
    tracker.advanceTo(1000);
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(1000);

    assertThat(tracker.addEvents(createEvent(1, 1000)).get(0)).isTrue();
    tracker.advanceTo(3000);
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(3000);
  }

  @Test
  void holdsOnlyThePartitionsOfUnacknowledgedKeys() {
    List<EncodedEvent> events =
        List.of(
            EncodedEvent.createValid(
                List.of(
                    new EncodedEvent.KeyRecord("card", 0, 0, encodeRecord(1, 0)),
                    new EncodedEvent.KeyRecord("merchant", 7, 0, encodeRecord(2, 0))),
                1000));
    tracker.addEvents(events);
    tracker.advanceTo(5000);
    tracker.createKeyListener(events).onKeyAcknowledged(0, "card");
    assertThat(tracker.publishProgress().eventTimes())
        .isEqualTo(new PartitionedWatermark<>(5000L, Map.of(7, 999L)));
    assertThat(tracker.addEvents(events).isEmpty()).as("a resend is not late").isTrue();
  }

  @Test
  void lowersTheCommonWatermarkForPartitionsBeyondTheListLimit() {
    for (int partition = 0; partition < 300; partition++) {
      tracker.addEvents(
          List.of(
              EncodedEvent.createValid(
                  List.of(new EncodedEvent.KeyRecord("card", partition, 0, encodeRecord(1, 0))),
                  1001 + partition)));
    }
    tracker.advanceTo(5000);
    PartitionedWatermark<Long> watermark = tracker.publishProgress().eventTimes();
    assertThat(watermark.lowerValues()).hasSize(PartitionedWatermark.MAX_LISTED_PARTITIONS);
    assertThat(watermark.commonValue())
        .isEqualTo(1000 + PartitionedWatermark.MAX_LISTED_PARTITIONS);
  }

  @Test
  void futureDatedEventsAdvanceNothing() {
    recordWrite(createEvent(1, 1000), WriteStatus.ACCEPTED);
    for (int attempt = 0; attempt < 100; attempt++) {
      recordWrite(createEvent(2, 200_000), WriteStatus.DUPLICATE);
      recordWrite(createEvent(3, 1000), WriteStatus.DUPLICATE);
      recordWrite(createEvent(4 + attempt, nowMillis + 5000), WriteStatus.ACCEPTED);
      nowMillis += 1000;
      assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(989);
    }
  }

  @Test
  void watermarkReturnsFromTheFutureWithACorrectedClock() {
    tracker.advanceTo(200_000);
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(200_000);

    tracker.advanceTo(nowMillis);
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(nowMillis);
  }

  @Test
  void watermarkReturnsFromTheFutureWithAFastClock() {
    tracker.advanceTo(200_000);
    tracker.advanceTo(nowMillis + 300);

    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(nowMillis + 300);
  }

  @Test
  void eventBelowAnEarlierInstancesWatermarkIsLate() {
    tracker.inheritWatermark(new PartitionedWatermark<>(5000L, Map.of(0, 1000L)));

    assertThat(tracker.addEvents(createEvent(1, 1000)).get(0)).isTrue();
    assertThat(tracker.addEvents(createEvent(2, 1001)).get(0)).isFalse();
  }

  @Test
  void recreatedStreamKeepsTheHoldsOfPendingAndLaterWrites() {
    List<EncodedEvent> pending = createEvent(2, 2000);
    recordWrite(createEvent(1, 1000), WriteStatus.UNKNOWN);
    tracker.addEvents(pending);
    tracker.recordAcceptedReport(tracker.startReport());
    recordWrite(createEvent(3, 3000), WriteStatus.UNKNOWN);
    tracker.advanceTo(5000);

    tracker.setStreamId(2);
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(1999);

    tracker.recordResults(
        pending, List.of(new WriteResult(WriteStatus.UNKNOWN, 0, Map.of(), null)));
    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(2999);
  }

  @Test
  void rejectedResendReleasesNoUnknownEvent() {
    recordWrite(createEvent(1, 500), WriteStatus.REJECTED);
    recordWrite(createEvent(2, 1000), WriteStatus.UNKNOWN);
    recordWrite(createEvent(2, 1000), WriteStatus.REJECTED);
    tracker.advanceTo(5000);

    assertThat(tracker.publishProgress().eventTimes().getValue(0)).isEqualTo(999);
  }

  @Test
  void resendWithMoreFieldsAndAnotherPartitionReleasesTheEvent() {
    recordWrite(createEvent(1, 1000), WriteStatus.UNKNOWN);
    EncodedEvent.KeyRecord resent = new EncodedEvent.KeyRecord("card", 3, 0, encodeRecord(1, 1));
    recordWrite(List.of(EncodedEvent.createValid(List.of(resent), 1000)), WriteStatus.DUPLICATE);
    tracker.advanceTo(5000);

    assertThat(tracker.publishProgress().eventTimes().getMinimum()).isEqualTo(5000);
  }

  private Barrier receiveBarrier(long delayMillis) {
    advanceClocks(delayMillis);
    Barrier barrier = new Barrier(1, 1, nowNanos, nowMillis);
    tracker.addBarrier(barrier, nowNanos);
    return barrier;
  }

  private void advanceClocks(long elapsedMillis) {
    nowMillis += elapsedMillis;
    nowNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
  }

  private void recordWrite(List<EncodedEvent> events, WriteStatus status) {
    tracker.addEvents(events);
    tracker.recordResults(events, List.of(new WriteResult(status, 1, Map.of(), null)));
  }

  private static byte[] encodeRecord(int eventId, int fieldCount) {
    ByteWriter writer = new ByteWriter();
    int start = writer.beginDelimited();
    writer.writeVarLong(1);
    writer.writeVarLong(1);
    writer.writeString("key");
    writer.writeString("event-" + eventId);
    writer.writeLong(0);
    for (int i = 0; i < fieldCount; i++) {
      writer.writeByte(ValueTag.NULL);
    }
    writer.endDelimited(start);
    return writer.toByteArray();
  }
}

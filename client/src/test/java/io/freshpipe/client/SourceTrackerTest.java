package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.record.ValueTag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SourceTrackerTest {
  private static final WriteResult ACCEPTED =
      new WriteResult(WriteStatus.ACCEPTED, 1, Map.of(), null);

  private long nowMillis = 40_000;
  private final SourceTracker tracker = new SourceTracker(Duration.ofMillis(10), () -> nowMillis);

  private static List<EncodedEvent> createEvent(int id, long eventTime) {
    return List.of(
        EncodedEvent.createValid(
            List.of(new EncodedEvent.KeyRecord("card", 0, encodeRecord(id, 0))), eventTime));
  }

  @Test
  void followsEventTimesLessDisorderButNotClock() {
    assertThat(tracker.publishWatermark()).isNull();
    tracker.addEvents(createEvent(1, 1000));
    tracker.recordResults(createEvent(1, 1000), List.of(ACCEPTED));

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(989);
    tracker.advanceTo(2000);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(2000);
  }

  @Test
  void unknownEventHoldsWatermarkUntilItsResendIsAcknowledged() {
    tracker.addEvents(createEvent(1, 1000));
    tracker.addEvents(createEvent(2, 1000));
    tracker.advanceTo(5000);
    tracker.recordResults(
        createEvent(1, 1000), List.of(WriteResult.createFailure(WriteStatus.UNKNOWN, "no quorum")));
    tracker.recordResults(createEvent(2, 1000), List.of(ACCEPTED));
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(999);

    assertThat(tracker.addEvents(createEvent(1, 1000)).isEmpty()).isTrue();
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(999);
    tracker.recordResults(createEvent(1, 1000), List.of(ACCEPTED));
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(5000);
  }

  @Test
  void lateEventIsFlaggedAndHoldsNothing() {
    tracker.advanceTo(1000);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(1000);

    assertThat(tracker.addEvents(createEvent(1, 1000)).get(0)).isTrue();
    tracker.advanceTo(3000);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(3000);
  }

  @Test
  void holdsOnlyThePartitionsOfUnacknowledgedKeys() {
    List<EncodedEvent> events =
        List.of(
            EncodedEvent.createValid(
                List.of(
                    new EncodedEvent.KeyRecord("card", 0, encodeRecord(1, 0)),
                    new EncodedEvent.KeyRecord("merchant", 7, encodeRecord(2, 0))),
                1000));
    tracker.addEvents(events);
    tracker.advanceTo(5000);
    tracker.createKeyListener(events).onKeyAcknowledged(0, "card");
    assertThat(tracker.publishWatermark())
        .isEqualTo(new PartitionedWatermark<>(5000L, Map.of(7, 999L)));
    assertThat(tracker.addEvents(events).isEmpty()).as("a resend is not late").isTrue();
  }

  @Test
  void lowersTheCommonWatermarkForPartitionsBeyondTheListLimit() {
    for (int partition = 0; partition < 300; partition++) {
      tracker.addEvents(
          List.of(
              EncodedEvent.createValid(
                  List.of(new EncodedEvent.KeyRecord("card", partition, encodeRecord(1, 0))),
                  1001 + partition)));
    }
    tracker.advanceTo(5000);
    PartitionedWatermark<Long> watermark = tracker.publishWatermark();
    assertThat(watermark.lowerValues()).hasSize(PartitionedWatermark.MAX_LISTED_PARTITIONS);
    assertThat(watermark.commonValue())
        .isEqualTo(1000 + PartitionedWatermark.MAX_LISTED_PARTITIONS);
  }

  @Test
  void futureDatedEventsCountOnlyOnceAllEventsOfASecondAre() {
    recordWrite(createEvent(1, 1000), WriteStatus.ACCEPTED);
    recordWrite(createEvent(2, 200_000), WriteStatus.ACCEPTED);
    nowMillis += 1000;
    recordWrite(createEvent(3, 2000), WriteStatus.ACCEPTED);
    recordWrite(createEvent(4, 200_000), WriteStatus.ACCEPTED);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(1989);

    nowMillis += 1000;
    recordWrite(createEvent(5, 201_000), WriteStatus.ACCEPTED);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(200_989);
  }

  @Test
  void futureDatedEventsOfLessThanASecondAdvanceNothing() {
    recordWrite(createEvent(1, 1000), WriteStatus.ACCEPTED);
    recordWrite(createEvent(2, 200_000), WriteStatus.ACCEPTED);
    nowMillis += 999;
    recordWrite(createEvent(3, 200_999), WriteStatus.ACCEPTED);

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(989);
  }

  @Test
  void resentFutureDatedEventAdvancesNothing() {
    recordWrite(createEvent(1, 1000), WriteStatus.ACCEPTED);
    recordWrite(createEvent(2, 200_000), WriteStatus.UNKNOWN);
    nowMillis += 1000;
    recordWrite(createEvent(2, 200_000), WriteStatus.ACCEPTED);

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(989);
  }

  @Test
  void resentBatchOfFutureDatedEventsAdvancesNothing() {
    recordWrite(createEvent(1, 1000), WriteStatus.ACCEPTED);
    for (int attempt = 0; attempt < 100; attempt++) {
      recordWrite(createEvent(2, 200_000), WriteStatus.DUPLICATE);
      recordWrite(createEvent(3, 1000), WriteStatus.DUPLICATE);
      recordWrite(createEvent(4, 200_001), WriteStatus.DUPLICATE);
      nowMillis += 1000;
      assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(989);
    }
  }

  @Test
  void watermarkReturnsFromTheFutureWithACorrectedClock() {
    tracker.advanceTo(200_000);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(200_000);

    tracker.advanceTo(nowMillis);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(nowMillis);
  }

  @Test
  void watermarkReturnsFromTheFutureWithAFastClock() {
    tracker.advanceTo(200_000);
    tracker.advanceTo(nowMillis + 300);

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(nowMillis + 300);
  }

  @Test
  void eventBelowAnEarlierInstancesWatermarkIsLate() {
    tracker.inheritWatermark(new PartitionedWatermark<>(5000L, Map.of(0, 1000L)));

    assertThat(tracker.addEvents(createEvent(1, 1000)).get(0)).isTrue();
    assertThat(tracker.addEvents(createEvent(2, 1001)).get(0)).isFalse();
  }

  @Test
  void rejectedResendReleasesNoUnknownEvent() {
    recordWrite(createEvent(1, 500), WriteStatus.REJECTED);
    recordWrite(createEvent(2, 1000), WriteStatus.UNKNOWN);
    recordWrite(createEvent(2, 1000), WriteStatus.REJECTED);
    tracker.advanceTo(5000);

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(999);
  }

  @Test
  void resendWithMoreFieldsAndAnotherPartitionReleasesTheEvent() {
    recordWrite(createEvent(1, 1000), WriteStatus.UNKNOWN);
    EncodedEvent.KeyRecord resent = new EncodedEvent.KeyRecord("card", 3, encodeRecord(1, 1));
    recordWrite(List.of(EncodedEvent.createValid(List.of(resent), 1000)), WriteStatus.DUPLICATE);
    tracker.advanceTo(5000);

    assertThat(tracker.publishWatermark().getMinimum()).isEqualTo(5000);
  }

  @Test
  void fastClockDoesNotExcuseAnEventFurtherAhead() {
    recordWrite(createEvent(1, nowMillis + 5000), WriteStatus.ACCEPTED);
    nowMillis += 1000;
    recordWrite(createEvent(2, nowMillis + 5000), WriteStatus.ACCEPTED);
    recordWrite(createEvent(3, nowMillis + 240_000), WriteStatus.ACCEPTED);

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(nowMillis + 4989);
    assertThat(tracker.addEvents(createEvent(4, nowMillis + 2000)).get(0)).as("late").isTrue();
  }

  @Test
  void lateEventsOfAFastClockAreMarkedAndStallNothing() {
    for (int index = 1; index <= 500; index++) {
      nowMillis += 10;
      boolean isLate = index % 50 == 0;
      List<EncodedEvent> events = createEvent(index, nowMillis + (isLate ? -10_000 : 1500));
      boolean isMarked = tracker.addEvents(events).get(0);
      tracker.recordResults(events, List.of(ACCEPTED));
      if (index > 110) {
        assertThat(isMarked).isEqualTo(isLate);
        assertThat(tracker.publishWatermark().getValue(0)).isGreaterThan(nowMillis + 1400);
      }
    }
  }

  @Test
  void eventsOfACorrectedClockLowerTheWatermarkAfterASecond() {
    tracker.advanceTo(200_000);
    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(200_000);

    recordWrite(createEvent(1, nowMillis), WriteStatus.ACCEPTED);
    nowMillis += 1000;
    recordWrite(createEvent(2, nowMillis), WriteStatus.UNKNOWN);
    tracker.advanceTo(nowMillis + 50);

    assertThat(tracker.publishWatermark().getValue(0)).isEqualTo(nowMillis - 1);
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

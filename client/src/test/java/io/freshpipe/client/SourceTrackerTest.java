package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SourceTrackerTest {
  private static final WriteResult ACCEPTED =
      new WriteResult(WriteStatus.ACCEPTED, 1, Map.of(), null);

  private final SourceTracker tracker = new SourceTracker(Duration.ofMillis(10));

  private static List<EncodedEvent> createEvent(int id, long eventTime) {
    return List.of(
        EncodedEvent.createValid(
            List.of(new EncodedEvent.KeyRecord("card", 0, new byte[] {(byte) id})), eventTime));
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
                    new EncodedEvent.KeyRecord("card", 0, new byte[] {1}),
                    new EncodedEvent.KeyRecord("merchant", 7, new byte[] {2})),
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
                  List.of(new EncodedEvent.KeyRecord("card", partition, new byte[] {1})),
                  1001 + partition)));
    }
    tracker.advanceTo(5000);
    PartitionedWatermark<Long> watermark = tracker.publishWatermark();
    assertThat(watermark.lowerValues()).hasSize(PartitionedWatermark.MAX_LISTED_PARTITIONS);
    assertThat(watermark.commonValue())
        .isEqualTo(1000 + PartitionedWatermark.MAX_LISTED_PARTITIONS);
  }
}

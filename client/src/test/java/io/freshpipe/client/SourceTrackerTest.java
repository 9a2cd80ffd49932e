package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.routing.SourceTracker;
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
    assertThat(tracker.publishWatermark()).isEmpty();
    tracker.addEvents(createEvent(1, 1000));
    tracker.recordResults(createEvent(1, 1000), List.of(ACCEPTED));

    assertThat(tracker.publishWatermark()).hasValue(989);
    tracker.advanceTo(2000);
    assertThat(tracker.publishWatermark()).hasValue(2000);
  }

  @Test
  void unknownEventHoldsWatermarkUntilItsResendIsAcknowledged() {
    tracker.addEvents(createEvent(1, 1000));
    tracker.addEvents(createEvent(2, 1000));
    tracker.advanceTo(5000);
    tracker.recordResults(
        createEvent(1, 1000), List.of(WriteResult.createFailure(WriteStatus.UNKNOWN, "no quorum")));
    tracker.recordResults(createEvent(2, 1000), List.of(ACCEPTED));
    assertThat(tracker.publishWatermark()).hasValue(999);

    assertThat(tracker.addEvents(createEvent(1, 1000)).isEmpty()).isTrue();
    assertThat(tracker.publishWatermark()).hasValue(999);
    tracker.recordResults(createEvent(1, 1000), List.of(ACCEPTED));
    assertThat(tracker.publishWatermark()).hasValue(5000);
  }

  @Test
  void lateEventIsFlaggedAndHoldsNothing() {
    tracker.advanceTo(1000);
    assertThat(tracker.publishWatermark()).hasValue(1000);

    assertThat(tracker.addEvents(createEvent(1, 1000)).get(0)).isTrue();
    tracker.advanceTo(3000);
    assertThat(tracker.publishWatermark()).hasValue(3000);
  }
}

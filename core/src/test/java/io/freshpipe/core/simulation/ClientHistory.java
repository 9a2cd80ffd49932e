package io.freshpipe.core.simulation;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.simulation.LogObserver.TrueRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the clients sent and got back, checked against the true log, promise by promise. */
final class ClientHistory {
  private static final long BUDGET_MILLIS = 2000;
  private static final long MAX_CLOCK_ERROR_MILLIS = 3000;

  private final LogObserver observer;
  private final Timeline timeline;
  private final List<Acknowledgment> acknowledgments = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private final Map<String, Long> acknowledgedOffsetByKey = new HashMap<>();
  private final Map<String, Long> offsetByClientAndKey = new HashMap<>();

  private record Acknowledgment(
      int partition, String key, String eventId, long offset, boolean isDuplicate) {}

  private record Answer(ReadResult result, long deliveredNanos) {}

  ClientHistory(LogObserver observer, Timeline timeline) {
    this.observer = observer;
    this.timeline = timeline;
  }

  int getAcknowledgmentCount() {
    return acknowledgments.size();
  }

  int getAnswerCount() {
    return answers.size();
  }

  void recordWrite(Map<String, Object> event, EncodedEvent encoded, WriteResult result) {
    if (!result.isAcknowledged()) {
      return;
    }
    for (EncodedEvent.KeyRecord record : encoded.getRecords()) {
      String key = event.get(record.entity()).toString();
      long offset = result.offsets().get(record.entity());
      acknowledgments.add(
          new Acknowledgment(
              record.partition(),
              key,
              (String) event.get("event_id"),
              offset,
              result.status() == WriteStatus.DUPLICATE));
      if (result.status() == WriteStatus.ACCEPTED) {
        acknowledgedOffsetByKey.merge(key, offset, Math::max);
      }
    }
  }

  /** Returns the offset that a {@code latest} read of {@code key} must reach if it is sent now. */
  long getAcknowledgedOffset(String key) {
    return acknowledgedOffsetByKey.getOrDefault(key, 0L);
  }

  void recordRead(int clientId, ReadResult result, long requiredOffset) {
    if (result.status() == ReadStatus.REFUSED) {
      return;
    }
    long boundMillis = result.stalenessBoundMillis().orElseThrow();
    if (result.status() == ReadStatus.FRESH && boundMillis > BUDGET_MILLIS) {
      throw new InvariantViolation("never falsely fresh", result.toString());
    }
    if (result.offset() < requiredOffset) {
      throw new InvariantViolation(
          "latest includes acknowledged writes",
          "expected offset " + requiredOffset + " in " + result);
    }
    Long previousOffset = offsetByClientAndKey.put(clientId + "/" + result.key(), result.offset());
    if (previousOffset != null && result.offset() < previousOffset) {
      throw new InvariantViolation(
          "monotonic prefix",
          "client " + clientId + " saw offset " + previousOffset + " before " + result);
    }
    if (result.evaluatedAt() > timeline.getWallMillis() + MAX_CLOCK_ERROR_MILLIS
        || result.evaluatedAt()
            < timeline.getWallMillis()
                - boundMillis
                - MAX_CLOCK_ERROR_MILLIS
                - FaultInjector.MAX_FAULT_NANOS / Timeline.MILLISECOND) {
      throw new InvariantViolation(
          "one wrong clock changes no answer", "at " + timeline.getWallMillis() + ": " + result);
    }
    answers.add(new Answer(result, timeline.getNowNanos()));
  }

  /** Checks everything that needs the final log. */
  void checkAgainstLog(int partitionCount) {
    Map<String, List<TrueRecord>> recordsByKey = new HashMap<>();
    Map<String, TrueRecord> recordByIdentity = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      for (TrueRecord record : observer.getRecords(partition)) {
        recordsByKey.computeIfAbsent(record.key(), _ -> new ArrayList<>()).add(record);
        TrueRecord firstCopy =
            recordByIdentity.putIfAbsent(record.key() + "/" + record.eventId(), record);
        // A ping's first copy may have left the retention before its resend arrives.
        if (firstCopy != null && SimulatedPipeline.isPayment(record)) {
          throw new InvariantViolation("a resent event counts once", firstCopy + " and " + record);
        }
      }
    }
    for (Acknowledgment acknowledgment : acknowledgments) {
      TrueRecord record =
          recordByIdentity.get(acknowledgment.key() + "/" + acknowledgment.eventId());
      boolean isExact =
          !acknowledgment.isDuplicate() && record != null && SimulatedPipeline.isPayment(record);
      if (record == null
          || record.offset() > acknowledgment.offset()
          || (isExact && record.offset() != acknowledgment.offset())) {
        throw new InvariantViolation("durable", acknowledgment + " is in the log as " + record);
      }
    }
    answers.forEach(
        answer -> checkAnswer(answer, recordsByKey.getOrDefault(answer.result().key(), List.of())));
  }

  private void checkAnswer(Answer answer, List<TrueRecord> keyRecords) {
    ReadResult result = answer.result();
    List<TrueRecord> log = observer.getRecords(result.partition());
    long coveredNanos =
        answer.deliveredNanos()
            - result.stalenessBoundMillis().orElseThrow() * Timeline.MILLISECOND;
    if (result.offset() < log.size()
        && log.get((int) result.offset()).acceptedNanos() < coveredNanos) {
      throw new InvariantViolation(
          "true bound", answer + " lacks " + log.get((int) result.offset()));
    }
    Map<String, Object> expected =
        SimulatedPipeline.computeFeatures(
            result.view(),
            keyRecords.stream().filter(record -> record.offset() <= result.offset()).toList(),
            result.evaluatedAt());
    if (!expected.equals(result.features().getValues())) {
      throw new InvariantViolation(
          "features match the prefix", "expected " + expected + " in " + result);
    }
  }
}

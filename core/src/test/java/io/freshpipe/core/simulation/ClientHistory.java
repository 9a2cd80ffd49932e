package io.freshpipe.core.simulation;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** What the clients sent and got back, checked against the true log, promise by promise. */
final class ClientHistory {
  private static final long BUDGET_MILLIS = 2000;
  private static final long MAX_CLOCK_ERROR_MILLIS = 3000;

  private final LogObserver observer;
  private final Timeline timeline;
  private final FeatureChecker features;
  private final List<Acknowledgment> acknowledgments = new ArrayList<>();
  private final List<Position> positions = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private final Map<String, Long> deliveredOffsetByKey = new HashMap<>();
  private final Map<String, Long> acknowledgedOffsetByKey = new HashMap<>();
  private final Map<String, Long> offsetByClientAndKey = new HashMap<>();
  // A reset session has forgotten its offsets. Its other results are `latest` reads, but a position
  // is fixed by the log.
  private final Map<Integer, Map<String, Long>> minPositionsByClient = new HashMap<>();
  private final Map<Integer, Integer> resetCountsByClient = new HashMap<>();
  private final Map<Integer, Integer> lastAnsweringNodeByClient = new HashMap<>();
  private IntPredicate isPartitionAvailable = _ -> false;
  private long availableSinceNanos = Long.MAX_VALUE;

  private record Acknowledgment(
      int partition, String key, String eventId, long offset, boolean isDuplicate) {}

  private record Position(Map<String, Object> event, ReadResult result) {}

  private record Answer(ReadResult result, long deliveredNanos) {}

  ClientHistory(LogObserver observer, Timeline timeline) {
    this.observer = observer;
    this.timeline = timeline;
    features = new FeatureChecker(observer.getViews());
  }

  FeatureChecker getFeatureChecker() {
    return features;
  }

  int getAcknowledgmentCount() {
    return acknowledgments.size();
  }

  int getAnswerCount() {
    return answers.size();
  }

  int getLastAnsweringNode(int clientId) {
    return lastAnsweringNodeByClient.get(clientId);
  }

  /** Requires fresh session reads and prompt acknowledgments for requests sent from now on. */
  void requireAvailability(IntPredicate isPartitionSelected) {
    isPartitionAvailable = isPartitionSelected;
    availableSinceNanos = timeline.getNowNanos();
  }

  void checkReadAvailability(long sentNanos, List<ReadResult> results) {
    if (sentNanos < availableSinceNanos
        || !results.stream().allMatch(result -> isPartitionAvailable.test(result.partition()))) {
      return;
    }
    for (ReadResult result : results) {
      // The operator may have dropped the version.
      if (result.status() != ReadStatus.FRESH && result.cause() != ReadCause.UNKNOWN_VIEW) {
        throw new InvariantViolation("session reads stay fresh", result.toString());
      }
    }
  }

  void checkWriteAvailability(
      long sentNanos, List<EncodedEvent> events, List<WriteResult> results) {
    long latencyNanos = timeline.getNowNanos() - sentNanos;
    if (sentNanos >= availableSinceNanos
        && events.stream()
            .flatMap(event -> event.getRecords().stream())
            .allMatch(record -> isPartitionAvailable.test(record.partition()))
        && (latencyNanos > Timeline.SECOND
            || !results.stream().allMatch(WriteResult::isAcknowledged))) {
      throw new InvariantViolation(
          "acknowledgments resume within 1 s",
          "a write sent at "
              + sentNanos / Timeline.MILLISECOND
              + " ms took "
              + latencyNanos / Timeline.MILLISECOND
              + " ms: "
              + results);
    }
  }

  /** Returns each key's acknowledged offset, which the records of a write sent now must exceed. */
  Map<String, Long> copyAcknowledgedOffsets() {
    return new HashMap<>(acknowledgedOffsetByKey);
  }

  /** Records one event of a batch, and advances {@code precedingOffsets} for the next event. */
  void recordWrite(
      Map<String, Object> event,
      EncodedEvent encoded,
      WriteResult result,
      Map<String, Long> precedingOffsets) {
    if (!result.isAcknowledged()) {
      return;
    }
    for (EncodedEvent.KeyRecord record : encoded.getRecords()) {
      int partition = observer.findAcceptingPartition(record);
      if (!observer.isChecked(partition)) {
        continue;
      }
      String key = event.get(record.entity()).toString();
      long offset = result.offsets().get(record.entity());
      acknowledgments.add(
          new Acknowledgment(
              partition,
              key,
              (String) event.get("event_id"),
              offset,
              result.status() == WriteStatus.DUPLICATE));
      if (offset > observer.getRecords(partition).size()) {
        throw new InvariantViolation(
            "acknowledged after the commit", acknowledgments.getLast() + " is not committed");
      }
      if (result.status() == WriteStatus.ACCEPTED) {
        checkFields(event, observer.getRecords(partition).get((int) offset - 1));
        Long precedingOffset = precedingOffsets.put(key, offset);
        if (precedingOffset != null && offset <= precedingOffset) {
          throw new InvariantViolation(
              "batch and acknowledgment order",
              acknowledgments.getLast() + " must follow offset " + precedingOffset);
        }
        acknowledgedOffsetByKey.merge(key, offset, Math::max);
      }
    }
  }

  /** Returns the offset that a {@code latest} read of {@code key} must reach if it is sent now. */
  long getAcknowledgedOffset(String key) {
    return Math.max(
        acknowledgedOffsetByKey.getOrDefault(key, 0L), deliveredOffsetByKey.getOrDefault(key, 0L));
  }

  /** Returns the recorder for a decision on {@code event} that is sent now. */
  Consumer<DecisionContext> beginDecision(
      int clientId, Map<String, Object> event, EncodedEvent encoded, Consistency fallback) {
    Map<String, Long> latestOffsets = new HashMap<>();
    for (String entity : SimulatedPipeline.ENTITIES) {
      String key = (String) event.get(entity);
      latestOffsets.put(key, getAcknowledgedOffset(key));
    }
    return decision -> {
      recordSessionReset(clientId, decision);
      recordWrite(event, encoded, decision.write(), new HashMap<>(latestOffsets));
      for (ReadResult result : decision.results()) {
        if (result.status() == ReadStatus.SKIPPED) {
          continue;
        }
        boolean mayBeRetry =
            result.beforeWrite() && decision.write().status() != WriteStatus.ACCEPTED;
        boolean isSessionRead =
            fallback == Consistency.SESSION
                && !result.beforeWrite()
                && !decision.write().isAcknowledged();
        long minOffset =
            mayBeRetry || isSessionRead ? 0 : latestOffsets.getOrDefault(result.key(), 0L);
        if (!result.beforeWrite() && decision.write().status() == WriteStatus.ACCEPTED) {
          for (Map.Entry<String, Long> written : decision.write().offsets().entrySet()) {
            if (event.get(written.getKey()).equals(result.key())) {
              minOffset = Math.max(minOffset, written.getValue());
            }
          }
        }
        recordRead(clientId, result, minOffset);
        if (result.beforeWrite() && observer.isChecked(result.partition())) {
          // A result can name a child that has yet to copy the record from its parent.
          positions.add(new Position(event, result));
          checkPosition(positions.getLast(), observer.findAcceptingPartition(result.partition()));
        }
      }
    };
  }

  private void checkPosition(Position position, int partition) {
    Map<String, Object> event = position.event();
    ReadResult result = position.result();
    List<TrueRecord> log = observer.getRecords(partition);
    TrueRecord next = result.offset() < log.size() ? log.get((int) result.offset()) : null;
    if (next == null
        || next.isAlias()
        || !next.eventId().equals(event.get("event_id"))
        || !next.key().equals(result.key())
        || !SimulatedPipeline.isInGroup(next, result.group())
        || next.logAppendTime() != result.evaluatedAt()) {
      throw new InvariantViolation(
          "a decision reads just before its committed event",
          event + " got " + result + ", which precedes " + next);
    }
  }

  int getPositionCount() {
    return positions.size();
  }

  /** Checks that each recorded loss refuses at most one decision of a client's session. */
  void recordSessionReset(int clientId, DecisionContext decision) {
    if (decision.results().stream().noneMatch(each -> each.cause() == ReadCause.CLUSTER_RESTORED)) {
      return;
    }
    int resetCount = resetCountsByClient.merge(clientId, 1, Integer::sum);
    if (!observer.mayHaveLostEntries() || resetCount > observer.getRecordedLossCount()) {
      throw new InvariantViolation(
          "only a loss of entries resets a session, and only once",
          "reset %d of client %d follows %d recorded losses: %s"
              .formatted(resetCount, clientId, observer.getRecordedLossCount(), decision));
    }
    minPositionsByClient.remove(clientId);
  }

  void recordRead(int clientId, ReadResult result, long requiredOffset) {
    if (result.status() == ReadStatus.REFUSED || !observer.isChecked(result.partition())) {
      return;
    }
    long boundMillis = result.stalenessBoundMillis().orElseThrow();
    if (result.status() == ReadStatus.FRESH && boundMillis > BUDGET_MILLIS) {
      throw new InvariantViolation("never falsely fresh", result.toString());
    }
    if (result.offset() < requiredOffset) {
      throw new InvariantViolation(
          "latest includes acknowledged writes and earlier answers",
          "expected offset " + requiredOffset + " in " + result);
    }
    deliveredOffsetByKey.merge(result.key(), result.offset(), Math::max);
    long previousOffset =
        offsetByClientAndKey.merge(clientId + "/" + result.key(), result.offset(), Math::max);
    long minPosition =
        minPositionsByClient
            .computeIfAbsent(clientId, _ -> new HashMap<>())
            .merge(result.key(), result.offset(), Math::max);
    if (result.offset() < (result.beforeWrite() ? minPosition : previousOffset)) {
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
    lastAnsweringNodeByClient.put(clientId, result.nodeId());
    answers.add(new Answer(result, timeline.getNowNanos()));
    features.addAnswer(
        result.view(),
        result.version(),
        new FeatureChecker.Answer(
            result.nodeId(),
            result.key(),
            result.group(),
            result.offset(),
            result.evaluatedAt(),
            result.features()));
  }

  /** Checks everything that needs the final log. */
  void checkAgainstLog(int partitionCount) {
    Map<String, List<TrueRecord>> recordsByKey = new HashMap<>();
    Map<String, TrueRecord> recordByIdentity = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      for (TrueRecord record : observer.getRecords(partition)) {
        if (record.computePartition(partitionCount) != partition
            || SimulatedPipeline.isTransfer(record)) {
          continue;
        }
        if (record.isAlias()) {
          if (!recordByIdentity.containsKey(record.key() + "/" + record.eventId())) {
            throw new InvariantViolation("durable", record + " is an alias of no earlier record");
          }
          continue;
        }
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
    positions.forEach(position -> checkPosition(position, position.result().partition()));
    answers.forEach(this::checkBound);
    features.checkAnswers(recordsByKey);
  }

  /** Producers send a field only once its {@code apply} has succeeded, so none may be missing. */
  private static void checkFields(Map<String, Object> event, TrueRecord record) {
    List<String> fields = SimulatedPipeline.listFields(SimulatedPipeline.getStream(record));
    for (int index = 0; index < fields.size(); index++) {
      if (!Objects.equals(event.get(fields.get(index)), record.getValue(index))) {
        throw new InvariantViolation(
            "accepted events keep their fields", event + " is stored as " + record);
      }
    }
  }

  private void checkBound(Answer answer) {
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
  }
}

package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Checks what clients send and get back against the promises, as the run proceeds.
 *
 * <p>One thread calls every method. Times are nanoseconds from the start of the run on one clock. A
 * send is recorded before it is made. Other observations may arrive in any order: a late one
 * weakens a check but never causes a false report.
 */
public final class HistoryChecker {
  private static final int MIN_RING_CAPACITY = 1 << 12;

  /** The rings hold this much traffic, which is longer than the bound of any FRESH answer. */
  private static final int RING_SECONDS = 4;

  private final Workload workload;
  private final Consumer<Violation> violations;
  private final List<OffsetHistory> acknowledgedOffsets;
  private final Map<Integer, List<OffsetHistory>> readOffsetsByClient = new HashMap<>();
  private final List<BitSet> writtenKeys = new ArrayList<>();
  private final EventCounts eventCounts;
  private final ValueChecker valueChecker;
  private long answerCount;
  private long acknowledgmentCount;
  private long readBackCount;

  /** Each session that reads has an index below {@code clientCount}. */
  public HistoryChecker(Workload workload, int clientCount, Consumer<Violation> violations) {
    this.workload = workload;
    this.violations = violations;
    acknowledgedOffsets = createHistories(workload.getEventRate());
    for (int client = 0; client < clientCount; client++) {
      readOffsetsByClient.put(client, createHistories(workload.getDecisionRate() / clientCount));
    }
    workload.getKeySpaces().forEach(keySpace -> writtenKeys.add(new BitSet(keySpace.getSize())));
    eventCounts = new EventCounts(workload);
    valueChecker = new ValueChecker(workload, violations);
  }

  private List<OffsetHistory> createHistories(double rate) {
    int capacity = (int) Math.max(MIN_RING_CAPACITY, rate * RING_SECONDS);
    return workload.getKeySpaces().stream()
        .map(keys -> new OffsetHistory(keys.getSize(), capacity))
        .toList();
  }

  /** Records the first send of an event. */
  public void recordSend(TrackedWrite write) {
    GeneratedEvent event = write.getEvent();
    eventCounts.countSent(event);
    for (int slot = 0; slot < event.keyIndexes().length; slot++) {
      KeySpace keySpace = event.stream().keySpaces().get(slot);
      int keyIndex = event.keyIndexes()[slot];
      writtenKeys.get(keySpace.getId()).set(keyIndex);
      if (keySpace.isSampled(keyIndex)) {
        valueChecker.getKey(keySpace, keyIndex).addWrite(write, slot);
      }
    }
  }

  /** Checks the outcomes of one batch, which are in the order of its events. */
  public void checkBatch(List<WriteOutcome> outcomes, long sentNanos, long receivedNanos) {
    Map<Long, Long> batchOffsets = new HashMap<>();
    for (WriteOutcome outcome : outcomes) {
      TrackedWrite write = outcome.write();
      if (outcome.status() == WriteOutcome.Status.REJECTED) {
        write.rejected = !write.isAcknowledged();
        reportWrite(Violation.Kind.VALID_EVENT_REJECTED, write, outcome.error());
      } else if (outcome.isAcknowledged()) {
        acknowledgmentCount++;
        if (outcome.status() == WriteOutcome.Status.ACCEPTED) {
          checkOrder(outcome, batchOffsets, sentNanos, receivedNanos);
        }
        recordAcknowledgment(outcome, receivedNanos);
      }
    }
  }

  private void checkOrder(
      WriteOutcome outcome, Map<Long, Long> batchOffsets, long sentNanos, long receivedNanos) {
    GeneratedEvent event = outcome.write().getEvent();
    for (int slot = 0; slot < event.keyIndexes().length; slot++) {
      KeySpace keySpace = event.stream().keySpaces().get(slot);
      int keyIndex = event.keyIndexes()[slot];
      long offset = outcome.offsets()[slot];
      OffsetHistory history = acknowledgedOffsets.get(keySpace.getId());
      long earlierOffset = history.findHighestBefore(keyIndex, sentNanos);
      Long batchOffset = batchOffsets.put((long) keySpace.getId() << 32 | keyIndex, offset);
      if (offset <= earlierOffset || (batchOffset != null && offset <= batchOffset)) {
        reportWrite(
            Violation.Kind.WRITE_ORDER,
            outcome.write(),
            "key %s got offset %d, after offset %d was acknowledged and with offset %s earlier in its batch"
                .formatted(keySpace.formatKey(keyIndex), offset, earlierOffset, batchOffset));
      }
      history.recordOffset(keyIndex, receivedNanos, offset);
    }
  }

  private void recordAcknowledgment(WriteOutcome outcome, long receivedNanos) {
    TrackedWrite write = outcome.write();
    boolean accepted = outcome.status() == WriteOutcome.Status.ACCEPTED;
    if (!write.isAcknowledged()) {
      eventCounts.countAcknowledged(write.getEvent());
    }
    write.firstAcknowledgedNanos = Math.min(write.firstAcknowledgedNanos, receivedNanos);
    for (int slot = 0; write.offsets != null && slot < outcome.offsets().length; slot++) {
      long known = write.getOffset(slot);
      long offset = outcome.offsets()[slot];
      // An exact offset is the first copy's, so no acknowledgment may be below it.
      if ((accepted && offset > known) || (write.exactOffsets && offset < known)) {
        reportWrite(
            Violation.Kind.DOUBLE_COUNT,
            write,
            "%s at offset %d, and %s at offset %d"
                .formatted(
                    write.exactOffsets ? "ACCEPTED" : "DUPLICATE",
                    known,
                    outcome.status(),
                    offset));
        return;
      }
    }
    if (accepted || write.offsets == null) {
      write.offsets = outcome.offsets();
      write.exactOffsets = accepted;
    }
  }

  /** Checks an answer's bound, status and offset now, and a sampled key's values later. */
  public void checkAnswer(Answer answer) {
    answerCount++;
    KeySpace keySpace = answer.view().keySpace();
    if (answer.fresh() && answer.boundMillis() > Answer.BUDGET_MILLIS) {
      reportAnswer(Violation.Kind.FALSELY_FRESH, answer, "FRESH with a bound over the budget");
    }
    long requiredOffset =
        acknowledgedOffsets
            .get(keySpace.getId())
            .findHighestBefore(answer.keyIndex(), answer.computeCoveredNanos());
    if (answer.offset() < requiredOffset) {
      reportAnswer(
          answer.latest() ? Violation.Kind.LOST_WRITE : Violation.Kind.FALSE_BOUND,
          answer,
          "offset %d was acknowledged before %.3f s"
              .formatted(requiredOffset, answer.computeCoveredNanos() / 1e9));
    }
    OffsetHistory readOffsets =
        Objects.requireNonNull(readOffsetsByClient.get(answer.clientIndex())).get(keySpace.getId());
    long seenOffset = readOffsets.findHighestBefore(answer.keyIndex(), answer.sentNanos());
    if (answer.offset() < seenOffset) {
      reportAnswer(
          Violation.Kind.BACKWARD_READ, answer, "the client had already read offset " + seenOffset);
    }
    readOffsets.recordOffset(answer.keyIndex(), answer.receivedNanos(), answer.offset());
    if (keySpace.isSampled(answer.keyIndex())) {
      valueChecker.offerAnswer(answer);
    }
  }

  /** Checks a {@code latest} answer that was requested after the last write ended. */
  public void checkReadBack(Answer answer) {
    readBackCount++;
    checkAnswer(answer);
    eventCounts.checkTotals(answer, violations);
  }

  /** Compares deferred answers. {@code Long.MAX_VALUE} compares all of them. */
  public void advanceTime(long nowNanos) {
    valueChecker.compareDueAnswers(nowNanos);
  }

  /** Returns the indexes of the keys that any event has named. */
  public BitSet copyWrittenKeys(KeySpace keySpace) {
    return (BitSet) writtenKeys.get(keySpace.getId()).clone();
  }

  /** Returns how much was checked, by the names of the report. */
  public Map<String, Long> getCounts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("stored_record_count", eventCounts.getRecordCount());
    counts.put("checked_acknowledgment_count", acknowledgmentCount);
    counts.put("checked_answer_count", answerCount);
    valueChecker.exportCounts(counts);
    counts.put("read_back_key_count", readBackCount);
    return counts;
  }

  private void reportWrite(Violation.Kind kind, TrackedWrite write, String detail) {
    GeneratedEvent event = write.getEvent();
    violations.accept(
        new Violation(
            kind,
            "%s event %s, event_time %d, sent at %.3f s: %s"
                .formatted(
                    event.stream().name(),
                    event.eventId(),
                    event.eventTime(),
                    write.firstSentNanos / 1e9,
                    detail)));
  }

  private void reportAnswer(Violation.Kind kind, Answer answer, String detail) {
    violations.accept(new Violation(kind, answer.describe() + ": " + detail));
  }
}

package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.SeededCounts;
import io.freshpipe.bench.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks what clients send and get back against the promises, as the run proceeds.
 *
 * <p>An instance checks the keys of one shard, and one thread calls its methods. It gets the writes
 * and the answers for its own keys. Times are nanoseconds from the start of the run on one clock. A
 * send is recorded before it is made. Other observations may arrive in any order: a late one
 * weakens a check but never causes a false report.
 */
public final class HistoryChecker {
  private static final int MIN_RING_CAPACITY = 1 << 12;

  /** The rings hold this much traffic, which is longer than the bound of any FRESH answer. */
  private static final int RING_SECONDS = 4;

  private final Workload workload;
  private final Shard shard;
  private final Consumer<Violation> violations;
  private final List<OffsetHistory> acknowledgedOffsets;
  private final Map<Integer, List<OffsetHistory>> readOffsetsByClient = new HashMap<>();
  private final List<BitSet> writtenKeys = new ArrayList<>();
  private final EventCounts eventCounts;
  private final ValueChecker valueChecker;
  private @Nullable EventTimeChecker eventTimeChecker;
  private @Nullable CountChecker countChecker;
  // Without offsets, only the read-back is known to include a given set of events.
  private boolean hasAllOffsets = true;
  private long answerCount;
  private long acknowledgmentCount;
  private long readBackCount;
  private long positionCount;
  private long fallbackCount;

  /** Each session that reads has an index below {@code clientCount}. */
  public HistoryChecker(
      Workload workload, Shard shard, int clientCount, Consumer<Violation> violations) {
    this.workload = workload;
    this.shard = shard;
    this.violations = violations;
    acknowledgedOffsets = createHistories(workload.getEventRate());
    for (int client = 0; client < clientCount; client++) {
      readOffsetsByClient.put(client, createHistories(workload.getDecisionRate() / clientCount));
    }
    workload.getKeySpaces().forEach(keySpace -> writtenKeys.add(new BitSet(keySpace.getSize())));
    eventCounts = new EventCounts(workload, shard);
    valueChecker = new ValueChecker(workload, violations);
  }

  private int computeRingCapacity(double rate) {
    return (int) Math.max(MIN_RING_CAPACITY, rate * RING_SECONDS / shard.count());
  }

  private List<OffsetHistory> createHistories(double rate) {
    int capacity = computeRingCapacity(rate);
    return workload.getKeySpaces().stream()
        .map(keys -> new OffsetHistory(shard.countKeys(keys), capacity))
        .toList();
  }

  /**
   * Also checks bounds against {@code event_time}. {@code originMillis} is the wall time at instant
   * 0.
   */
  public void enableEventTimeChecks(long originMillis) {
    eventTimeChecker = new EventTimeChecker(workload, originMillis, violations);
  }

  /**
   * Also checks bounds against acknowledgments that have no offsets. It must precede the first
   * write.
   */
  public void enableCountChecks() {
    countChecker = new CountChecker(workload, shard, computeRingCapacity(workload.getEventRate()));
  }

  /** Makes the read-back expect the seeded events too. */
  public void setSeededCounts(SeededCounts seededCounts) {
    eventCounts.setSeededCounts(seededCounts);
  }

  /** Records the first send of an event. */
  public void recordSend(TrackedWrite tracked) {
    for (KeyWrite write : tracked.keyWrites) {
      if (shard.ownsKey(write.keySpace, write.keyIndex)) {
        eventCounts.countSent(write);
        writtenKeys.get(write.keySpace.getId()).set(write.keyIndex);
        if (write.keySpace.isSampled(write.keyIndex)) {
          valueChecker.getKey(write.keySpace, write.keyIndex).addWrite(write);
        }
      }
    }
  }

  /** Checks the outcomes of one batch, which are in the order of its events. */
  public void checkBatch(List<WriteOutcome> outcomes, long sentNanos, long receivedNanos) {
    for (int index = 0; index < outcomes.size(); index++) {
      WriteOutcome outcome = outcomes.get(index);
      for (int slot = 0; slot < outcome.write().keyWrites.length; slot++) {
        KeyWrite write = outcome.write().keyWrites[slot];
        if (!shard.ownsKey(write.keySpace, write.keyIndex)) {
          continue;
        }
        write.hasOutcome = true;
        switch (outcome.status()) {
          case ACCEPTED -> {
            checkOrder(
                write,
                outcome.offsets()[slot],
                outcomes.subList(0, index),
                sentNanos,
                receivedNanos);
            recordAcknowledgment(write, outcome.offsets()[slot], true, receivedNanos);
            if (eventTimeChecker != null) {
              eventTimeChecker.recordWrite(write, outcome.offsets()[slot]);
            }
          }
          case DUPLICATE ->
              recordAcknowledgment(write, outcome.offsets()[slot], false, receivedNanos);
          case ACKNOWLEDGED -> {
            hasAllOffsets = false;
            recordAcknowledgment(write, KeyWrite.UNKNOWN, false, receivedNanos);
          }
          case REJECTED -> {
            write.rejected = !write.isAcknowledged();
            reportWrite(Violation.Kind.VALID_EVENT_REJECTED, write, outcome.error());
          }
          case UNKNOWN -> {}
        }
      }
    }
  }

  private void checkOrder(
      KeyWrite write,
      long offset,
      List<WriteOutcome> earlierOutcomes,
      long sentNanos,
      long receivedNanos) {
    OffsetHistory history = acknowledgedOffsets.get(write.keySpace.getId());
    int localIndex = shard.toLocalIndex(write.keyIndex);
    long earlierOffset = history.findOffsetAbove(localIndex, offset - 1, sentNanos);
    // The history has the batch's earlier offsets, so most writes need no search.
    long batchOffset =
        history.findOffsetAbove(localIndex, offset - 1, Long.MAX_VALUE) == OffsetHistory.NONE
            ? OffsetHistory.NONE
            : findLastOffset(earlierOutcomes, write);
    if (earlierOffset != OffsetHistory.NONE || offset <= batchOffset) {
      reportWrite(
          Violation.Kind.WRITE_ORDER,
          write,
          earlierOffset == OffsetHistory.NONE
              ? "offset %d follows offset %d in its batch".formatted(offset, batchOffset)
              : "offset %d, but %d was acknowledged before the send"
                  .formatted(offset, earlierOffset));
    }
    history.recordOffset(localIndex, receivedNanos, offset);
  }

  /** Returns the offset of the last accepted event that has the key of {@code write}. */
  private static long findLastOffset(List<WriteOutcome> outcomes, KeyWrite write) {
    for (WriteOutcome outcome : outcomes.reversed()) {
      KeyWrite[] keyWrites = outcome.write().keyWrites;
      for (int slot = 0; slot < keyWrites.length; slot++) {
        if (keyWrites[slot].keyIndex == write.keyIndex
            && keyWrites[slot].keySpace.equals(write.keySpace)
            && outcome.status() == WriteOutcome.Status.ACCEPTED) {
          return outcome.offsets()[slot];
        }
      }
    }
    return OffsetHistory.NONE;
  }

  private void recordAcknowledgment(
      KeyWrite write, long offset, boolean accepted, long receivedNanos) {
    acknowledgmentCount++;
    if (!write.isAcknowledged()) {
      eventCounts.countAcknowledged(write);
      if (countChecker != null) {
        countChecker.countAcknowledgment(write, receivedNanos);
      }
    }
    write.firstAcknowledgedNanos = Math.min(write.firstAcknowledgedNanos, receivedNanos);
    // An exact offset is the first copy's, so no acknowledgment may be below it.
    if ((accepted && offset > write.offset) || (write.exactOffset && offset < write.offset)) {
      reportWrite(
          Violation.Kind.DOUBLE_COUNT,
          write,
          "%s at offset %d, and %s at offset %d"
              .formatted(
                  write.exactOffset ? "ACCEPTED" : "DUPLICATE",
                  write.offset,
                  accepted ? "ACCEPTED" : "DUPLICATE",
                  offset));
    } else {
      write.offset = Math.min(write.offset, offset);
      write.exactOffset |= accepted;
    }
  }

  /** Checks an answer's bound, status and offset now, and a sampled key's values later. */
  public void checkAnswer(Answer answer) {
    answerCount++;
    KeySpace keySpace = answer.view().keySpace();
    int localIndex = shard.toLocalIndex(answer.keyIndex());
    if (answer.fresh() && answer.boundMillis() > Answer.BUDGET_MILLIS) {
      reportAnswer(Violation.Kind.FALSELY_FRESH, answer, "FRESH with a bound over the budget");
    }
    long requiredOffset =
        acknowledgedOffsets
            .get(keySpace.getId())
            .findOffsetAbove(localIndex, answer.offset(), answer.computeCoveredNanos());
    if (requiredOffset != OffsetHistory.NONE) {
      reportAnswer(
          answer.latest() ? Violation.Kind.LOST_WRITE : Violation.Kind.FALSE_BOUND,
          answer,
          "offset %d was acknowledged before %.3f s"
              .formatted(requiredOffset, answer.computeCoveredNanos() / 1e9));
    }
    if (countChecker != null) {
      countChecker.checkAnswer(answer, violations);
    }
    OffsetHistory readOffsets =
        Objects.requireNonNull(readOffsetsByClient.get(answer.clientIndex())).get(keySpace.getId());
    long seenOffset = readOffsets.findOffsetAbove(localIndex, answer.offset(), answer.sentNanos());
    if (seenOffset != OffsetHistory.NONE) {
      reportAnswer(
          Violation.Kind.BACKWARD_READ, answer, "the client had already read offset " + seenOffset);
    }
    readOffsets.recordOffset(localIndex, answer.receivedNanos(), answer.offset());
    if (keySpace.isSampled(answer.keyIndex()) && (hasAllOffsets || readBackCount > 0)) {
      valueChecker.offerAnswer(answer);
      if (eventTimeChecker != null) {
        eventTimeChecker.offerAnswer(answer);
      }
    }
    // The time comes from the observations, so a backlog in the checker shortens no wait.
    advanceTime(answer.receivedNanos());
  }

  /** Checks a decision's answer that has {@code before_write}, which fixes its event's offset. */
  public void checkBeforeWrite(Answer answer) {
    positionCount++;
    long offset = answer.offset() + 1;
    for (KeyWrite write : Objects.requireNonNull(answer.written()).keyWrites) {
      if (write.keySpace.getId() != answer.view().keySpace().getId()) {
        continue;
      }
      if (offset > write.offset || (write.exactOffset && offset != write.offset)) {
        reportAnswer(
            Violation.Kind.WRONG_POSITION,
            answer,
            "its event was acknowledged with offset " + write.offset);
      } else {
        write.offset = offset;
        write.exactOffset = true;
      }
    }
    checkAnswer(answer);
  }

  /** Checks a decision's answer that lacks {@code before_write}. */
  public void checkFallback(Answer answer) {
    fallbackCount++;
    checkAnswer(answer);
  }

  /** Skips the value checks of decisions, since another generator writes these keys. */
  public void skipValueChecks() {
    hasAllOffsets = false;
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
    if (eventTimeChecker != null) {
      eventTimeChecker.checkDueAnswers(nowNanos);
    }
  }

  /** Sets the indexes of the keys that any event has named. */
  public void collectWrittenKeys(KeySpace keySpace, BitSet keyIndexes) {
    keyIndexes.or(writtenKeys.get(keySpace.getId()));
  }

  /** Returns the versions whose values were compared, as {@code view/version}. */
  public Set<String> getCheckedVersions() {
    return valueChecker.getCheckedVersions();
  }

  /** Returns how much was checked, by the names of the report. */
  public Map<String, Long> getCounts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("stored_record_count", eventCounts.getRecordCount());
    counts.put("checked_acknowledgment_count", acknowledgmentCount);
    counts.put("checked_answer_count", answerCount);
    counts.put("checked_position_count", positionCount);
    counts.put("not_before_write_count", fallbackCount);
    valueChecker.exportCounts(counts);
    if (eventTimeChecker != null) {
      counts.put("event_time_checked_answer_count", eventTimeChecker.getCheckedCount());
    }
    counts.put("read_back_key_count", readBackCount);
    return counts;
  }

  private void reportWrite(Violation.Kind kind, KeyWrite write, String detail) {
    violations.accept(new Violation(kind, write.describe() + ": " + detail));
  }

  private void reportAnswer(Violation.Kind kind, Answer answer, String detail) {
    violations.accept(new Violation(kind, answer.describe() + ": " + detail));
  }
}

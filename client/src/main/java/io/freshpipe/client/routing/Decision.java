package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.ReadResults.UNKNOWN_PARTITION;
import static io.freshpipe.client.routing.ReadResults.createRefusal;
import static io.freshpipe.client.routing.ReadResults.createSkippedResult;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.DecisionTrace.Shedding;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.MissedPosition;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.Session;
import io.freshpipe.client.StoredKeys;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.RoutingTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of one decision. They are classified together, at the instant of delivery. */
final class Decision {
  /** Up to this many reads, a search finds a key's previous read faster than a map. */
  private static final int MAX_SEARCHED_READS = 8;

  private record EntityKey(int entityId, String key) {}

  private final CoreContext context;
  private final ReplicaSelector selector;
  private final AnswerBudget budget;
  private final @Nullable DecisionWrite write;
  private final List<KeyRead> reads;
  private final ReadOptions options;
  private final Session session;
  private Consumer<DecisionContext> callback;
  private final long startedAt;
  // Whether the call has spent half of its timeout in the client's queue.
  private final boolean isCallLate;
  private final int rank;
  private final DecisionTimes times;
  private long deadline;
  private final Scheduler.Timer advanceTimer;
  private final Runnable refreshWaiter = this::resumeAfterRefresh;
  private final Runnable checkWaiter = this::start;
  private final Runnable advanceRequester = this::requestAdvance;
  // In the order of reads. A read of an unknown view has none.
  private final List<PendingRead> pendingReads;
  private final @Nullable PendingRead[] pendingReadsByIndex;
  private Map<KeyRead, String> errorsByInvalidRead = Map.of();
  private final DeliveryOrder.Call orderedCall;
  // The ends of the wait for other calls' lower offsets, once it has begun.
  private long slowCallDeadline;
  private long orderDeadline = Long.MAX_VALUE;
  private @Nullable SharedReads sharedReads;
  private boolean hadPartialAnswer;
  private HistoryId positionHistoryId = HistoryId.INITIAL;
  private boolean isStarted;
  private @Nullable ClockReadings lastReadings;

  // The session's id when the decision began to wait for a table, and then that of its reads.
  private HistoryId historyId = HistoryId.INITIAL;
  private boolean isSessionReset;
  // Why the event waits in the client, and the decision reads no position.
  private @Nullable String shedReason;
  private boolean areReadsShed;
  private boolean isComplete;

  Decision(
      CoreContext context,
      ReplicaSelector selector,
      AnswerBudget budget,
      @Nullable DecisionWrite write,
      List<KeyRead> reads,
      ReadOptions options,
      Session session,
      long elapsedNanos,
      Consumer<DecisionContext> callback) {
    this.context = context;
    this.selector = selector;
    this.budget = budget;
    this.write = write;
    this.reads = new ArrayList<>(reads);
    pendingReads = new ArrayList<>(reads.size());
    pendingReadsByIndex = new PendingRead[reads.size()];
    this.options = options;
    this.session = session;
    this.callback = callback;
    rank = selector.drawDecisionRank();
    startedAt = context.scheduler().getNow() - elapsedNanos;
    times = new DecisionTimes(startedAt, startedAt + elapsedNanos);
    isCallLate = elapsedNanos > options.timeout().toNanos() / 2;
    deadline = startedAt + options.timeout().toNanos();
    advanceTimer = context.scheduler().createTimeout(this::deliverOrSendReads);
    orderedCall =
        context
            .deliveryOrder()
            .beginCall(
                write == null ? () -> Long.MAX_VALUE : write::findStallStart, advanceRequester);
  }

  void start() {
    if (isTableSufficient() && (write == null || !write.needsRefresh())) {
      startReads();
    } else {
      awaitRefresh();
    }
  }

  private boolean isTableSufficient() {
    return isCatalogSufficient() && tryEnterHistory(null);
  }

  private boolean tryEnterHistory(@Nullable HistoryId discardedId) {
    return reads.isEmpty()
        || session.tryEnterHistory(context.routing().getTable().history(), discardedId);
  }

  private void awaitRefresh() {
    isStarted = false;
    historyId = session.getHistoryId();
    context.routing().awaitRefresh(refreshWaiter, table -> isTableSufficient());
    advanceTimer.scheduleAt(deadline);
  }

  /** If the table lacks {@code historyId}, a metadata leader has confirmed it. */
  private void resumeAfterRefresh() {
    if (tryEnterHistory(historyId)) {
      startReads();
    } else {
      awaitRefresh();
    }
  }

  private boolean isCatalogSufficient() {
    for (KeyRead read : reads) {
      ViewEntry view = findView(read);
      if (view == null
          || (write != null && write.findReadError(read, view.definition()) != null)
          || !acceptsArguments(view.definition(), read)) {
        return false;
      }
    }
    return write == null || (context.routing().findTable() != null && !write.hasUnknownStream());
  }

  private boolean acceptsArguments(ViewDefinition view, KeyRead read) {
    try {
      return read.group().contains(null)
          || (read.group().isEmpty() && view.groupBy().isEmpty() && options.request().isEmpty())
          || new BoundArguments(view, read, options).matchesView(view);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private @Nullable ViewEntry findView(KeyRead read) {
    RoutingTable table = context.routing().findTable();
    return table == null
        ? null
        : context.routing().getViews().findView(read.view(), read.version());
  }

  private void startReads() {
    long lookupDeadline = startedAt + options.timeout().toNanos() / 2;
    if (write != null && write.tryAwaitLookups(lookupDeadline, checkWaiter)) {
      isStarted = false;
      advanceTimer.scheduleAt(deadline);
      return;
    }
    if (!reads.isEmpty() && context.offsetChecker().tryAwaitCheck(session, checkWaiter)) {
      isStarted = false;
      advanceTimer.scheduleAt(deadline);
      return;
    }
    isStarted = true;
    long now = context.scheduler().getNow();
    times.recordPreparation(now);
    RoutingTable table = context.routing().findTable();
    if (write != null) {
      write.encodeEvent();
      for (int i = 0; i < reads.size(); i++) {
        ViewEntry view = findView(reads.get(i));
        if (view != null) {
          reads.set(i, write.resolveKey(reads.get(i), view.definition()));
          String error = write.findReadError(reads.get(i), view.definition());
          if (error != null) {
            recordInvalidRead(reads.get(i), error);
          }
        }
      }
    }
    if (table != null && hasCompleteKey()) {
      historyId = table.history().getCurrentId();
      isSessionReset = session.takeUnreportedReset();
    }
    if (write != null) {
      // The acknowledged offsets are void under another history id.
      positionHistoryId = write.isStarted() ? positionHistoryId : historyId;
      write.setResumesPositions(write.isStarted() && historyId.equals(positionHistoryId));
    }
    shedReason = write != null && write.isStarted() ? null : findShedReason();
    areReadsShed =
        shedReason != null
            && (isCallLate
                || write == null
                || (!DecisionWrite.hasSessionFallback(options) && !write.hasSpareReplicas(now)));
    Map<EntityKey, PendingRead> lastReadByKey =
        reads.size() > MAX_SEARCHED_READS ? new HashMap<>() : null;
    sharedReads = hadPartialAnswer ? null : SharedReads.planReads(context, reads, this::isRoutable);
    for (int i = 0; i < reads.size() && !isSessionReset; i++) {
      int firstIndex = sharedReads == null ? i : sharedReads.getFirstIndex(i);
      if (firstIndex < i) {
        pendingReadsByIndex[i] = pendingReadsByIndex[firstIndex];
      } else if (isRoutable(reads.get(i))) {
        startRead(i, Objects.requireNonNull(findView(reads.get(i))).definition(), lastReadByKey);
      }
    }
    if (write != null && !write.isStarted()) {
      startWrite(write);
    }
    if (write == null || write.hasResult()) {
      times.recordWriteEnd(now);
    }
    requestAdvance();
  }

  private boolean isRoutable(KeyRead read) {
    return findView(read) != null
        && !read.hasNullKeyPart()
        && !isInvalid(read)
        && findReferenceError(read) == null;
  }

  private boolean hasCompleteKey() {
    for (KeyRead read : reads) {
      if (!read.hasNullKeyPart()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable String findShedReason() {
    if (isCallLate) {
      return "the client is overloaded, and the call waited for over half of its timeout of "
          + options.timeout().toMillis()
          + " ms";
    }
    int nodeId =
        write == null
            ? NodeAddress.NO_NODE
            : write.findOverloadedLeader(rank, context.scheduler().getNow());
    return nodeId == NodeAddress.NO_NODE ? null : "decisions exceed the capacity of node " + nodeId;
  }

  private @Nullable Shedding findShedding() {
    if (shedReason != null) {
      return isCallLate ? Shedding.CLIENT_QUEUE : Shedding.CLIENT_LIMIT;
    }
    return write != null && write.hasShedPosition() ? Shedding.NODE : null;
  }

  private boolean isShed(KeyRead read) {
    return areReadsShed && !isSessionReset && findView(read) != null && !isInvalid(read);
  }

  private @Nullable String findReferenceError(KeyRead read) {
    ViewEntry view = write == null ? null : findView(read);
    return write == null || view == null ? null : write.findReferenceError(read, view.definition());
  }

  private boolean isInvalid(KeyRead read) {
    return !errorsByInvalidRead.isEmpty() && errorsByInvalidRead.containsKey(read);
  }

  /** A decision that is refused at once writes nothing, so that its repetition is no duplicate. */
  private void startWrite(DecisionWrite event) {
    for (int i = 0; i < reads.size(); i++) {
      String error =
          pendingReadsByIndex[i] != null || isShed(reads.get(i))
              ? null
              : refuseUnroutedRead(reads.get(i)).error();
      if (error != null) {
        event.failUnsentEvent(isSessionReset ? WriteStatus.UNKNOWN : WriteStatus.REJECTED, error);
        return;
      }
    }
    if (shedReason != null) {
      event.shedEvent(shedReason, startedAt);
    } else {
      if (DecisionWrite.hasSessionFallback(options)) {
        // The other keys' positions then give a fallback its second clock.
        lastReadings = createReadings(context.scheduler().getNow());
        lastReadings.extendReuse();
      }
      event.sendEvent(session, options, startedAt, times, advanceRequester);
    }
  }

  private void startRead(
      int index, ViewDefinition view, @Nullable Map<EntityKey, PendingRead> lastReadByKey) {
    KeyRead read = reads.get(index);
    String storedKey =
        StoredKeys.findStoredKey(
            context.routing().getTable().catalog(), view, Objects.requireNonNull(read.key()));
    if (storedKey == null) {
      recordInvalidRead(
          read,
          "the streams of view '%s' store the key '%s' both as a long and as a string; write and read it as plain digits, with no leading zero"
              .formatted(read.view(), read.key()));
      return;
    }
    BoundArguments arguments;
    try {
      arguments = new BoundArguments(view, read, options);
      if (write != null) {
        arguments = write.addUnstoredFields(arguments, view);
      }
    } catch (IllegalArgumentException e) {
      recordInvalidRead(read, "in a read of view '" + read.view() + "', " + e.getMessage());
      return;
    }
    if (areReadsShed) {
      return;
    }
    PendingRead pendingRead =
        new PendingRead(
            context,
            selector,
            read,
            view.entityId(),
            storedKey,
            sharedReads == null ? arguments : sharedReads.addOtherViews(index, arguments),
            options,
            session,
            findPreviousRead(view.entityId(), storedKey, lastReadByKey),
            rank,
            advanceRequester);
    if (write != null) {
      write.addRead(pendingRead, view.entity(), storedKey, shedReason != null, deadline);
    }
    pendingReads.add(pendingRead);
    pendingReadsByIndex[index] = pendingRead;
    if (lastReadByKey != null) {
      lastReadByKey.put(new EntityKey(view.entityId(), storedKey), pendingRead);
    }
  }

  private @Nullable PendingRead findPreviousRead(
      int entityId, String storedKey, @Nullable Map<EntityKey, PendingRead> lastReadByKey) {
    if (lastReadByKey != null) {
      return lastReadByKey.get(new EntityKey(entityId, storedKey));
    }
    for (int i = pendingReads.size() - 1; i >= 0; i--) {
      if (pendingReads.get(i).hasKey(entityId, storedKey)) {
        return pendingReads.get(i);
      }
    }
    return null;
  }

  private void recordInvalidRead(KeyRead read, String error) {
    errorsByInvalidRead = errorsByInvalidRead.isEmpty() ? new HashMap<>() : errorsByInvalidRead;
    errorsByInvalidRead.put(read, error);
  }

  /** Defers to the next poll, so that all responses of a frame are seen before any is hedged. */
  private void requestAdvance() {
    if (!isComplete) {
      advanceTimer.scheduleNoLaterThan(Scheduler.DISTANT_PAST);
    }
  }

  /**
   * Starts over under a new history id, which may void the reads' offsets and entity ids, or
   * without {@link SharedReads}.
   */
  private boolean tryRestart() {
    boolean isPartial =
        sharedReads != null
            && sharedReads.hasPartialAnswer(pendingReadsByIndex, context.scheduler().getNow());
    if (pendingReads.isEmpty() || (!isPartial && isHistoryCurrent())) {
      return false;
    }
    hadPartialAnswer |= isPartial;
    pendingReads.forEach(PendingRead::cancel);
    pendingReads.clear();
    Arrays.fill(pendingReadsByIndex, null);
    sharedReads = null;
    lastReadings = null;
    orderedCall.setResults(List.of(), /* newIsSettled= */ false);
    start();
    return true;
  }

  private boolean isHistoryCurrent() {
    return historyId.equals(context.routing().getTable().history().getCurrentId())
        && historyId.equals(session.getHistoryId());
  }

  private void deliverOrSendReads() {
    if (tryRestart()) {
      return;
    }
    List<PendingRead> unsettledReads = new ArrayList<>(0);
    List<ReadResult> results = new ArrayList<>(0);
    List<MissedPosition> missedPositions = List.of();
    long now;
    long deliveryTime;
    budget.recordAnswers(pendingReads);
    AnswerBudget.Refusal refusal = budget.findRefusal();
    // Another client may deliver to the same session, so the check and the advance are atomic.
    synchronized (session) {
      now = context.scheduler().getNow();
      for (PendingRead read : pendingReads) {
        if (!read.checkSettled(now)) {
          unsettledReads.add(read);
        }
      }
      deadline = write == null ? deadline : write.updateDeadline(deadline, now);
      if (write != null && now >= deadline) {
        restoreUnacknowledgedAnswers(write, now);
      }
      deliveryTime =
          updateDeliveryOrder(
              isStarted && unsettledReads.isEmpty() && (write == null || write.isSettled()), now);
      isComplete = refusal != null || now >= deliveryTime || context.scheduler().isClosed();
      if (isComplete && write != null) {
        missedPositions = listMissedPositions(now);
      }
      for (int i = 0; isComplete && i < reads.size(); i++) {
        PendingRead read = pendingReadsByIndex[i];
        results.add(
            read == null
                ? refuseUnroutedRead(reads.get(i))
                : sharedReads == null
                    ? read.deliver(now, refusal)
                    : sharedReads.deliver(i, read, now, refusal));
      }
    }
    if (isComplete) {
      advanceTimer.cancel();
      orderedCall.setResults(List.of(), /* newIsSettled= */ false);
      budget.releaseBytes();
      pendingReads.forEach(PendingRead::releaseFeatures);
      context.routing().cancelWaiter(refreshWaiter);
      context.offsetChecker().cancelWaiter(session, checkWaiter);
      long waitedNanos = now - startedAt;
      callback.accept(
          new DecisionContext(
              Collections.unmodifiableList(results),
              (waitedNanos - waitedNanos / Answer.DRIFT_DIVISOR) / Scheduler.MILLISECOND,
              write == null ? null : write.finishWrite(Duration.ofNanos(deadline - startedAt)),
              times.createTrace(findShedding(), missedPositions, now)));
      // An unanswered attempt refers to this decision, and the callback to the results.
      callback = decision -> {};
      return;
    }
    deferReadsOutsideWindow(unsettledReads, now);
    sendDueAttempts(unsettledReads, now);
    long nextAdvanceAt = deliveryTime;
    for (PendingRead read : unsettledReads) {
      nextAdvanceAt = Math.min(nextAdvanceAt, read.getNextAttemptAt());
    }
    advanceTimer.scheduleNoLaterThan(nextAdvanceAt);
  }

  private List<MissedPosition> listMissedPositions(long now) {
    List<MissedPosition> missedPositions = new ArrayList<>(0);
    for (PendingRead read : pendingReads) {
      MissedPosition missed = read.findMissedPosition(startedAt, now);
      if (missed != null) {
        missedPositions.add(missed);
      }
    }
    return missedPositions;
  }

  /** A caller gains more from a fresh answer than from an acknowledgment with no answer. */
  private void restoreUnacknowledgedAnswers(DecisionWrite event, long now) {
    for (PendingRead read : pendingReads) {
      if (read.tryRestoreUnacknowledgedAnswer(now)) {
        event.withdrawAcknowledgment();
      }
      // The restored answer raises the minimum offset of its key's later reads.
      read.checkSettled(now);
    }
  }

  /** Returns when the results are delivered, unless they or other calls change before. */
  private long updateDeliveryOrder(boolean isSettled, long now) {
    List<DeliveryOrder.PendingResult> results = new ArrayList<>(0);
    if (write != null || (isSettled && !context.deliveryOrder().isEmpty())) {
      for (PendingRead read : pendingReads) {
        DeliveryOrder.PendingResult result = read.findPendingResult(isSettled, now);
        if (result != null) {
          results.add(result);
        }
      }
    }
    if (!isSettled) {
      orderedCall.setResults(results, /* newIsSettled= */ false);
      return deadline;
    }
    times.recordSettlement(now);
    if (orderDeadline == Long.MAX_VALUE && !results.isEmpty()) {
      long freshNanos = Long.MAX_VALUE;
      for (PendingRead read : pendingReads) {
        freshNanos = Math.min(freshNanos, read.computeRemainingFreshNanos(now));
      }
      // An earlier decision with the same timeout ends first, and then keeps its positions.
      long remainingNanos = deadline - now;
      long waitNanos =
          Math.max(
              remainingNanos / 2,
              write == null ? 0 : Math.min(remainingNanos, DeliveryOrder.MAX_DELAY_NANOS));
      orderDeadline = now + Math.min(waitNanos, freshNanos / 2);
      // After a fault has delayed this call, the others resume over a similar time.
      slowCallDeadline =
          Math.min(orderDeadline, now + DeliveryOrder.MAX_DELAY_NANOS + (now - startedAt));
    }
    return Math.min(
        deadline, orderedCall.computeDeliveryTime(results, slowCallDeadline, orderDeadline, now));
  }

  /** Removes the unsent reads that must wait for earlier answers. */
  private void deferReadsOutsideWindow(List<PendingRead> unsettledReads, long now) {
    int freeKeyCount = budget.getWindowKeys();
    for (int i = 0; i < unsettledReads.size(); i++) {
      PendingRead read = unsettledReads.get(i);
      if (!read.isSent() && freeKeyCount <= 0) {
        // Reads are first sent in order, so the later ones are unsent too.
        unsettledReads.subList(i, unsettledReads.size()).clear();
      } else if (read.expectsFirstAnswer(now)) {
        freeKeyCount--;
      }
    }
  }

  /** Sends each due read to the healthy replica that the most keys share, to save messages. */
  private void sendDueAttempts(List<PendingRead> unsettledReads, long now) {
    List<List<Integer>> candidatesByRead = new ArrayList<>(unsettledReads.size());
    boolean hasCandidate = false;
    for (PendingRead read : unsettledReads) {
      List<Integer> candidates =
          now >= read.getNextAttemptAt() ? read.selectCandidates(now) : List.of();
      candidatesByRead.add(candidates);
      hasCandidate |= !candidates.isEmpty();
    }
    if (!hasCandidate) {
      return;
    }
    ClockReadings readings =
        lastReadings != null && lastReadings.tryReuse(now) ? lastReadings : createReadings(now);
    lastReadings = readings;
    for (List<Integer> candidates : candidatesByRead) {
      selector.countCandidates(candidates, readings);
    }
    for (int i = 0; i < candidatesByRead.size(); i++) {
      if (!candidatesByRead.get(i).isEmpty()) {
        int nodeId = selector.selectBest(candidatesByRead.get(i), readings, now);
        unsettledReads.get(i).sendAttempt(nodeId, readings, now, deadline);
      }
    }
  }

  private ClockReadings createReadings(long now) {
    return new ClockReadings(
        context, now, selector.getHedgeDelay(false), options.maxStaleness().toNanos());
  }

  private ReadResult refuseUnroutedRead(KeyRead read) {
    String referenceError = isSessionReset || isInvalid(read) ? null : findReferenceError(read);
    if (referenceError != null) {
      return createRefusal(read, UNKNOWN_PARTITION, ReadCause.UNAVAILABLE, referenceError);
    }
    if (isStarted && read.hasNullKeyPart() && findView(read) != null && !isInvalid(read)) {
      return createSkippedResult(read, null);
    }
    if (isSessionReset) {
      return createRefusal(
          read,
          UNKNOWN_PARTITION,
          ReadCause.CLUSTER_RESTORED,
          "the cluster was restored from a backup or recovered, or the session token is from before release 0.3.0, so events that this session observed may be lost; read again to continue on the present data");
    }
    if (!isStarted && session.findUncheckedOffsets() != null) {
      return createRefusal(
          read,
          UNKNOWN_PARTITION,
          ReadCause.UNAVAILABLE,
          "after a stop of all nodes, no node checked the session's offsets "
              + context.scheduler().describeExpiry(options.timeout()));
    }
    if (!isStarted) {
      return createRefusal(
          read,
          UNKNOWN_PARTITION,
          ReadCause.UNAVAILABLE,
          "no routing table arrived "
              + context.scheduler().describeExpiry(options.timeout())
              + ": "
              + context.routing().getLastError());
    }
    if (isShed(read)) {
      return createRefusal(
          read, UNKNOWN_PARTITION, ReadCause.UNAVAILABLE, Objects.requireNonNull(shedReason));
    }
    String error = errorsByInvalidRead.get(read);
    if (error != null) {
      return createRefusal(read, UNKNOWN_PARTITION, ReadCause.INVALID_REQUEST, error);
    }
    return createRefusal(
        read, UNKNOWN_PARTITION, ReadCause.UNKNOWN_VIEW, ReadNames.describeUnknownView(read));
  }
}

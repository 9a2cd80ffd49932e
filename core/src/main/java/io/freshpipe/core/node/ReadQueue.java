package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.DecisionMetrics.Wait;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.serving.index.ReadHandler;
import io.freshpipe.core.serving.index.ReadPlan;
import io.freshpipe.core.serving.index.ReadSource;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request.Read;
import io.freshpipe.protocol.message.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Holds a replica's reads until {@link ReadChecker} and {@link ReadEvaluator} have a response. */
final class ReadQueue implements ReadHandler {
  static final int MAX_WAITING_READS = 8192;
  private static final int MAX_WAIT_MILLIS = 60_000;

  /** A {@code latest} read outwaits a stalled stage, even if that has every required record. */
  private static final long MAX_POLLED_PROOF_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final ReadOutcome EXPIRED =
      new ReadOutcome.Refusal(ErrorCode.THROTTLED, ReadAdmission.EXPIRED_MESSAGE);

  private final ShardContext context;
  private final ReadSource stages;
  private final ReadChecker checker;
  private final ReadEvaluator evaluator;
  private final Set<QueuedRead> waitingReads = new LinkedHashSet<>();

  // In the order of their offsets, since a cached row only moves forward.
  private final List<QueuedRead> positionReads = new ArrayList<>();
  private final Runnable positionListener = this::answerPositionReads;

  private record ViewKey(String view, int version, ByteBuffer key) {
    ViewKey(Read request) {
      this(request.view(), request.version(), ByteBuffer.wrap(request.key()));
    }
  }

  /** Retries only one read, so that the cost of a loaded row does not grow with the queue. */
  private record RowListener(ReadQueue queue, QueuedRead read) implements Runnable {
    @Override
    public void run() {
      if (queue.waitingReads.contains(read) && queue.tryAnswer(read, queue.context.getNowNanos())) {
        queue.waitingReads.remove(read);
      }
    }
  }

  ReadQueue(ShardContext context, ReadSource stages, ErasedRowSource erasedRowSource) {
    this.context = context;
    this.stages = stages;
    checker = new ReadChecker(context, stages, erasedRowSource);
    evaluator = new ReadEvaluator(context, stages, () -> answerWaitingReads(context.getNowNanos()));
  }

  @Override
  public void submitRead(Read request, Consumer<Response> reply) {
    long nowNanos = context.getNowNanos();
    QueuedRead read =
        new QueuedRead(
            request,
            reply,
            request.latest() ? nowNanos : Watermark.NO_PROOF,
            computeDeadline(request, nowNanos),
            new ClockCheck(context, request, nowNanos),
            null);
    if (tryAnswer(read, nowNanos)) {
      return;
    }
    if (waitingReads.size() >= MAX_WAITING_READS) {
      fail(read, ErrorCode.OVERLOADED, MAX_WAITING_READS + " reads already wait for the index");
      return;
    }
    waitingReads.add(read);
    if (request.latest()) {
      stages.requestProof();
    }
  }

  static long computeDeadline(Read request, long startNanos) {
    return startNanos
        + TimeUnit.MILLISECONDS.toNanos(Math.min(request.waitMillis(), MAX_WAIT_MILLIS));
  }

  /** Queues a read of the rows at {@code position}, for {@link #answerPositionReads}. */
  void addPositionRead(
      Read request, Consumer<Response> reply, Watermark position, long arrivalNanos) {
    QueuedRead read =
        new QueuedRead(
            request,
            reply,
            Watermark.NO_PROOF,
            computeDeadline(request, context.getNowNanos()),
            new ClockCheck(context, request, arrivalNanos),
            position);
    read.waitStartNanos = context.getNowNanos();
    if (positionReads.size() >= MAX_WAITING_READS) {
      fail(read, ErrorCode.OVERLOADED, MAX_WAITING_READS + " reads already wait for their rows");
      return;
    }
    int index = positionReads.size();
    while (index > 0 && getPositionOffset(index - 1) > position.offset()) {
      index--;
    }
    positionReads.add(index, read);
    stages.index().setMinReadOffset(getPositionOffset(0));
  }

  /** A read that waits holds back the later ones of its key and view, which share its row. */
  void answerPositionReads() {
    if (positionReads.isEmpty()) {
      return;
    }
    long nowNanos = context.getNowNanos();
    Set<ViewKey> waitingKeys = new HashSet<>();
    positionReads.removeIf(
        read -> {
          boolean isAnswered =
              (waitingKeys.isEmpty() || !waitingKeys.contains(new ViewKey(read.request)))
                  && tryAnswer(read, nowNanos);
          if (!isAnswered) {
            waitingKeys.add(new ViewKey(read.request));
          }
          return isAnswered;
        });
    stages
        .index()
        .setMinReadOffset(positionReads.isEmpty() ? RowStore.NEWEST_OFFSET : getPositionOffset(0));
  }

  private long getPositionOffset(int readIndex) {
    return Objects.requireNonNull(positionReads.get(readIndex).position).offset();
  }

  @Override
  public void answerWaitingReads(long nowNanos) {
    answerPositionReads();
    if (!waitingReads.isEmpty()) {
      waitingReads.removeIf(read -> tryAnswer(read, nowNanos));
    }
  }

  /**
   * Returns an action for the {@code latest} reads that wait now. It takes an offset that covers
   * all that they must include, and lets them wait for that instead of a new proof.
   */
  CommitPoller.ReadReleaser captureLatestReads() {
    List<QueuedRead> reads = new ArrayList<>(waitingReads);
    return (offset, isProof) -> {
      for (QueuedRead read : reads) {
        if (read.request.latest() && !hasUnprovenSourceClaim(read) && waitingReads.remove(read)) {
          QueuedRead released =
              new QueuedRead(
                  read.request.toSessionRead(offset),
                  read.reply,
                  computeMinPolledProofNanos(read.minProofNanos),
                  read.deadlineNanos,
                  new ClockCheck(context, read.request, read.minProofNanos, isProof),
                  null);
          if (!tryAnswer(released, context.getNowNanos())) {
            waitingReads.add(released);
          }
        }
      }
    };
  }

  /** While the log has no leader, its last proof suffices for as long as an answer is fresh. */
  private long computeMinPolledProofNanos(long arrivalNanos) {
    return Math.clamp(
        stages.getLogWatermark().proofNanos() - 1,
        arrivalNanos - FreshnessBudget.MAX_PROOF_AGE_NANOS + MAX_POLLED_PROOF_AGE_NANOS,
        arrivalNanos - MAX_POLLED_PROOF_AGE_NANOS);
  }

  /** Returns whether only a proof would let the answer reflect a source's earlier report. */
  private boolean hasUnprovenSourceClaim(QueuedRead read) {
    ReadPlan plan =
        context.getComposers().findReadPlan(read.request.view(), read.request.version());
    return plan != null
        && !Objects.equals(
            evaluator.findOldestSource(read, plan, stages.getLogWatermark().proofNanos()),
            evaluator.findOldestSource(read, plan, read.minProofNanos + 1));
  }

  public boolean hasWaitingReads() {
    return !waitingReads.isEmpty() || !positionReads.isEmpty();
  }

  @Override
  public void failAll() {
    waitingReads.addAll(positionReads);
    positionReads.clear();
    waitingReads.forEach(read -> fail(read, ErrorCode.NOT_REPLICA, "the replica has moved"));
    waitingReads.clear();
  }

  /** Returns whether the read got a response. */
  private boolean tryAnswer(QueuedRead read, long nowNanos) {
    if (evaluator.tryDeferCostlyRead(read, nowNanos)) {
      return false;
    }
    ReadOutcome outcome = checker.checkRead(read, nowNanos);
    if (outcome instanceof ReadOutcome.Rows rows) {
      if (read.position != null && !read.isReached) {
        read.isReached = true;
        recordWait(read, Wait.READABLE, read.waitStartNanos, nowNanos);
        read.waitStartNanos = nowNanos;
      }
      Runnable onLoaded = read.position == null ? new RowListener(this, read) : positionListener;
      outcome =
          nowNanos < read.expiryNanos
              ? evaluator.evaluateRead(read, rows, onLoaded, nowNanos)
              : EXPIRED;
    }
    if (outcome instanceof ReadOutcome.Answer(Response.Context answer)) {
      context.getReadAdmission().getCounter().addReads(1, 0, null, nowNanos);
      if (read.position != null) {
        recordWait(read, Wait.ROWS, read.waitStartNanos, nowNanos);
        recordWait(read, Wait.TOTAL, read.clockCheck.arrivalNanos(), nowNanos);
      }
      read.reply.accept(answer);
    } else if (outcome instanceof ReadOutcome.Refusal(ErrorCode code, String message)) {
      fail(read, code, message);
    }
    return !(outcome instanceof ReadOutcome.Wait);
  }

  private void recordWait(QueuedRead read, Wait wait, long startNanos, long nowNanos) {
    ReadEvent event = read.request.event();
    if (event != null && event.position() == ReadEvent.Position.BEFORE_NEXT_WRITE) {
      context.getDecisionMetrics().recordWait(wait, nowNanos - startNanos);
    }
  }

  private void fail(QueuedRead read, ErrorCode code, String message) {
    read.reply.accept(context.createReadFailure(read.request, code, stages.getLeaderId(), message));
  }
}

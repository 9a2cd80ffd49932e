package io.freshpipe.core.node;

import io.freshpipe.core.expression.RowKeys;
import io.freshpipe.core.feature.AnswerComposer;
import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.rowstore.RowStore;
import io.freshpipe.core.serving.ErasedKeyRows;
import io.freshpipe.core.serving.ErasedRowSource;
import io.freshpipe.core.serving.ErasedValueMasker;
import io.freshpipe.core.serving.EvaluatedRow;
import io.freshpipe.core.serving.EventArguments;
import io.freshpipe.core.serving.ReadHandler;
import io.freshpipe.core.serving.ReadPlan;
import io.freshpipe.core.serving.ReadSource;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.Request.Read;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.WireCodec;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers a replica's reads from its index, and holds those that must wait for it to advance. */
final class ReadQueue implements ReadHandler {
  static final int MAX_WAITING_READS = 8192;
  private static final int MAX_WAIT_MILLIS = 60_000;

  /** Added to a read's own timeout, which covers only the wait for the index. */
  private static final long ROW_LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A {@code latest} read outwaits a stalled stage, even if that has every required record. */
  private static final long MAX_POLLED_PROOF_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ShardContext context;
  private final ReadSource stages;
  private final ErasedRowSource erasedRowSource;
  private final IdentityHashMap<PendingRead, ErasedKeyRows> erasedRows = new IdentityHashMap<>(0);
  private final Set<PendingRead> waitingReads = new LinkedHashSet<>();

  // The unanswered reads that have exceeded the size of a small answer.
  private final Set<PendingRead> largeReads = new HashSet<>();

  // In the order of their offsets, since a cached row only moves forward.
  private final List<PendingRead> positionReads = new ArrayList<>();
  private final Runnable positionListener = this::answerPositionReads;
  private final Runnable idleListener;

  /**
   * A read whose answer needs a proof instant after {@code minProofNanos}.
   *
   * @param position where the read is answered, or null for the index's watermark
   */
  private record PendingRead(
      Read request,
      Consumer<Response> reply,
      long minProofNanos,
      long deadlineNanos,
      ClockCheck clockCheck,
      @Nullable Watermark position) {
    boolean isSatisfiedBy(Watermark watermark) {
      return watermark.proofNanos() > minProofNanos && watermark.offset() >= request.minOffset();
    }
  }

  private record ViewKey(String view, int version, ByteBuffer key) {
    ViewKey(Read request) {
      this(request.view(), request.version(), ByteBuffer.wrap(request.key()));
    }
  }

  /** Retries only one read, so that the cost of a loaded row does not grow with the queue. */
  private record RowListener(ReadQueue queue, PendingRead read) implements Runnable {
    @Override
    public void run() {
      if (queue.waitingReads.contains(read) && queue.tryAnswer(read, queue.context.getNowNanos())) {
        queue.waitingReads.remove(read);
      }
    }
  }

  ReadQueue(ShardContext context, ReadSource stages, ErasedRowSource erasedRowSource) {
    this.erasedRowSource = erasedRowSource;
    this.context = context;
    this.stages = stages;
    idleListener =
        () -> {
          if (hasWaitingReads()) {
            answerWaitingReads(context.getNowNanos());
          }
        };
  }

  @Override
  public void submitRead(Read request, Consumer<Response> reply) {
    long nowNanos = context.getNowNanos();
    PendingRead read =
        new PendingRead(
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
    PendingRead read =
        new PendingRead(
            request,
            reply,
            Watermark.NO_PROOF,
            computeDeadline(request, context.getNowNanos()),
            new ClockCheck(context, request, arrivalNanos),
            position);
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
              (waitingKeys.isEmpty() || !waitingKeys.contains(new ViewKey(read.request())))
                  && tryAnswer(read, nowNanos);
          if (!isAnswered) {
            waitingKeys.add(new ViewKey(read.request()));
          }
          return isAnswered;
        });
    stages
        .index()
        .setMinReadOffset(positionReads.isEmpty() ? RowStore.NEWEST_OFFSET : getPositionOffset(0));
  }

  private long getPositionOffset(int readIndex) {
    return Objects.requireNonNull(positionReads.get(readIndex).position()).offset();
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
    List<PendingRead> reads = new ArrayList<>(waitingReads);
    return (offset, isProof) -> {
      for (PendingRead read : reads) {
        if (read.request().latest() && !hasUnprovenSourceClaim(read) && waitingReads.remove(read)) {
          largeReads.remove(read);
          erasedRows.remove(read);
          PendingRead released =
              new PendingRead(
                  read.request().toSessionRead(offset),
                  read.reply(),
                  computeMinPolledProofNanos(read.minProofNanos()),
                  read.deadlineNanos(),
                  new ClockCheck(context, read.request(), read.minProofNanos(), isProof),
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
  private boolean hasUnprovenSourceClaim(PendingRead read) {
    ViewEntry view = context.getCatalog().findView(read.request().view(), read.request().version());
    return view != null
        && !Objects.equals(
            findOldestSource(view.definition(), stages.getLogWatermark().proofNanos()),
            findOldestSource(view.definition(), read.minProofNanos() + 1));
  }

  private SourceWatermarks.@Nullable OldestSource findOldestSource(
      ViewDefinition view, long proofNanos) {
    return context
        .getSourceWatermarks()
        .findOldestSource(view, context.getCatalog(), stages.partition(), proofNanos);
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

  @Override
  public Stage findSlowestStage(long nowNanos) {
    long logProofNanos = stages.getLogWatermark().proofNanos();
    long processorProofNanos = stages.getProcessorWatermark().proofNanos();
    long processorDelayNanos = logProofNanos - processorProofNanos;
    long indexDelayNanos = processorProofNanos - stages.index().getMark().watermark().proofNanos();
    if (logProofNanos == Watermark.NO_PROOF
        || nowNanos - logProofNanos >= Math.max(processorDelayNanos, indexDelayNanos)) {
      return Stage.LOG;
    }
    return processorDelayNanos >= indexDelayNanos ? Stage.PROCESSOR : Stage.INDEX;
  }

  /** Returns whether the read got a response. */
  private boolean tryAnswer(PendingRead read, long nowNanos) {
    Read request = read.request();
    ReadPlan plan = context.getComposers().findReadPlan(request.view(), request.version());
    ViewEntry view = plan == null ? null : plan.getView();
    RowStore[] groups = plan == null ? null : plan.findGroups(stages.index());

    if ((view == null || view.state() != ViewState.READY) && !isCatalogProven(read, nowNanos)) {
      if (nowNanos < read.deadlineNanos()) {
        return false;
      }
      fail(
          read,
          ErrorCode.UNAVAILABLE,
          "the node's catalog has no such READY version of view "
              + request.view()
              + ", but may be outdated");
    } else if (plan == null || view == null) {
      fail(
          read,
          ErrorCode.UNKNOWN_VIEW,
          "there is no view "
              + request.view()
              + (request.version() == Catalog.ACTIVE_VERSION
                  ? ""
                  : " with version " + request.version()));
    } else if (view.state() == ViewState.REPLAYING
        && groups != null
        && context.isReadyStatePending(nowNanos)) {
      if (nowNanos < read.deadlineNanos()) {
        return false;
      }
      // VIEW_NOT_READY would end the client's retries.
      fail(
          read,
          ErrorCode.BEHIND,
          "version "
              + view.definition().version()
              + " of view "
              + request.view()
              + " is REPLAYING, and the metadata leader is confirming whether it is READY");
    } else if (view.state() != ViewState.READY) {
      fail(
          read,
          ErrorCode.VIEW_NOT_READY,
          "version "
              + view.definition().version()
              + " of view "
              + request.view()
              + " is "
              + view.state());
    } else if (!context.getClusterClock().isTrusted()) {
      String blockedReason = stages.getBlockedReason();
      fail(
          read,
          ErrorCode.UNAVAILABLE,
          (blockedReason == null ? "" : blockedReason + "; ")
              + "the node has no cluster time until most machines run and their wall clocks agree within 1 s");
    } else if (groups == null) {
      fail(
          read,
          ErrorCode.UNAVAILABLE,
          Objects.requireNonNullElse(
              stages.getBlockedReason(), "the replica is still building view " + request.view()));
    } else if (plan.hasPrematureFeature(context.getClusterClock().getUpperTimeMillis())) {
      fail(
          read,
          ErrorCode.UNAVAILABLE,
          "view %s lacks events until the metadata leader rebuilds it; most wall clocks are or were wrong"
              .formatted(request.view()));
    } else {
      return tryAnswerFromGroups(read, plan, groups, nowNanos);
    }
    return true;
  }

  /** Returns whether the catalog is as recent as a fresh answer to {@code read} would need. */
  private boolean isCatalogProven(PendingRead read, long nowNanos) {
    Watermark watermark = stages.index().getMark().watermark();
    return watermark.proofNanos() > read.minProofNanos()
        && watermark.computeBoundNanos(nowNanos) <= FreshnessBudget.NANOS;
  }

  private Watermark getWatermark(RowStore rows) {
    return stages.getGroupWatermark(rows.getProgram().getDefinition().id());
  }

  private boolean tryAnswerFromGroups(
      PendingRead read, ReadPlan plan, RowStore[] groups, long nowNanos) {
    String blockedReason =
        stages.hasRecordedStart()
            ? context.getLocalHistory().findReadBlockedReason()
            : "the replica's log lacks the start that the metadata has recorded";
    if (blockedReason != null) {
      fail(read, ErrorCode.UNAVAILABLE, blockedReason);
      return true;
    }
    byte[] key = read.request().key();
    if (stages.getMinPartitionCount() > context.getPartitionCount()
        || !context
            .getSplit()
            .getServedKeys(stages.partition())
            .containsKey(plan.getView().definition().entityId(), key, 0, key.length)) {
      fail(
          read,
          ErrorCode.NOT_REPLICA,
          "the node or the client has yet to learn of a split of partition " + stages.partition());
      return true;
    }
    Watermark position = read.position();
    if (position != null) {
      return tryAnswerAtPosition(read, plan, groups, position, nowNanos);
    }
    Watermark watermark = getWatermark(groups[0]);
    boolean hasOneOffset = true;
    for (RowStore rows : groups) {
      hasOneOffset &= getWatermark(rows).offset() == watermark.offset();
    }
    // An earlier proof may lack old events that a rekey has copied since.
    boolean hasRekeyedEvents =
        plan.getRekeyedTime() == 0
            || watermark.proofNanos() > context.getRekeyedNanos(plan.getRekeyedTime());
    if (hasOneOffset && read.isSatisfiedBy(watermark) && hasRekeyedEvents) {
      return tryAnswerFromRows(read, plan, groups, watermark, nowNanos);
    }
    if (nowNanos < read.deadlineNanos()) {
      return false;
    }
    fail(read, ErrorCode.BEHIND, describeLag(read, plan.getView().definition(), nowNanos));
    return true;
  }

  private boolean tryAnswerAtPosition(
      PendingRead read, ReadPlan plan, RowStore[] groups, Watermark position, long nowNanos) {
    ViewDefinition view = plan.getView().definition();
    boolean isReached = true;
    for (RowStore rows : groups) {
      if (position.offset() < rows.getMinOffset()
          || position.logAppendTime() < plan.getRekeyedTime()
          || position.logAppendTime() < rows.getEvictionTime()) {
        fail(
            read,
            ErrorCode.POSITION_UNAVAILABLE,
            "the replica no longer has the rows of view "
                + view.name()
                + " at offset "
                + position.offset());
        return true;
      }
      isReached &= getWatermark(rows).offset() >= position.offset();
    }
    if (isReached) {
      return tryAnswerFromRows(read, plan, groups, position, nowNanos);
    }
    boolean isOverdue = nowNanos >= read.deadlineNanos();
    if (isOverdue) {
      fail(
          read,
          ErrorCode.BEHIND,
          "the rows of view " + view.name() + " have not reached offset " + position.offset());
    }
    return isOverdue;
  }

  private String describeLag(PendingRead read, ViewDefinition view, long nowNanos) {
    Watermark watermark = stages.index().getMark().watermark();
    if (read.isSatisfiedBy(watermark)) {
      return "features of version %d of view %s are behind the index of partition %d"
          .formatted(view.version(), view.name(), stages.partition());
    }
    long minOffset = read.request().minOffset();
    return "the %s stage of partition %d has not reached %s"
        .formatted(
            findSlowestStage(nowNanos).name().toLowerCase(Locale.ROOT),
            stages.partition(),
            watermark.offset() < minOffset
                ? "the session's offset " + minOffset
                : "a quorum's confirmation of the latest writes");
  }

  /** Uses other rows for an erased key or a group of one, until its groups are rebuilt. */
  private boolean tryAnswerFromRows(
      PendingRead read, ReadPlan plan, RowStore[] groups, Watermark watermark, long nowNanos) {
    Erasures erasures = context.getCatalog().getErasures();
    if (erasures.progress().isImportPending()) {
      fail(
          read,
          ErrorCode.UNAVAILABLE,
          "the restored cluster has yet to read its erasures from the object store");
      return true;
    }
    ReadArguments arguments;
    try {
      arguments =
          EventArguments.completeArguments(
              read.request(), plan.getView().definition(), groups, context.getCatalog());
    } catch (EventArguments.ArgumentException e) {
      fail(read, e.code, String.valueOf(e.getMessage()));
      return true;
    }
    byte[] key = read.request().key();
    long erasureTime = plan.findErasureTime(key, arguments.group(), groups);
    if (erasureTime == ErasedKeyRows.NOT_ERASED) {
      return tryEvaluateRows(read, plan, arguments, groups, watermark, nowNanos);
    }
    ErasedKeyRows rows = erasedRows.get(read);
    if (rows == null || !rows.replacesRows(groups, erasureTime)) {
      rows =
          new ErasedKeyRows(
              erasedRowSource,
              groups,
              key,
              erasureTime,
              watermark,
              context.getRowStores().getMemory().getMaxRowBytes());
      erasedRows.put(read, rows);
    }
    return tryEvaluateRows(read, plan, arguments, rows.getGroups(), rows.getWatermark(), nowNanos);
  }

  private boolean tryEvaluateRows(
      PendingRead read,
      ReadPlan plan,
      ReadArguments arguments,
      RowStore[] groups,
      Watermark watermark,
      long nowNanos) {
    ViewDefinition view = plan.getView().definition();
    Runnable listener = read.position() == null ? new RowListener(this, read) : positionListener;
    byte[] key = RowKeys.encode(read.request().key(), arguments.group());
    AnswerComposer composer = plan.findComposer();
    boolean isPrepared = true;
    long evaluatedAt =
        read.position() != null
            ? watermark.logAppendTime()
            : Math.max(
                context.getClusterClock().getTimeMillis(),
                stages.index().getMark().getLogAppendTime());
    for (RowStore rows : groups) {
      isPrepared &= rows.prepareRow(key, watermark.offset(), listener);
      evaluatedAt = Math.max(evaluatedAt, rows.getEvictionTime());
    }
    if (context.getClusterClock().isInFuture(evaluatedAt)) {
      fail(
          read,
          ErrorCode.UNAVAILABLE,
          "the log's time %s is ahead of cluster time, so windows would lack events; most wall clocks are or were wrong"
              .formatted(Instant.ofEpochMilli(evaluatedAt)));
      return true;
    }
    if (composer == null || !isPrepared) {
      boolean isExpired = nowNanos - read.deadlineNanos() >= ROW_LOAD_TIMEOUT_NANOS;
      if (isExpired) {
        fail(
            read,
            ErrorCode.UNAVAILABLE,
            isPrepared
                ? "the node is still compiling view " + view.name()
                : "loading a row of view " + view.name() + " timed out; the disk is slow");
      }
      return isExpired;
    }
    if (nowNanos < read.deadlineNanos()
        && read.clockCheck().needsClockOnlyForSources(watermark)
        && findOldestSource(view, watermark.proofNanos()) != null) {
      context.getSuspensionBound().requestFrames();
      return false;
    }
    boolean hasPermit = context.getLargeAnswerBudget().hasPermit(nowNanos);
    LargeAnswerBudget.Evaluation evaluation =
        context
            .getLargeAnswerBudget()
            .createEvaluation(
                view.id(),
                key,
                () ->
                    Arrays.stream(groups)
                        .mapToLong(rows -> rows.estimateRowBytes(key, watermark.offset()))
                        .sum());
    if (!hasPermit && largeReads.contains(read)) {
      return deferLargeRead(read, nowNanos);
    }
    if (!hasPermit
        && evaluation.isRowCostly(nowNanos)
        && !context.getLargeAnswerBudget().hasIdleTime()) {
      context.getLargeAnswerBudget().addIdleListener(idleListener);
      return failIfBudgetTimedOut(read, nowNanos);
    }
    int maxBytes = hasPermit ? WireCodec.MAX_FEATURE_BYTES : LargeAnswerBudget.SMALL_ANSWER_BYTES;
    evaluation.startTimer();
    ByteWriter groupFeatures = context.takeScratchBuffer();
    composer.beginAnswer(arguments);
    for (int i = 0; i < groups.length; i++) {
      int groupStart = groupFeatures.getSize();
      if (!groups[i].writeFeatures(
          key,
          watermark.offset(),
          evaluatedAt,
          composer.getUsedFeatures(i).and(_ -> groupFeatures.getSize() <= maxBytes),
          groupFeatures)) {
        evaluation.chargeCost(0);
        fail(
            read,
            ErrorCode.ROW_TOO_LARGE,
            "the key's row in view %s has exceeded the limit of %d bytes; apply a coarser resolution or shorter values with --rebuild, or raise the nodes' heap size"
                .formatted(view.name(), context.getRowStores().getMemory().getMaxRowBytes()));
        return true;
      }
      // Beyond maxBytes, the features are cut off and cannot be parsed.
      if (groupFeatures.getSize() <= maxBytes) {
        plan.markUnkeyedFeatures(
            read.request().key(), arguments.group(), groups, i, groupFeatures, groupStart);
      }
      ErasedValueMasker masker = plan.findMasker(i);
      if (masker != null && groupFeatures.getSize() <= maxBytes) {
        masker.maskFeatures(
            new EvaluatedRow(groups[i], key, watermark.offset(), evaluatedAt),
            groupFeatures,
            groupStart);
      }
    }
    ByteWriter features = groupFeatures;
    if (features.getSize() <= maxBytes) {
      features =
          new ByteWriter(groupFeatures.getSize() + (1 + Double.BYTES) * view.derived().size());
      composer.writeAnswer(groupFeatures, evaluatedAt, maxBytes, features);
    }
    int writtenBytes = Math.max(features.getSize(), groupFeatures.getSize());
    boolean isLarge = writtenBytes > LargeAnswerBudget.SMALL_ANSWER_BYTES;
    evaluation.chargeCost(isLarge && hasPermit ? writtenBytes : 0);
    if (isLarge && !hasPermit) {
      return deferLargeRead(read, nowNanos);
    }
    if (features.getSize() > WireCodec.MAX_FEATURE_BYTES) {
      fail(
          read,
          ErrorCode.INVALID_REQUEST,
          "the key's features in view %s exceed the limit of %d bytes; use fewer or shorter values"
              .formatted(read.request().view(), WireCodec.MAX_FEATURE_BYTES));
    } else {
      sendResponse(
          read,
          createAnswer(
              read,
              plan,
              read.request().arguments().group().isEmpty() ? arguments.group() : List.of(),
              watermark,
              evaluatedAt,
              features,
              nowNanos));
    }
    return true;
  }

  /** Lets a read wait for the {@link LargeAnswerBudget}, and returns whether it has timed out. */
  private boolean deferLargeRead(PendingRead read, long nowNanos) {
    largeReads.add(read);
    return failIfBudgetTimedOut(read, nowNanos);
  }

  private boolean failIfBudgetTimedOut(PendingRead read, long nowNanos) {
    if (nowNanos < read.deadlineNanos()) {
      return false;
    }
    fail(
        read,
        ErrorCode.OVERLOADED,
        "the key's features in view %s exceed %d bytes or are slow to compute, and the node is at its limit for the rate of such answers"
            .formatted(read.request().view(), LargeAnswerBudget.SMALL_ANSWER_BYTES));
    return true;
  }

  private void sendResponse(PendingRead read, Response response) {
    if (!largeReads.isEmpty()) {
      largeReads.remove(read);
    }
    if (!erasedRows.isEmpty()) {
      erasedRows.remove(read);
    }
    read.reply().accept(response);
  }

  private Response createAnswer(
      PendingRead read,
      ReadPlan plan,
      List<Object> eventGroup,
      Watermark watermark,
      long evaluatedAt,
      ByteWriter features,
      long nowNanos) {
    ViewDefinition view = plan.getView().definition();

    SourceWatermarks.OldestSource oldestSource = findOldestSource(view, watermark.proofNanos());

    long coveredNanos = read.clockCheck().findCoveredNanos(watermark, oldestSource != null);
    long boundNanos = read.clockCheck().computeBoundNanos(watermark, coveredNanos, nowNanos);
    long sourceAgeNanos =
        oldestSource == null
            ? 0
            : context
                .getSuspensionBound()
                .coverSuspensions(oldestSource.instant(), coveredNanos)
                .computeAgeNanos(SourceGossip.readClocks(context));
    // A stalled index holds the sources' claims back too, and is then the cause to name.
    boolean isSourceLimiting = sourceAgeNanos > 2 * boundNanos;
    // The client adds the time since it sent the read, which covers a later proof instant.
    boolean isCoveredByClient =
        read.position() != null && watermark.proofNanos() >= read.clockCheck().arrivalNanos();
    return new Response.Context(
        read.request().requestId(),
        context.getMetadataVersion(),
        view.id(),
        watermark.offset(),
        evaluatedAt,
        Math.max(isCoveredByClient ? 0 : boundNanos, sourceAgeNanos),
        findSlowestStage(nowNanos),
        oldestSource != null && isSourceLimiting ? oldestSource.name() : null,
        features.toByteArray(),
        plan.getFingerprint(context.getPartitionCount()),
        read.clockCheck().createClockBaselines(coveredNanos),
        context.getLocalHistory().getId(),
        eventGroup);
  }

  private void fail(PendingRead read, ErrorCode code, String message) {
    sendResponse(
        read,
        new Response.Failure(
            read.request().requestId(),
            code,
            stages.getLeaderId(),
            context.getMetadataVersion(),
            message));
  }
}

package io.freshpipe.core.node;

import static io.freshpipe.core.node.ReadOutcome.WAIT;

import io.freshpipe.core.expression.RowKeys;
import io.freshpipe.core.feature.AnswerComposer;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.node.ReadOutcome.Answer;
import io.freshpipe.core.node.ReadOutcome.Refusal;
import io.freshpipe.core.node.ReadOutcome.Rows;
import io.freshpipe.core.rowstore.RowStore;
import io.freshpipe.core.serving.ErasedValueMasker;
import io.freshpipe.core.serving.EvaluatedRow;
import io.freshpipe.core.serving.ReadPlan;
import io.freshpipe.core.serving.ReadSource;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Computes the features and the staleness bound of a read that {@link ReadChecker} has passed. */
final class ReadEvaluator {
  /** Added to a read's own timeout, which covers only the wait for the index. */
  private static final long ROW_LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ShardContext context;
  private final ReadSource stages;
  private final Runnable idleListener;

  /** {@code idleListener} must try the waiting reads again. */
  ReadEvaluator(ShardContext context, ReadSource stages, Runnable idleListener) {
    this.context = context;
    this.stages = stages;
    this.idleListener = idleListener;
  }

  /**
   * Returns whether a costly read must go on waiting. Hundreds may, and each new attempt would
   * check the read and prepare its row again.
   */
  boolean tryDeferCostlyRead(QueuedRead read, long nowNanos) {
    LargeAnswerBudget budget = context.getLargeAnswerBudget();
    boolean isDeferred =
        read.isCostly && nowNanos < read.deadlineNanos && !budget.allowsCostlyRows(nowNanos);
    if (isDeferred) {
      budget.addIdleListener(idleListener);
    }
    return isDeferred;
  }

  /** Never returns {@link Rows}. {@code onLoaded} runs once a row that it waits for is loaded. */
  ReadOutcome evaluateRead(QueuedRead read, Rows rows, Runnable onLoaded, long nowNanos) {
    ViewDefinition view = rows.plan().getView().definition();
    Watermark watermark = rows.watermark();
    byte[] key = RowKeys.encode(read.request.key(), rows.arguments().group());
    AnswerComposer composer = rows.plan().findComposer();
    boolean isPrepared = true;
    long evaluatedAt =
        read.position != null
            ? watermark.logAppendTime()
            : Math.max(
                context.getClusterClock().getTimeMillis(),
                stages.index().getMark().getLogAppendTime());
    for (RowStore group : rows.groups()) {
      isPrepared &= group.prepareRow(key, watermark.offset(), onLoaded);
      evaluatedAt = Math.max(evaluatedAt, group.getEvictionTime());
    }
    if (context.getClusterClock().isInFuture(evaluatedAt)) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "the log's time %s is ahead of cluster time, so windows would lack events; most wall clocks are or were wrong"
              .formatted(Instant.ofEpochMilli(evaluatedAt)));
    }
    if (composer == null || !isPrepared) {
      return nowNanos - read.deadlineNanos < ROW_LOAD_TIMEOUT_NANOS
          ? WAIT
          : new Refusal(
              ErrorCode.UNAVAILABLE,
              isPrepared
                  ? "the node is still compiling view " + view.name()
                  : "loading a row of view " + view.name() + " timed out; the disk is slow");
    }
    if (nowNanos < read.deadlineNanos
        && read.clockCheck.needsClockOnlyForSources(watermark)
        && findOldestSource(read, rows.plan(), watermark.proofNanos()) != null) {
      context.getSuspensionBound().requestFrames();
      return WAIT;
    }
    return evaluateWithinBudget(read, rows, composer, key, evaluatedAt, nowNanos);
  }

  /** Returns the oldest of the sources that the read's features depend on, or null if none does. */
  SourceWatermarks.@Nullable OldestSource findOldestSource(
      QueuedRead read, ReadPlan plan, long proofNanos) {
    return context
        .getSourceWatermarks()
        .findOldestSource(
            plan.getView().definition().entityId(),
            streamId -> plan.readsStream(read.request.arguments(), streamId),
            context.getCatalog(),
            stages.partition(),
            proofNanos);
  }

  private ReadOutcome evaluateWithinBudget(
      QueuedRead read,
      Rows rows,
      AnswerComposer composer,
      byte[] key,
      long evaluatedAt,
      long nowNanos) {
    ViewDefinition view = rows.plan().getView().definition();
    LargeAnswerBudget budget = context.getLargeAnswerBudget();
    boolean hasPermit = budget.hasPermit(nowNanos);
    LargeAnswerBudget.Evaluation evaluation =
        budget.createEvaluation(view.id(), key, () -> estimateRowBytes(rows, key));
    if (!hasPermit && read.isLarge) {
      return waitForBudget(read, nowNanos);
    }
    if (evaluation.mustWait(nowNanos)) {
      budget.addIdleListener(idleListener);
      read.isCostly = true;
      return waitForBudget(read, nowNanos);
    }
    int maxBytes = hasPermit ? WireCodec.MAX_FEATURE_BYTES : LargeAnswerBudget.SMALL_ANSWER_BYTES;
    evaluation.startTimer();
    ByteWriter groupFeatures = context.takeScratchBuffer();
    if (!tryWriteGroups(read, rows, composer, key, evaluatedAt, maxBytes, groupFeatures)) {
      evaluation.chargeCost(0);
      return new Refusal(
          ErrorCode.ROW_TOO_LARGE,
          "the key's row in view %s has exceeded the limit of %d bytes; apply a coarser resolution or shorter values with --rebuild, or raise the nodes' heap size"
              .formatted(view.name(), context.getRowStores().getMemory().getMaxRowBytes()));
    }
    ByteWriter features = groupFeatures;
    if (features.getSize() <= maxBytes && !composer.isAnswerOfOneGroup()) {
      features =
          new ByteWriter(groupFeatures.getSize() + (1 + Double.BYTES) * view.derived().size());
      composer.writeAnswer(groupFeatures, evaluatedAt, maxBytes, features);
    }
    int writtenBytes = Math.max(features.getSize(), groupFeatures.getSize());
    boolean isLarge = writtenBytes > LargeAnswerBudget.SMALL_ANSWER_BYTES;
    evaluation.chargeCost(isLarge && hasPermit ? writtenBytes : 0);
    if (isLarge && !hasPermit) {
      read.isLarge = true;
      return waitForBudget(read, nowNanos);
    }
    if (features.getSize() > WireCodec.MAX_FEATURE_BYTES) {
      return new Refusal(
          ErrorCode.INVALID_REQUEST,
          "the key's features in view %s exceed the limit of %d bytes; use fewer or shorter values"
              .formatted(view.name(), WireCodec.MAX_FEATURE_BYTES));
    }
    return new Answer(createAnswer(read, rows, evaluatedAt, features, nowNanos));
  }

  private static long estimateRowBytes(Rows rows, byte[] key) {
    long byteCount = 0;
    for (RowStore group : rows.groups()) {
      byteCount += group.estimateRowBytes(key, rows.watermark().offset());
    }
    return byteCount;
  }

  /** Writes the features of each group, up to {@code maxBytes}. Fails if a row is oversized. */
  private static boolean tryWriteGroups(
      QueuedRead read,
      Rows rows,
      AnswerComposer composer,
      byte[] key,
      long evaluatedAt,
      int maxBytes,
      ByteWriter groupFeatures) {
    ReadPlan plan = rows.plan();
    RowStore[] groups = rows.groups();
    long offset = rows.watermark().offset();
    composer.beginAnswer(rows.arguments());
    for (int i = 0; i < groups.length; i++) {
      int groupStart = groupFeatures.getSize();
      if (!groups[i].writeFeatures(
          key,
          offset,
          evaluatedAt,
          composer.getUsedFeatures(i).and(_ -> groupFeatures.getSize() <= maxBytes),
          groupFeatures)) {
        return false;
      }
      // Beyond maxBytes, the features are cut off and cannot be parsed.
      if (groupFeatures.getSize() <= maxBytes) {
        plan.markUnkeyedFeatures(
            read.request.key(), rows.arguments().group(), groups, i, groupFeatures, groupStart);
      }
      ErasedValueMasker masker = plan.findMasker(i);
      if (masker != null && groupFeatures.getSize() <= maxBytes) {
        masker.maskFeatures(
            new EvaluatedRow(groups[i], key, offset, evaluatedAt), groupFeatures, groupStart);
      }
      if (plan.mayLackExpiredValues() && groupFeatures.getSize() <= maxBytes) {
        plan.markExpiredValues(
            i,
            composer.getUsedFeatures(i),
            index -> new EvaluatedRow(groups[index], key, offset, evaluatedAt),
            groupFeatures,
            groupStart);
      }
    }
    return true;
  }

  private static ReadOutcome waitForBudget(QueuedRead read, long nowNanos) {
    return nowNanos < read.deadlineNanos
        ? WAIT
        : new Refusal(
            ErrorCode.OVERLOADED,
            "the key's features in view %s exceed %d bytes or are slow to compute, and the node is at its limit for the rate of such answers"
                .formatted(read.request.view(), LargeAnswerBudget.SMALL_ANSWER_BYTES));
  }

  private Response.Context createAnswer(
      QueuedRead read, Rows rows, long evaluatedAt, ByteWriter features, long nowNanos) {
    ReadPlan plan = rows.plan();
    Watermark watermark = rows.watermark();
    ViewDefinition view = plan.getView().definition();
    SourceWatermarks.OldestSource oldestSource =
        findOldestSource(read, plan, watermark.proofNanos());
    long coveredNanos = read.clockCheck.findCoveredNanos(watermark, oldestSource != null);
    long boundNanos = read.clockCheck.computeBoundNanos(watermark, coveredNanos, nowNanos);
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
        read.position != null && watermark.proofNanos() >= read.clockCheck.arrivalNanos();
    return new Response.Context(
        read.request.requestId(),
        context.getMetadataVersion(),
        view.id(),
        watermark.offset(),
        evaluatedAt,
        Math.max(isCoveredByClient ? 0 : boundNanos, sourceAgeNanos),
        stages.findSlowestStage(nowNanos),
        oldestSource != null && isSourceLimiting ? oldestSource.name() : null,
        features.toByteArray(),
        plan.getFingerprint(context.getPartitionCount()),
        read.clockCheck.createClockBaselines(coveredNanos),
        context.getLocalHistory().getId(),
        read.request.arguments().group().isEmpty() ? rows.arguments().group() : List.of(),
        context.getLoadPercent(),
        context.computeColdRankMask(rows.groups()));
  }
}

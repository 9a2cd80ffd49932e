package io.freshpipe.core.node;

import static io.freshpipe.core.node.ReadOutcome.WAIT;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.expression.RowKeys;
import io.freshpipe.core.node.ReadOutcome.Answer;
import io.freshpipe.core.node.ReadOutcome.Refusal;
import io.freshpipe.core.node.ReadOutcome.Rows;
import io.freshpipe.core.serving.index.ReadPlan;
import io.freshpipe.core.serving.index.ReadSource;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    boolean isPrepared = true;
    long evaluatedAt =
        read.position != null
            ? watermark.logAppendTime()
            : Math.max(
                context.getClusterClock().getTimeMillis(),
                stages.index().getMark().getLogAppendTime());
    for (RowStore group : listGroups(rows)) {
      isPrepared &= group.prepareRow(key, watermark.offset(), onLoaded);
      evaluatedAt = Math.max(evaluatedAt, group.getEvictionTime());
    }
    if (context.getClusterClock().isInFuture(evaluatedAt)) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "the log's time %s is ahead of cluster time, so windows would lack events; most wall clocks are or were wrong"
              .formatted(Instant.ofEpochMilli(evaluatedAt)));
    }
    if (!isCompiled(rows) || !isPrepared) {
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
    return evaluateWithinBudget(read, rows, key, evaluatedAt, nowNanos);
  }

  /** Returns the oldest of the sources that the read's features depend on, or null if none does. */
  SourceWatermarks.@Nullable OldestSource findOldestSource(
      QueuedRead read, ReadPlan plan, long proofNanos) {
    return context
        .getSourceWatermarks()
        .findOldestSource(
            plan.getView().definition().entityId(),
            streamId ->
                plan.readsStream(read.request.arguments(), streamId)
                    || isReadByOtherView(read, streamId),
            context.getCatalog(),
            stages.partition(),
            proofNanos);
  }

  private boolean isReadByOtherView(QueuedRead read, int streamId) {
    for (String name : read.request.arguments().otherViews()) {
      ReadPlan plan = context.getComposers().findReadPlan(name, Catalog.ACTIVE_VERSION);
      if (plan != null && plan.readsStream(ReadArguments.NONE, streamId)) {
        return true;
      }
    }
    return false;
  }

  private ReadOutcome evaluateWithinBudget(
      QueuedRead read, Rows rows, byte[] key, long evaluatedAt, long nowNanos) {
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
    AnswerBuilder builder = context.getAnswerBuilder();
    AnswerBuilder.Target target =
        new AnswerBuilder.Target(read.request.key(), key, evaluatedAt, maxBytes);
    if (!read.request.arguments().otherViews().isEmpty()) {
      builder.writeViews(listViews(rows), target, context.getPartitionCount());
    } else if (!builder.tryWriteView(rows, target)) {
      evaluation.chargeCost(0);
      return new Refusal(
          ErrorCode.ROW_TOO_LARGE,
          "the key's row in view %s has exceeded the limit of %d bytes; apply a coarser resolution or shorter values with --rebuild, or raise the nodes' heap size"
              .formatted(view.name(), context.getRowStores().getMemory().getMaxRowBytes()));
    }
    ByteWriter features = builder.getFeatures();
    int writtenBytes = builder.getWrittenBytes();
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
    for (RowStore group : listGroups(rows)) {
      byteCount += group.estimateRowBytes(key, rows.watermark().offset());
    }
    return byteCount;
  }

  /** Returns the rows of a read with other views, in order; or none if they need separate reads. */
  private static List<Rows> listViews(Rows rows) {
    return rows.otherViews().isEmpty()
        ? List.of()
        : Stream.concat(Stream.of(rows), rows.otherViews().stream()).toList();
  }

  /** Returns the groups of all views, each once. */
  private static RowStore[] listGroups(Rows rows) {
    if (rows.otherViews().isEmpty()) {
      return rows.groups();
    }
    Set<RowStore> groups = new LinkedHashSet<>();
    listViews(rows).forEach(view -> Collections.addAll(groups, view.groups()));
    return groups.toArray(RowStore[]::new);
  }

  private static boolean isCompiled(Rows rows) {
    boolean isCompiled = rows.plan().findComposer() != null;
    for (int i = 0; i < rows.otherViews().size(); i++) {
      isCompiled &= isCompiled(rows.otherViews().get(i));
    }
    return isCompiled;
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

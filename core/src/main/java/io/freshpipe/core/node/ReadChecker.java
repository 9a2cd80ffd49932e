package io.freshpipe.core.node;

import static io.freshpipe.core.node.ReadOutcome.WAIT;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.node.ReadOutcome.Refusal;
import io.freshpipe.core.node.ReadOutcome.Rows;
import io.freshpipe.core.serving.index.ErasedKeyRows;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.serving.index.EventArguments;
import io.freshpipe.core.serving.index.ReadPlan;
import io.freshpipe.core.serving.index.ReadSource;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.Request.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica may answer a read, and from which rows and watermark. It checks the
 * view's state, cluster time, restores, splits, the index's progress, rekeys and erasures, in that
 * order. It evaluates no row.
 */
final class ReadChecker {
  private final ShardContext context;
  private final ReadSource stages;
  private final ErasedRowSource erasedRowSource;

  ReadChecker(ShardContext context, ReadSource stages, ErasedRowSource erasedRowSource) {
    this.context = context;
    this.stages = stages;
    this.erasedRowSource = erasedRowSource;
  }

  /** Returns {@link Rows} if every check passes. */
  ReadOutcome checkRead(QueuedRead read, long nowNanos) {
    ReadOutcome outcome = checkView(read, nowNanos);
    return outcome instanceof Rows rows && !read.request.arguments().otherViews().isEmpty()
        ? checkOtherViews(read, rows, nowNanos)
        : outcome;
  }

  /** If any view differs from the first, the client reads each by itself and gets its own cause. */
  private ReadOutcome checkOtherViews(QueuedRead read, Rows first, long nowNanos) {
    ViewDefinition firstView = first.plan().getView().definition();
    if (EventArguments.needsArguments(firstView)) {
      return first;
    }
    List<Rows> otherViews = new ArrayList<>();
    for (QueuedRead other : read.getOtherReads()) {
      if (!(checkView(other, nowNanos) instanceof Rows rows)
          || !rows.watermark().equals(first.watermark())
          || rows.plan().getView().definition().entityId() != firstView.entityId()
          || EventArguments.needsArguments(rows.plan().getView().definition())) {
        return first;
      }
      otherViews.add(rows);
    }
    return new Rows(first.plan(), first.arguments(), first.groups(), first.watermark(), otherViews);
  }

  private ReadOutcome checkView(QueuedRead read, long nowNanos) {
    Read request = read.request;
    ReadPlan plan = context.getComposers().findReadPlan(request.view(), request.version());
    if (plan == null || plan.getView().state() != ViewState.READY) {
      return checkUnreadyView(read, plan, nowNanos);
    }
    if (!context.getClusterClock().isTrusted()) {
      String blockedReason = stages.getBlockedReason();
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          (blockedReason == null ? "" : blockedReason + "; ")
              + "the node has no cluster time until most machines run and their wall clocks agree within 1 s");
    }
    RowStore[] groups = plan.findGroups(stages.index());
    if (groups == null) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          Objects.requireNonNullElse(
              stages.getBlockedReason(), "the replica is still building view " + request.view()));
    }
    Refusal refusal = findReplicaRefusal(request, plan);
    if (refusal != null) {
      return refusal;
    }
    Watermark position = read.position;
    return position == null
        ? checkWatermark(read, plan, groups, nowNanos)
        : checkPosition(read, plan, groups, position, nowNanos);
  }

  /** {@code plan} is null if the catalog has no such version. */
  private ReadOutcome checkUnreadyView(QueuedRead read, @Nullable ReadPlan plan, long nowNanos) {
    Read request = read.request;
    boolean canWait = nowNanos < read.deadlineNanos;
    if (!isCatalogProven(read, nowNanos)) {
      return canWait
          ? WAIT
          : new Refusal(
              ErrorCode.UNAVAILABLE,
              "the node's catalog has no such READY version of view "
                  + request.view()
                  + ", but may be outdated");
    }
    if (plan == null) {
      return new Refusal(
          ErrorCode.UNKNOWN_VIEW,
          "there is no view "
              + request.view()
              + (request.version() == Catalog.ACTIVE_VERSION
                  ? ""
                  : " with version " + request.version()));
    }
    ViewState state = plan.getView().state();
    String description =
        "version "
            + plan.getView().definition().version()
            + " of view "
            + request.view()
            + " is "
            + state;
    if (state == ViewState.REPLAYING
        && plan.findGroups(stages.index()) != null
        && context.isReadyStatePending(nowNanos)) {
      // VIEW_NOT_READY would end the client's retries.
      return canWait
          ? WAIT
          : new Refusal(
              ErrorCode.BEHIND,
              description + ", and the metadata leader is confirming whether it is READY");
    }
    return new Refusal(ErrorCode.VIEW_NOT_READY, description);
  }

  /** Returns whether the catalog is as recent as a fresh answer to {@code read} would need. */
  private boolean isCatalogProven(QueuedRead read, long nowNanos) {
    Watermark watermark = stages.index().getMark().watermark();
    return watermark.proofNanos() > read.minProofNanos
        && watermark.computeBoundNanos(nowNanos) <= FreshnessBudget.NANOS;
  }

  /** Checks for wrong clocks, a restore and a split. */
  private @Nullable Refusal findReplicaRefusal(Read request, ReadPlan plan) {
    if (plan.hasPrematureFeature(context.getClusterClock().getUpperTimeMillis())) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "view %s lacks events until the metadata leader rebuilds it; most wall clocks are or were wrong"
              .formatted(request.view()));
    }
    String blockedReason =
        stages.hasRecordedStart()
            ? context.getLocalHistory().findReadBlockedReason()
            : "the replica's log lacks the start that the metadata has recorded";
    if (blockedReason != null) {
      return new Refusal(ErrorCode.UNAVAILABLE, blockedReason);
    }
    byte[] key = request.key();
    if (stages.getMinPartitionCount() > context.getPartitionCount()
        || !context
            .getSplit()
            .getServedKeys(stages.partition())
            .containsKey(plan.getView().definition().entityId(), key, 0, key.length)) {
      return new Refusal(
          ErrorCode.NOT_REPLICA,
          "the node or the client has yet to learn of a split of partition " + stages.partition());
    }
    return null;
  }

  private ReadOutcome checkWatermark(
      QueuedRead read, ReadPlan plan, RowStore[] groups, long nowNanos) {
    Watermark watermark = getWatermark(groups[0]);
    boolean hasOneOffset = true;
    for (int i = 1; i < groups.length; i++) {
      hasOneOffset &= getWatermark(groups[i]).offset() == watermark.offset();
    }
    // An earlier proof may lack old events that a rekey has copied since.
    boolean hasRekeyedEvents =
        plan.getRekeyedTime() == 0
            || watermark.proofNanos() > context.getRekeyedNanos(plan.getRekeyedTime());
    if (hasOneOffset && read.isSatisfiedBy(watermark) && hasRekeyedEvents) {
      return selectRows(read, plan, groups, watermark);
    }
    return nowNanos < read.deadlineNanos
        ? WAIT
        : new Refusal(ErrorCode.BEHIND, describeLag(read, plan.getView().definition(), nowNanos));
  }

  private ReadOutcome checkPosition(
      QueuedRead read, ReadPlan plan, RowStore[] groups, Watermark position, long nowNanos) {
    ViewDefinition view = plan.getView().definition();
    boolean isReached = true;
    for (RowStore rows : groups) {
      if (position.offset() < rows.getMinOffset()
          || position.logAppendTime() < plan.getRekeyedTime()
          || position.logAppendTime() < rows.getEvictionTime()) {
        return new Refusal(
            ErrorCode.POSITION_UNAVAILABLE,
            "the replica no longer has the rows of view "
                + view.name()
                + " at offset "
                + position.offset());
      }
      isReached &= getWatermark(rows).offset() >= position.offset();
    }
    if (isReached) {
      return selectRows(read, plan, groups, position);
    }
    return nowNanos < read.deadlineNanos
        ? WAIT
        : new Refusal(
            ErrorCode.BEHIND,
            "the rows of view " + view.name() + " have not reached offset " + position.offset());
  }

  private Watermark getWatermark(RowStore rows) {
    return stages.getGroupWatermark(rows.getProgram().getDefinition().id());
  }

  private String describeLag(QueuedRead read, ViewDefinition view, long nowNanos) {
    Watermark watermark = stages.index().getMark().watermark();
    if (read.isSatisfiedBy(watermark)) {
      return "features of version %d of view %s are behind the index of partition %d"
          .formatted(view.version(), view.name(), stages.partition());
    }
    long minOffset = read.request.minOffset();
    return "the %s stage of partition %d has not reached %s"
        .formatted(
            stages.findSlowestStage(nowNanos).name().toLowerCase(Locale.ROOT),
            stages.partition(),
            watermark.offset() < minOffset
                ? "the session's offset " + minOffset
                : "a quorum's confirmation of the latest writes");
  }

  /** Uses other rows for an erased key or a group of one, until its groups are rebuilt. */
  private ReadOutcome selectRows(
      QueuedRead read, ReadPlan plan, RowStore[] groups, Watermark watermark) {
    if (context.getCatalog().getErasures().progress().isImportPending()) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "the restored cluster has yet to read its erasures from the object store");
    }
    ReadArguments arguments;
    try {
      arguments =
          EventArguments.completeArguments(
              read.request, plan.getView().definition(), groups, context.getCatalog());
    } catch (EventArguments.ArgumentException e) {
      return new Refusal(e.code, String.valueOf(e.getMessage()));
    }
    byte[] key = read.request.key();
    long erasureTime = plan.findErasureTime(key, arguments.group(), groups);
    if (erasureTime == ErasedKeyRows.NOT_ERASED) {
      return new Rows(plan, arguments, groups, watermark);
    }
    ErasedKeyRows rows = read.erasedRows;
    if (rows == null || !rows.replacesRows(groups, erasureTime)) {
      rows =
          new ErasedKeyRows(
              erasedRowSource,
              groups,
              key,
              erasureTime,
              watermark,
              context.getRowStores().getMemory().getMaxRowBytes());
      read.erasedRows = rows;
    }
    return new Rows(plan, arguments, rows.getGroups(), rows.getWatermark());
  }
}

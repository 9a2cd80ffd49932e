package io.freshpipe.core.node;

import io.freshpipe.core.compute.feature.AnswerComposer;
import io.freshpipe.core.compute.feature.GroupValues;
import io.freshpipe.core.node.ReadOutcome.Rows;
import io.freshpipe.core.serving.index.ErasedValueMasker;
import io.freshpipe.core.serving.index.EvaluatedRow;
import io.freshpipe.core.serving.index.ReadPlan;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.ViewAnswers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Encodes the features of a shard's answers, one at a time, in buffers that it reuses. */
final class AnswerBuilder {
  private final GroupValues groupValues = new GroupValues(new ByteWriter());
  private final ByteWriter viewFeatures = new ByteWriter();
  private final ByteWriter allViews = new ByteWriter();
  private ByteWriter result = viewFeatures;
  private int groupBytes;

  /**
   * The row that an answer is of.
   *
   * @param maxBytes the size above which the features are left incomplete
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Target(byte[] entityKey, byte[] rowKey, long evaluatedAt, int maxBytes) {}

  /** Returns the last answer's features, which are valid until the next one. */
  ByteWriter getFeatures() {
    return result;
  }

  /** Returns the size of those features, or of their groups' if that is larger. */
  int getWrittenBytes() {
    return Math.max(result.getSize(), groupBytes);
  }

  /** Writes the features of one view whose composer is compiled. Fails if a row is oversized. */
  boolean tryWriteView(Rows rows, Target target) {
    AnswerComposer composer = Objects.requireNonNull(rows.plan().findComposer());
    composer.beginAnswer(rows.arguments());
    groupValues.clear();
    result = groupValues.getFeatures();
    boolean isReadable = tryWriteGroups(rows, target, /* isShared= */ false, result);
    groupBytes = result.getSize();
    if (isReadable && groupBytes <= target.maxBytes() && !composer.isAnswerOfOneGroup()) {
      composeView(composer, groupValues, target);
    }
    return isReadable;
  }

  /**
   * Writes the {@link ViewAnswers} of {@code views}, and evaluates each of their groups once. It
   * writes none of them if a row is oversized, or if they exceed the target's size.
   */
  void writeViews(List<Rows> views, Target target, int partitionCount) {
    Map<List<RowStore>, GroupValues> valuesByGroups = new HashMap<>();
    allViews.clearAndTrim();
    ViewAnswers.writeHeader(views.size(), allViews);
    for (Rows rows : views) {
      ReadPlan plan = rows.plan();
      if (!tryWriteSharedView(rows, target, valuesByGroups)
          || allViews.getSize() + getWrittenBytes() > target.maxBytes()) {
        writeViews(List.of(), target, partitionCount);
        return;
      }
      ViewAnswers.writeView(
          plan.getView().definition().id(), plan.getFingerprint(partitionCount), result, allViews);
    }
    result = allViews;
    groupBytes = 0;
  }

  private boolean tryWriteSharedView(
      Rows rows, Target target, Map<List<RowStore>, GroupValues> valuesByGroups) {
    // Which expired values are marked depends on the view.
    if (rows.plan().mayLackExpiredValues()) {
      return tryWriteView(rows, target);
    }
    GroupValues values = valuesByGroups.get(List.of(rows.groups()));
    if (values == null) {
      values = new GroupValues(new ByteWriter());
      if (!tryWriteGroups(rows, target, /* isShared= */ true, values.getFeatures())
          || values.getFeatures().getSize() > target.maxBytes()) {
        return false;
      }
      valuesByGroups.put(List.of(rows.groups()), values);
    }

    AnswerComposer composer = Objects.requireNonNull(rows.plan().findComposer());
    composer.beginAnswer(rows.arguments());
    groupBytes = 0;
    composeView(composer, values, target);
    return true;
  }

  private void composeView(AnswerComposer composer, GroupValues values, Target target) {
    viewFeatures.clearAndTrim();
    composer.writeAnswer(values, target.evaluatedAt(), target.maxBytes(), viewFeatures);
    result = viewFeatures;
  }

  /**
   * Writes the features of each group. Fails if a row is oversized.
   *
   * @param isShared whether the features that the view does not use are needed too
   */
  private static boolean tryWriteGroups(
      Rows rows, Target target, boolean isShared, ByteWriter groupFeatures) {
    ReadPlan plan = rows.plan();
    AnswerComposer composer = Objects.requireNonNull(plan.findComposer());
    RowStore[] groups = rows.groups();
    long offset = rows.watermark().offset();
    byte[] key = target.rowKey();
    long evaluatedAt = target.evaluatedAt();
    int maxBytes = target.maxBytes();
    for (int i = 0; i < groups.length; i++) {
      int groupStart = groupFeatures.getSize();
      IntPredicate usedFeatures = isShared ? _ -> true : composer.getUsedFeatures(i);
      if (!groups[i].writeFeatures(
          key,
          offset,
          evaluatedAt,
          index -> groupFeatures.getSize() <= maxBytes && usedFeatures.test(index),
          groupFeatures)) {
        return false;
      }

      // Beyond maxBytes, the features are cut off and cannot be parsed.
      if (groupFeatures.getSize() <= maxBytes) {
        plan.markUnkeyedFeatures(
            target.entityKey(), rows.arguments().group(), groups, i, groupFeatures, groupStart);
      }
      ErasedValueMasker masker = plan.findMasker(i);
      if (masker != null && groupFeatures.getSize() <= maxBytes) {
        masker.maskFeatures(
            new EvaluatedRow(groups[i], key, offset, evaluatedAt), groupFeatures, groupStart);
      }
      if (plan.mayLackExpiredValues() && groupFeatures.getSize() <= maxBytes) {
        plan.markExpiredValues(
            i,
            usedFeatures,
            index -> new EvaluatedRow(groups[index], key, offset, evaluatedAt),
            groupFeatures,
            groupStart);
      }
    }
    return true;
  }
}

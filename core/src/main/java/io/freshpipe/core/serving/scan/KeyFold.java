package io.freshpipe.core.serving.scan;

import io.freshpipe.core.compute.expression.RowKeys;
import io.freshpipe.core.compute.feature.AnswerComposer;
import io.freshpipe.core.compute.feature.EarlierEventCheck;
import io.freshpipe.core.compute.feature.ExpiredValueCheck;
import io.freshpipe.core.compute.feature.GroupValues;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.serving.index.ComposerCompiler;
import io.freshpipe.core.serving.index.EventArguments;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Folds one key's records one at a time, and gives the answers of some view versions between them.
 * It runs the programs and the composer that serve reads, so the answers are equal.
 */
public final class KeyFold {
  private static final int MAX_ANSWER_BYTES = 8 << 20;

  /**
   * The point of a fold at which an answer is computed.
   *
   * @param sequence the answer has the records with a lower one
   * @param evictionTime no later answer has a lower {@code evaluatedAt}
   * @param mayLackExpiredValues whether retention may have deleted a key's newest earlier value,
   *     because a later record replaces it
   */
  public record Point(
      long sequence, long evaluatedAt, long evictionTime, boolean mayLackExpiredValues) {}

  private record View(
      ViewDefinition definition,
      AnswerComposer composer,
      List<ViewProgram> programs,
      List<GroupFold> groups,
      ExpiredValueCheck expiredValues,
      EarlierEventCheck earlierEvents) {}

  private final Catalog catalog;
  private final List<View> views = new ArrayList<>();
  private final List<GroupFold> groups;
  private final ByteWriter groupFeatures = new ByteWriter();
  private final GroupValues groupValues = new GroupValues(groupFeatures);
  private final ByteWriter answer = new ByteWriter();
  private KeyRows rows = new KeyRows();
  private long maxHeapBytes = Long.MAX_VALUE;
  private long workspaceBytes;
  private long peakHeapBytes;
  // The size of the answers that the current call has computed.
  private long totalAnswerBytes;

  /** {@code programs} has each feature group of {@code entries}, by id. */
  public KeyFold(
      Catalog catalog,
      List<ViewEntry> entries,
      Map<Integer, ViewProgram> programs,
      long maxRowBytes) {
    this.catalog = catalog;
    Map<Integer, GroupFold> groupsById = new HashMap<>();
    for (ViewEntry entry : entries) {
      ViewDefinition view = entry.definition();
      List<GroupFold> viewGroups = new ArrayList<>();
      for (int groupId : entry.listGroupIds()) {
        ViewProgram program = Objects.requireNonNull(programs.get(groupId));
        viewGroups.add(
            groupsById.computeIfAbsent(groupId, _ -> new GroupFold(program, catalog, maxRowBytes)));
      }
      views.add(
          new View(
              view,
              ComposerCompiler.compile(entry, catalog),
              entry.listGroupIds().stream()
                  .map(id -> Objects.requireNonNull(programs.get(id)))
                  .toList(),
              viewGroups,
              new ExpiredValueCheck(entry, catalog),
              new EarlierEventCheck(entry, catalog)));
    }
    groups = List.copyOf(groupsById.values());
  }

  /** Switches to another key. The previous key's rows stay valid only after {@link #storeRows}. */
  public void selectRows(KeyRows newRows) {
    rows = newRows;
    workspaceBytes = 0;
    for (GroupFold group : groups) {
      group.selectRows(rows);
      workspaceBytes += group.getWorkspaceBytes();
    }
    peakHeapBytes = rows.getHeapBytes();
  }

  /** Beyond {@code byteCount} for the key's rows, a row stays decoded only while it is used. */
  void setMaxHeapBytes(long byteCount) {
    maxHeapBytes = byteCount;
  }

  /** Returns the most heap that the key's rows have taken, encoded and decoded. */
  long getPeakHeapBytes() {
    return peakHeapBytes;
  }

  private void limitHeap(GroupFold usedGroup, long previousWorkspaceBytes) {
    workspaceBytes += usedGroup.getWorkspaceBytes() - previousWorkspaceBytes;
    long heapBytes = rows.getHeapBytes() + workspaceBytes;
    peakHeapBytes = Math.max(peakHeapBytes, heapBytes);
    if (heapBytes > maxHeapBytes && usedGroup.getWorkspaceBytes() > 0) {
      workspaceBytes -= usedGroup.getWorkspaceBytes();
      usedGroup.releaseWorkspace();
    }
  }

  void storeRows() {
    groups.forEach(GroupFold::storeRow);
  }

  /** Adds the key's next record. {@code sequence} must not decrease; see {@link Point}. */
  public void addRecord(
      RecordCursor record, long offset, boolean isBackfill, long sequence, long evictionTime) {
    for (GroupFold group : groups) {
      long previousBytes = group.getWorkspaceBytes();
      group.addRecord(record, offset, isBackfill, sequence, evictionTime);
      limitHeap(group, previousBytes);
    }
  }

  /** Returns whether the last record affects the answers with {@code arguments}. */
  boolean hasUpdatedRow(byte[] key, ReadArguments arguments) {
    byte[] rowKey = RowKeys.encode(key, arguments.group());
    return groups.stream().anyMatch(group -> group.hasUpdatedRow(rowKey));
  }

  /** Returns each version's answer to a read with {@code arguments}. */
  public List<ScanRow.Answer> computeAnswers(byte[] key, ReadArguments arguments, Point point) {
    totalAnswerBytes = 0;
    return views.stream().map(view -> computeAnswer(view, key, arguments, point, false)).toList();
  }

  /** Returns each version's answer to a decision on {@code event}. */
  List<ScanRow.Answer> computeEventAnswers(byte[] key, RecordCursor event, Point point) {
    totalAnswerBytes = 0;
    List<ScanRow.Answer> answers = new ArrayList<>(views.size());
    for (View view : views) {
      try {
        ReadArguments arguments =
            EventArguments.addEventArguments(
                ReadArguments.NONE,
                event,
                point.evaluatedAt(),
                view.definition(),
                view.programs(),
                catalog);
        answers.add(computeAnswer(view, key, arguments, point, true));
      } catch (EventArguments.ArgumentException e) {
        if (e.code != ErrorCode.NULL_GROUP) {
          throw new MalformedDataException(String.valueOf(e.getMessage()), e);
        }
        String error = String.valueOf(e.getMessage());
        answers.add(
            error.isEmpty()
                ? ScanRow.Answer.NO_GROUP
                : createErrorAnswer(view.definition(), error));
      }
    }
    return answers;
  }

  /** Only the first feature has the error's text, so that the answer stays small. */
  private static ScanRow.Answer createErrorAnswer(ViewDefinition view, String error) {
    ByteWriter features = new ByteWriter();
    for (int index = 0; index < view.features().size() + view.derived().size(); index++) {
      features.writeByte(ValueTag.ERROR);
      features.writeString(index == 0 ? error : "");
    }
    return new ScanRow.Answer(features.toByteArray(), false);
  }

  private long findValueTime(GroupFold group, byte[] rowKey, Point point, int featureIndex) {
    long previousBytes = group.getWorkspaceBytes();
    long time = group.findValueTime(rowKey, point, featureIndex);
    limitHeap(group, previousBytes);
    return time;
  }

  private ScanRow.Answer computeAnswer(
      View view, byte[] key, ReadArguments arguments, Point point, boolean isTrainingRow) {
    byte[] rowKey =
        view.definition().groupBy().isEmpty() ? key : RowKeys.encode(key, arguments.group());
    view.composer().beginPastAnswer(arguments);
    groupValues.clear();
    boolean isComplete = true;
    for (int index = 0; index < view.groups().size(); index++) {
      IntPredicate isFeatureUsed =
          view.composer()
              .getUsedFeatures(index)
              .and(_ -> groupFeatures.getSize() <= WireCodec.MAX_FEATURE_BYTES);
      GroupFold group = view.groups().get(index);
      long previousBytes = group.getWorkspaceBytes();
      int groupStart = groupFeatures.getSize();
      // Every group must select its row, since a scan learns from that which rows it needs.
      isComplete &= group.tryWriteFeatures(rowKey, point, isFeatureUsed, groupFeatures);
      limitHeap(group, previousBytes);
      if (isComplete && view.expiredValues().isNeeded()) {
        view.expiredValues()
            .markFeatures(
                index,
                isFeatureUsed,
                (other, feature) -> findValueTime(view.groups().get(other), rowKey, point, feature),
                groupFeatures,
                groupStart);
      }
      if (isComplete && isTrainingRow) {
        view.earlierEvents().markFeatures(index, point.evaluatedAt(), groupFeatures);
      }
    }
    if (!isComplete || groupFeatures.getSize() > WireCodec.MAX_FEATURE_BYTES) {
      return ScanRow.Answer.OVERSIZED;
    }
    answer.truncate(0);
    view.composer().writeAnswer(groupValues, point.evaluatedAt(), MAX_ANSWER_BYTES, answer);
    if (answer.getSize() > MAX_ANSWER_BYTES) {
      return ScanRow.Answer.OVERSIZED;
    }
    totalAnswerBytes += answer.getSize();
    if (totalAnswerBytes > WireCodec.MAX_FEATURE_BYTES) {
      throw new MalformedDataException(
          "one row has over " + WireCodec.MAX_FEATURE_BYTES + " bytes; select fewer views");
    }
    return new ScanRow.Answer(answer.toByteArray(), false);
  }
}

package io.freshpipe.core.serving.index;

import io.freshpipe.core.compute.feature.AnswerComposer;
import io.freshpipe.core.compute.feature.ExpiredValueCheck;
import io.freshpipe.core.metadata.cluster.MinEventTimeCheck;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.ViewFingerprint;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What all reads of one view version have in common, until the catalog changes. */
public final class ReadPlan {
  private final ViewEntry view;
  private final Catalog catalog;
  private final AnswerComposers composers;
  private final int[] groupIds;
  private final long rekeyedTime;
  private final @Nullable ErasedValueMasker[] maskers;
  private final ErasedGroups erasedGroups;
  private final ExpiredValueCheck expiredValues;
  private @Nullable AnswerComposer composer;
  private long fingerprint;
  private int fingerprintPartitionCount = -1;
  // No feature is premature from this time on.
  private long matureTimeMillis = Long.MAX_VALUE;

  ReadPlan(ViewEntry view, Catalog catalog, AnswerComposers composers, BatchSurrogates surrogates) {
    this.view = view;
    this.catalog = catalog;
    this.composers = composers;
    rekeyedTime = catalog.computeRekeyedTime(view.definition());
    groupIds = view.listGroupIds().stream().mapToInt(Integer::intValue).toArray();
    maskers = new ErasedValueMasker[groupIds.length];
    for (int i = 0; i < groupIds.length; i++) {
      maskers[i] = ErasedValueMasker.createMasker(catalog, groupIds[i], surrogates);
    }
    erasedGroups = ErasedGroups.findParts(catalog, view);
    expiredValues = new ExpiredValueCheck(view, catalog);
  }

  /** Returns null unless the group's features can have other entities' erased keys. */
  public @Nullable ErasedValueMasker findMasker(int groupIndex) {
    return maskers[groupIndex];
  }

  /** Like {@link ErasedKeyRows#findErasureTime}, for {@code key} and the keys in {@code group}. */
  public long findErasureTime(byte[] key, List<Object> group, RowStore[] groups) {
    return Math.max(
        ErasedKeyRows.findErasureTime(catalog, view.definition().entity(), key, groups),
        erasedGroups.findErasureTime(key, group, groups));
  }

  /** See {@link ErasedGroups#markUnkeyedFeatures}. */
  public void markUnkeyedFeatures(
      byte[] key,
      List<Object> group,
      RowStore[] groups,
      int groupIndex,
      ByteWriter features,
      int start) {
    erasedGroups.markUnkeyedFeatures(key, group, groups, groupIndex, features, start);
  }

  /** Returns whether reads need {@link #markExpiredValues}. */
  public boolean mayLackExpiredValues() {
    return expiredValues.isNeeded();
  }

  /** See {@link ExpiredValueCheck#markFeatures}. */
  public void markExpiredValues(
      int groupIndex,
      IntPredicate isFeatureUsed,
      IntFunction<EvaluatedRow> getRow,
      ByteWriter features,
      int start) {
    expiredValues.markFeatures(
        groupIndex,
        isFeatureUsed,
        (group, feature) -> getRow.apply(group).findValueTime(feature),
        features,
        start);
  }

  public ViewEntry getView() {
    return view;
  }

  /** See {@link Catalog#computeRekeyedTime}. */
  public long getRekeyedTime() {
    return rekeyedTime;
  }

  /** Returns null until the version is compiled. */
  public @Nullable AnswerComposer findComposer() {
    if (composer == null) {
      composer = composers.findComposer(view.definition().id());
    }
    return composer;
  }

  /**
   * Returns whether a feature that {@code arguments} selects reads a stream, through derived
   * features too. It resets the composer's selection.
   */
  public boolean readsStream(ReadArguments arguments, int streamId) {
    AnswerComposer selection = arguments.features().isEmpty() ? null : findComposer();
    if (selection != null) {
      selection.beginAnswer(arguments);
    }
    List<ViewDefinition.Feature> features = view.definition().features();
    for (int i = 0; i < features.size(); i++) {
      if (features.get(i).streamId() == streamId
          && (selection == null || isFeatureUsed(selection, i))) {
        return true;
      }
    }
    return false;
  }

  private boolean isFeatureUsed(AnswerComposer selection, int featureIndex) {
    var location = view.locations().get(featureIndex);
    return selection
        .getUsedFeatures(selection.getGroupIds().indexOf(location.groupId()))
        .test(location.featureIndex());
  }

  /** Returns the rows of the view's groups by ascending id, or null if any is not attached. */
  public RowStore @Nullable [] findGroups(Index index) {
    RowStore[] groups = new RowStore[groupIds.length];
    for (int i = 0; i < groups.length; i++) {
      RowStore rows = index.findRows(groupIds[i]);
      if (rows == null) {
        return null;
      }
      groups[i] = rows;
    }
    return groups;
  }

  /** See {@link MinEventTimeCheck#hasPrematureFeature}. */
  public boolean hasPrematureFeature(long timeMillis) {
    if (timeMillis < matureTimeMillis
        && !MinEventTimeCheck.hasPrematureFeature(view.definition(), catalog, timeMillis)) {
      matureTimeMillis = timeMillis;
    }
    return timeMillis < matureTimeMillis;
  }

  /** Returns the {@link ViewFingerprint}. */
  public long getFingerprint(int partitionCount) {
    if (partitionCount != fingerprintPartitionCount) {
      fingerprint = ViewFingerprint.computeHash(view.definition(), catalog, partitionCount);
      fingerprintPartitionCount = partitionCount;
    }
    return fingerprint;
  }
}

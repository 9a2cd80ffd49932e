package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Marks a windowless {@code last} as incomplete if it has no value, and another one on its stream
 * has a value from an event that it ignores, since that event had expired when it was applied.
 */
public final class ExpiredValueCheck {
  /** The order time of a feature without a value. */
  public static final long NO_VALUE = Long.MAX_VALUE;

  private final List<Candidate> candidates = new ArrayList<>();

  /** The rows of one key, in the order of {@link ViewEntry#listGroupIds}. */
  public interface Rows {
    /** See {@link RowWorkspace#findValueTime}. */
    long findValueTime(int groupIndex, int featureIndex);
  }

  /** A windowless {@code last}, which may ignore the events before {@code startTime}. */
  private record Windowless(int groupIndex, int featureIndex, int streamId, long startTime) {}

  /** A feature, and those of its stream that start earlier. */
  private record Candidate(Windowless feature, List<Windowless> olderFeatures) {}

  public ExpiredValueCheck(ViewEntry view, Catalog catalog) {
    List<Integer> groupIds = view.listGroupIds();
    List<Windowless> features = new ArrayList<>();
    for (ViewEntry.FeatureLocation location : view.locations()) {
      ViewDefinition group =
          Objects.requireNonNull(catalog.findGroup(location.groupId())).definition();
      ViewDefinition.Feature feature = group.features().get(location.featureIndex());
      if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW) {
        ExpiredRecords expired =
            Objects.requireNonNullElse(feature.expiredRecords(), ExpiredRecords.NONE);
        features.add(
            new Windowless(
                groupIds.indexOf(location.groupId()),
                location.featureIndex(),
                feature.streamId(),
                Math.max(feature.minEventTime(), expired.computeEndTime())));
      }
    }
    for (Windowless feature : features) {
      List<Windowless> olderFeatures =
          features.stream()
              .filter(other -> other.streamId() == feature.streamId())
              .filter(other -> other.startTime() < feature.startTime())
              .toList();
      if (!olderFeatures.isEmpty()) {
        candidates.add(new Candidate(feature, olderFeatures));
      }
    }
  }

  /** Returns false if no answer of the version needs {@link #markFeatures}. */
  public boolean isNeeded() {
    return !candidates.isEmpty();
  }

  /**
   * Appends any {@link ValueTag#INCOMPLETE_FEATURES} of one group. It opens rows only for a null.
   *
   * @param features ends with the group's values, from {@code start} on
   */
  public void markFeatures(
      int groupIndex, IntPredicate isFeatureUsed, Rows rows, ByteWriter features, int start) {
    BitSet incompleteFeatures = new BitSet();
    for (Candidate candidate : candidates) {
      Windowless feature = candidate.feature();
      if (feature.groupIndex() == groupIndex
          && isFeatureUsed.test(feature.featureIndex())
          && isNull(features, start, feature.featureIndex())
          && candidate.olderFeatures().stream()
              .anyMatch(
                  older ->
                      rows.findValueTime(older.groupIndex(), older.featureIndex())
                          < feature.startTime())
          && rows.findValueTime(groupIndex, feature.featureIndex()) == NO_VALUE) {
        incompleteFeatures.set(feature.featureIndex());
      }
    }
    writeMarks(incompleteFeatures, features);
  }

  static void writeMarks(BitSet incompleteFeatures, ByteWriter features) {
    if (!incompleteFeatures.isEmpty()) {
      features.writeByte(ValueTag.INCOMPLETE_FEATURES);
      features.writeVarLong(incompleteFeatures.cardinality());
      incompleteFeatures.stream().forEach(features::writeVarLong);
    }
  }

  private static boolean isNull(ByteWriter features, int start, int featureIndex) {
    ByteReader input = new ByteReader(features.getArray(), start, features.getSize() - start);
    Value value = new Value();
    for (int index = 0; index < featureIndex; index++) {
      value.readTagged(input);
    }
    return input.readByte() == ValueTag.NULL;
  }
}

package io.freshpipe.core.serving.scan;

import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Finds the features of a group whose past values may need events that retention has deleted. */
final class ExpiredFeatures {
  /**
   * A feature with a window, which starts before the horizon at all times below {@code minTime}.
   */
  private record Windowed(int index, long minTime) {}

  /** A windowless {@code last}. Any event sets it if {@code fieldIndex} is negative. */
  private record Windowless(int index, int streamId, int fieldIndex, long horizon) {}

  private final List<Windowed> windowedFeatures = new ArrayList<>();
  private final List<Windowless> windowlessFeatures = new ArrayList<>();
  private final BitSet expiredIndexes = new BitSet();

  ExpiredFeatures(ViewDefinition group, Catalog catalog) {
    for (int index = 0; index < group.features().size(); index++) {
      ViewDefinition.Feature feature = group.features().get(index);
      StreamSchema stream = Objects.requireNonNull(catalog.findStream(feature.streamId()));
      long horizon = stream.computeMaxHorizon();
      if (feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW) {
        int fieldIndex = feature.keepsNulls() ? -1 : ViewScopes.findRetainedField(feature, stream);
        windowlessFeatures.add(new Windowless(index, stream.id(), fieldIndex, horizon));
      } else {
        long resolution = feature.resolutionMillis();
        long firstBucketTime = Math.ceilDiv(horizon, resolution) * resolution;
        windowedFeatures.add(new Windowed(index, firstBucketTime + feature.windowMillis() - 1));
      }
    }
  }

  /** Adds the windowless features to which {@code record} gives a value that retention keeps. */
  void markRenewedFeatures(RecordCursor record, BitSet renewedFeatures) {
    for (Windowless feature : windowlessFeatures) {
      if (record.getStreamId() == feature.streamId()
          && record.getTimeMillis() >= feature.horizon()
          && (feature.fieldIndex() < 0 || !record.isNull(feature.fieldIndex()))) {
        renewedFeatures.set(feature.index());
      }
    }
  }

  /** Appends the features as {@link ValueTag#INCOMPLETE_FEATURES}, if there are any. */
  void writeFeatures(KeyFold.Point point, BitSet renewedFeatures, ByteWriter output) {
    expiredIndexes.clear();
    for (Windowed feature : windowedFeatures) {
      if (point.evaluatedAt() < feature.minTime()) {
        expiredIndexes.set(feature.index());
      }
    }
    if (point.mayLackExpiredValues()) {
      windowlessFeatures.forEach(feature -> expiredIndexes.set(feature.index()));
      expiredIndexes.andNot(renewedFeatures);
    }
    if (!expiredIndexes.isEmpty()) {
      output.writeByte(ValueTag.INCOMPLETE_FEATURES);
      output.writeVarLong(expiredIndexes.cardinality());
      for (int index = -1; (index = expiredIndexes.nextSetBit(index + 1)) >= 0; ) {
        output.writeVarLong(index);
      }
    }
  }
}

package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Marks a training row's feature if it reads a lookup's field, and its window precedes that. */
public final class EarlierEventCheck {
  private record Candidate(int groupIndex, int featureIndex, Window window, long addedTime) {}

  private final List<Candidate> candidates = new ArrayList<>();

  public EarlierEventCheck(ViewEntry view, Catalog catalog) {
    for (int index = 0; index < view.locations().size(); index++) {
      ViewDefinition.Feature feature = view.definition().features().get(index);
      ViewEntry.FeatureLocation location = view.locations().get(index);
      long addedTime =
          findAddedTime(feature, Objects.requireNonNull(catalog.findStream(feature.streamId())));
      if (addedTime > 0 && !Window.of(feature).isUnbounded()) {
        candidates.add(
            new Candidate(
                view.listGroupIds().indexOf(location.groupId()),
                location.featureIndex(),
                Window.of(feature),
                addedTime));
      }
    }
  }

  /** Appends the marks of one group, whose values end {@code features}. */
  public void markFeatures(int groupIndex, long evaluatedAt, ByteWriter features) {
    if (candidates.isEmpty()) {
      return;
    }
    BitSet marked = new BitSet();
    for (Candidate candidate : candidates) {
      if (candidate.groupIndex() == groupIndex
          && candidate.window().computeMinEventTime(evaluatedAt) < candidate.addedTime()) {
        marked.set(candidate.featureIndex());
      }
    }
    ExpiredValueCheck.writeMarks(marked, features);
  }

  /** Returns when the stream gained the last lookup that the feature reads, or 0. */
  private static long findAddedTime(ViewDefinition.Feature feature, StreamSchema stream) {
    return Stream.of(feature.value(), feature.where())
        .filter(sql -> sql != null && !stream.getLookups().isEmpty())
        .flatMap(
            sql ->
                ExpressionCompiler.analyze(sql, ViewScopes.createStreamScope(stream))
                    .inputIndexes()
                    .stream())
        .filter(stream::isLookedUp)
        .mapToLong(index -> stream.fields().get(index).addedTime())
        .max()
        .orElse(0);
  }
}

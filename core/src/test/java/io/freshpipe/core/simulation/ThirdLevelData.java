package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.controller.UnmigratedMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;

/** Restarts a cluster on the metadata that it would have stored at feature level 3. */
final class ThirdLevelData {
  private ThirdLevelData() {}

  static void restartCluster(DirectedCluster test) {
    restartCluster(test, UnaryOperator.identity());
  }

  /** {@code catalogChange} removes further properties that level 3 lacks. */
  static void restartCluster(DirectedCluster test, UnaryOperator<Catalog> catalogChange) {
    test.timeline.runFor(2 * Timeline.SECOND);
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      try {
        UnmigratedMetadata.rewriteMetadata(
            machine.openFiles(),
            FeatureLevels.THIRD,
            catalog -> catalogChange.apply(toThirdLevel(catalog)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.waitUntil(
        () ->
            test.cluster.getMachines().stream()
                .allMatch(machine -> machine.getProcess().getNode().findUnreadyReason() == null));
  }

  private static Catalog toThirdLevel(Catalog catalog) {
    return catalog
        .withEvaluationRules(null)
        .withStreams(catalog.streams().stream().map(ThirdLevelData::toThirdLevel).toList());
  }

  private static StreamSchema toThirdLevel(StreamSchema stream) {
    return stream
        .withMinAcceptedTime(0)
        .withKeys(
            stream.keys().stream()
                .map(
                    key ->
                        new KeyBinding(
                            key.entityId(),
                            key.entity(),
                            key.fieldIndex(),
                            key.addedTime(),
                            key.rekeyedTime(),
                            key.progress()))
                .toList());
  }
}

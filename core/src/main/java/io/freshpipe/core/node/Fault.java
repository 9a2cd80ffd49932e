package io.freshpipe.core.node;

import io.freshpipe.protocol.message.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A drill that affects one node for a limited time. */
public sealed interface Fault {
  /**
   * Slows each commit of a stage.
   *
   * @param partition null for all partitions
   */
  record SlowStage(Stage stage, @Nullable Integer partition, long delayMillis, long durationMillis)
      implements Fault {}

  /** Drops all traffic to and from the peers. */
  record DropTraffic(List<Integer> peerIds, long durationMillis) implements Fault {}
}

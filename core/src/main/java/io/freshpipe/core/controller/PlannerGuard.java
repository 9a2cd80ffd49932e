package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.MetadataInvariants;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines an exception of a planner, or of its delta, to that planner. Each later leader would run
 * it on the same metadata, and no node can skip a committed delta, so halting would stop the
 * cluster.
 */
final class PlannerGuard {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerGuard.class);

  // By planner name. Each stays until that planner's next success.
  private final Map<String, String> failures = new TreeMap<>();

  /** Returns {@code delta}, or throws if a node could not apply it, or it breaks an invariant. */
  static MetadataDelta verifyDelta(MetadataDelta delta, ClusterMetadata base) {
    MetadataInvariants.checkDelta(
        MetadataCodec.decodeDelta(MetadataCodec.encodeDelta(delta)), base);
    return delta;
  }

  /** Returns the delta of {@code planner}, or null if it has none or fails. */
  @Nullable MetadataDelta runPlanner(
      String name, ClusterMetadata base, Supplier<@Nullable MetadataDelta> planner) {
    try {
      MetadataDelta delta = planner.get();
      if (delta != null) {
        verifyDelta(delta, base);
      }
      failures.remove(name);
      return delta;
    } catch (RuntimeException | StackOverflowError e) {
      recordFailure(name, e);
      return null;
    }
  }

  void recordFailure(String name, Throwable cause) {
    String failure = "the metadata leader cannot plan %s: %s".formatted(name, cause);
    if (failures.put(name, failure) == null) {
      LOG.error("Planning {} failed", name, cause);
    }
  }

  void removeFailure(String name) {
    failures.remove(name);
  }

  @Nullable String findFailure() {
    return failures.isEmpty() ? null : String.join("; ", failures.values());
  }
}

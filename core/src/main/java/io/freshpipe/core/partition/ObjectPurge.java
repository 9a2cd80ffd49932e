package io.freshpipe.core.partition;

import io.freshpipe.core.objects.CollectionTask;
import io.freshpipe.core.objects.ObjectKey;
import java.util.HashSet;
import java.util.Set;

/**
 * Follows a leader's collections until the objects that a batch of erasures has replaced are
 * deleted.
 */
final class ObjectPurge {
  private long trackedId;
  private long trackedTerm;
  private final Set<ObjectKey> remainingKeys = new HashSet<>();

  /**
   * Takes a collection whose manifest had applied {@code erasureId}, and had all records from
   * before its batch.
   */
  void recordCollection(long erasureId, long term, CollectionTask.Result result) {
    Set<ObjectKey> keys = new HashSet<>(result.unusedKeys());
    keys.addAll(result.neededTails());
    if (erasureId != trackedId || term != trackedTerm) {
      trackedId = erasureId;
      trackedTerm = term;
      remainingKeys.addAll(keys);
    }
    remainingKeys.retainAll(keys);
  }

  boolean isFinished(long erasureId) {
    return trackedId >= erasureId && remainingKeys.isEmpty();
  }
}

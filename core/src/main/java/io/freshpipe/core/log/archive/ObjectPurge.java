package io.freshpipe.core.log.archive;

import io.freshpipe.core.storage.objects.CollectionTask;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.VersionSweep;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows a leader's collections until the objects that a batch of erasures has replaced are
 * deleted.
 */
final class ObjectPurge {
  /** Exceeds the time until the next seal, which a needed tail waits for. */
  private static final long OVERDUE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private long startNanos;
  private long trackedId;
  private long trackedTerm;
  private final Set<String> remainingKeys = new HashSet<>();
  private long neededTailCount;
  private @Nullable String versionFailure;

  /**
   * Takes a collection whose manifest had applied {@code erasureId}, and had all records from
   * before its batch.
   */
  void recordCollection(long erasureId, long term, CollectionTask.Result result, long nowNanos) {
    VersionSweep.Result versions = result.versions();
    versionFailure = versions.failure();
    if (!versions.isListed()) {
      return;
    }
    Set<String> keys = new HashSet<>(versions.remainingKeys());
    result.unusedKeys().forEach(key -> keys.add(key.format()));
    result.neededTails().forEach(key -> keys.add(key.format()));
    if (erasureId != trackedId || term != trackedTerm) {
      startNanos = nowNanos;
      trackedId = erasureId;
      trackedTerm = term;
      remainingKeys.addAll(keys);
    }
    remainingKeys.retainAll(keys);
    neededTailCount =
        result.neededTails().stream()
            .map(ObjectKey::format)
            .filter(remainingKeys::contains)
            .count();
    if (remainingKeys.isEmpty()) {
      versionFailure = null;
    }
  }

  /** Returns why the store has refused to list or delete a noncurrent version, or null. */
  @Nullable String getVersionFailure() {
    return versionFailure;
  }

  /** Returns how many remaining objects are tails with records that no manifest has yet. */
  long getNeededTailCount() {
    return neededTailCount;
  }

  int countOverdueKeys(long nowNanos) {
    return nowNanos - startNanos < OVERDUE_NANOS ? 0 : remainingKeys.size();
  }

  boolean isFinished(long erasureId) {
    return trackedId >= erasureId && remainingKeys.isEmpty();
  }
}

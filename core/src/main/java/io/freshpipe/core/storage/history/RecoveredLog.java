package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.util.function.BooleanSupplier;

/**
 * The committed log that a replica has recovered. Files beyond its end may stem from records that
 * the group has lost, whose offsets it will assign again, so a history removes them before it is
 * loaded.
 *
 * @param lastOffset the offset of the last record that is known to be committed
 * @param baseDeletion a repeatable task that deletes the row bases beyond {@code lastOffset}
 * @param mayDeleteSegments false until the replica has rejoined its group, since an operator may
 *     still restore its WAL
 */
public record RecoveredLog(
    long lastOffset, SlicedTask<?> baseDeletion, BooleanSupplier mayDeleteSegments) {
  /** Keeps every file. */
  static final RecoveredLog UNBOUNDED = new RecoveredLog(Long.MAX_VALUE, () -> true, () -> false);
}

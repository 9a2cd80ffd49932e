package io.freshpipe.core.history;

import org.jspecify.annotations.Nullable;

/**
 * The stored record that makes a new one a duplicate.
 *
 * @param isConflict whether their fields differ
 * @param maxSourceTime an upper bound of its source time, or 0 if it was stored without one
 */
public record StoredCopy(boolean isConflict, long maxSourceTime) {
  /** Returns a copy with equal fields if there is one, and otherwise any. */
  public static @Nullable StoredCopy selectClosest(
      @Nullable StoredCopy left, @Nullable StoredCopy right) {
    return right == null || (left != null && !left.isConflict) ? left : right;
  }
}

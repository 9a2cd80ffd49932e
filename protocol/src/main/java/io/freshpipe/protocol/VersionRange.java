package io.freshpipe.protocol;

import java.util.OptionalInt;

/** The versions from {@code min} to {@code max}, inclusive, that a process supports. */
public record VersionRange(int min, int max) {
  public boolean contains(int version) {
    return min <= version && version <= max;
  }

  /** Returns the highest version in both this range and {@code other}, if there is one. */
  public OptionalInt findHighestCommon(VersionRange other) {
    int version = Math.min(max, other.max);
    return contains(version) && other.contains(version)
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + " to " + max;
  }
}

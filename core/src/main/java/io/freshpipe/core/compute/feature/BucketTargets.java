package io.freshpipe.core.compute.feature;

/** Scratch space: a list of updates, each with the base of its bucket in one {@link BucketPage}. */
final class BucketTargets {
  static final int CAPACITY = 128;

  final int[] updateIndexes = new int[CAPACITY];
  final int[] bases = new int[CAPACITY];
  int size;

  // The targets in which one input is present, and the input's count in the bucket before each.
  final int[] presentIndexes = new int[CAPACITY];
  final int[] presentBases = new int[CAPACITY];
  final long[] previousCounts = new long[CAPACITY];
  int presentCount;

  // The weight of each present target in a DecayedSum, as a factor and a power of two.
  final double[] factors = new double[CAPACITY];
  final long[] exponents = new long[CAPACITY];
}

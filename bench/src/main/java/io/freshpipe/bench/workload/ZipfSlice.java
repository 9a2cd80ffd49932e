package io.freshpipe.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The part of a Zipf distribution that one generator owns: ranks {@code first}, {@code first +
 * step}, and so on. The head is a table and the tail is the midpoint integral, so memory does not
 * depend on the key count.
 */
final class ZipfSlice {
  private static final int MAX_HEAD_SIZE = 1024;

  private final int size;
  private final int first;
  private final int step;
  private final double exponent;
  private final double[] headWeights;
  private final double tailStart;
  private final double totalWeight;

  /** Ranks start at 1. {@code exponent} is at least 0 and below 1. */
  ZipfSlice(int size, int first, int step, double exponent) {
    this.size = size;
    this.first = first;
    this.step = step;
    this.exponent = exponent;
    headWeights = new double[Math.min(size, MAX_HEAD_SIZE)];
    double weight = 0;
    for (int index = 0; index < headWeights.length; index++) {
      weight += Math.pow(first + (double) index * step, -exponent);
      headWeights[index] = weight;
    }
    tailStart = integrate(headWeights.length - 0.5);
    totalWeight = weight + integrate(size - 0.5) - tailStart;
  }

  double getTotalWeight() {
    return totalWeight;
  }

  /** Returns an index from 0, the most frequent, to {@code size - 1}. */
  int sampleIndex(RandomGenerator random) {
    if (exponent == 0) {
      return random.nextInt(size);
    }
    double point = random.nextDouble(totalWeight);
    double tailWeight = point - headWeights[headWeights.length - 1];
    if (tailWeight < 0) {
      int position = Arrays.binarySearch(headWeights, point);
      return position < 0 ? -position - 1 : position;
    }
    double rank = Math.pow((tailStart + tailWeight) * (1 - exponent) * step, 1 / (1 - exponent));
    return Math.clamp(Math.round((rank - first) / step), 0, size - 1);
  }

  private double integrate(double index) {
    return Math.pow(first + index * step, 1 - exponent) / ((1 - exponent) * step);
  }
}

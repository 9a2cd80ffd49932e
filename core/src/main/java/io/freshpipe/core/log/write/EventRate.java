package io.freshpipe.core.log.write;

/**
 * Estimates the events a second from the samples of up to 10 complete seconds. It omits the seconds
 * before a significant change, so a high rate shows one within two seconds.
 */
final class EventRate {
  private static final int MAX_SECOND_COUNT = 10;
  private static final int MAX_STANDARD_DEVIATIONS = 4;

  // By the second modulo its length. One element is the current second's.
  private final int[] sampleCounts = new int[MAX_SECOND_COUNT + 1];
  private long second;

  void addSample(long nowMillis) {
    advanceWindow(nowMillis);
    sampleCounts[Math.floorMod(second, sampleCounts.length)]++;
  }

  double computeSamplesPerSecond(long nowMillis) {
    advanceWindow(nowMillis);
    int secondCount = MAX_SECOND_COUNT;
    while (hasChangeWithin(secondCount)) {
      secondCount--;
    }
    return (double) countSamples(secondCount) / secondCount;
  }

  /** Compares the last seconds with the earlier ones, as two parts of one Poisson process. */
  private boolean hasChangeWithin(int secondCount) {
    long totalCount = countSamples(secondCount);
    for (int recentCount = 1; recentCount < secondCount; recentCount++) {
      double share = (double) recentCount / secondCount;
      if (Math.abs(countSamples(recentCount) - share * totalCount)
          > MAX_STANDARD_DEVIATIONS * Math.sqrt(totalCount * share * (1 - share))) {
        return true;
      }
    }
    return false;
  }

  private long countSamples(int secondCount) {
    long count = 0;
    for (int age = 1; age <= secondCount; age++) {
      count += sampleCounts[Math.floorMod(second - age, sampleCounts.length)];
    }
    return count;
  }

  private void advanceWindow(long nowMillis) {
    long newSecond = nowMillis / 1000;
    for (second = Math.max(second, newSecond - sampleCounts.length); second < newSecond; ) {
      sampleCounts[Math.floorMod(++second, sampleCounts.length)] = 0;
    }
  }
}

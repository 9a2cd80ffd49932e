package io.freshpipe.bench.workload;

/**
 * The size of a run, and one generator's part in it.
 *
 * @param keyTag a part of every key, which separates runs on the same cluster; may be empty
 * @param sampleKeyCount about how many keys of each entity have their feature values checked
 * @param hasSeededRows if true, the sample is instead the keys that {@link SeededKeys} omits
 */
public record Scale(
    int nodeCount,
    double loadFactor,
    int generatorIndex,
    int generatorCount,
    String keyTag,
    int sampleKeyCount,
    long seed,
    boolean hasSeededRows) {
  public Scale(
      int nodeCount,
      double loadFactor,
      int generatorIndex,
      int generatorCount,
      String keyTag,
      int sampleKeyCount,
      long seed) {
    this(
        nodeCount, loadFactor, generatorIndex, generatorCount, keyTag, sampleKeyCount, seed, false);
  }
}

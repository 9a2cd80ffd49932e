package io.freshpipe.bench.workload;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The keys of one entity that one generator owns. Lower indexes are more frequent. */
public final class KeySpace {
  /** The index of the hot key in the generators that read it but do not own it, or check it. */
  public static final int FOREIGN_HOT_KEY = -1;

  /** The most frequent keys are always in the value sample. */
  private static final int HOT_SAMPLE_SIZE = 32;

  private final int id;
  private final String entity;
  private final Scale scale;
  private final int size;
  private final int sampleStride;
  private final int reservedCount;
  private final double affinity;
  private final double trafficShare;
  private final String prefix;
  private final ZipfSlice distribution;

  /** With {@code hasHotKey}, index 0 is outside the Zipf distribution. */
  KeySpace(int id, String entity, WorkloadFile.Entity spec, Scale scale, boolean hasHotKey) {
    this.id = id;
    this.entity = entity;
    this.scale = scale;
    size = Math.toIntExact((long) spec.keysPerNode() * scale.nodeCount() / scale.generatorCount());
    if (size < 2 || spec.zipfExponent() < 0 || spec.zipfExponent() >= 1) {
      throw new IllegalArgumentException(
          "entity %s needs at least 2 keys for each generator and a zipf_exponent in [0, 1), but has %d and %s"
              .formatted(entity, size, spec.zipfExponent()));
    }
    sampleStride = Math.ceilDiv(size, scale.sampleKeyCount());
    reservedCount = hasHotKey ? 1 : 0;
    affinity = spec.affinity();
    prefix = entity.charAt(0) + "-" + (scale.keyTag().isEmpty() ? "" : scale.keyTag() + "-");
    distribution = createSlice(spec, scale.generatorIndex());
    double totalWeight =
        IntStream.range(0, scale.generatorCount())
            .mapToDouble(index -> createSlice(spec, index).getTotalWeight())
            .sum();
    trafficShare = distribution.getTotalWeight() / totalWeight;
  }

  private ZipfSlice createSlice(WorkloadFile.Entity spec, int generatorIndex) {
    return new ZipfSlice(
        size - reservedCount, generatorIndex + 1, scale.generatorCount(), spec.zipfExponent());
  }

  public int getId() {
    return id;
  }

  public String getEntity() {
    return entity;
  }

  public int getSize() {
    return size;
  }

  public String formatKey(int index) {
    return prefix
        + (index == FOREIGN_HOT_KEY
            ? 0
            : (long) index * scale.generatorCount() + scale.generatorIndex());
  }

  /** Returns whether the checker compares this key's feature values with the oracle. */
  public boolean isSampled(int index) {
    return index < HOT_SAMPLE_SIZE || index % sampleStride == 0;
  }

  /** Maps any number to a sampled key other than the hot key. */
  public int selectSampledKey(long number) {
    int index = Math.floorMod(number, Math.ceilDiv(size, sampleStride)) * sampleStride;
    return Math.max(index, reservedCount);
  }

  /** Returns this generator's share of the entity's Zipf distribution. */
  double getTrafficShare() {
    return trafficShare;
  }

  int sampleKey(RandomGenerator random) {
    return reservedCount + distribution.sampleIndex(random);
  }

  /** Samples a key for an event whose primary key is {@code primaryIndex}. */
  int sampleRelatedKey(RandomGenerator random, int primaryIndex) {
    return random.nextDouble() < affinity
        ? reservedCount + primaryIndex % (size - reservedCount)
        : sampleKey(random);
  }
}

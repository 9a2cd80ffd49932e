package io.freshpipe.bench.workload;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The keys of one entity that one generator owns. Lower indexes are more frequent. */
public final class KeySpace {
  /** The index of the hot key in the generators that read it but do not own it, or check it. */
  public static final int FOREIGN_HOT_KEY = -1;

  /** The most frequent keys are always in the value sample. */
  static final int HOT_SAMPLE_SIZE = 32;

  private final int id;
  private final String entity;
  private final Scale scale;
  private final int size;
  private final int hotSampleSize;
  private final int sampleStride;
  private final int firstStrideIndex;
  private final int reservedCount;
  private final WorkloadFile.Entity spec;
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
    if (scale.hasSeededRows()) {
      hotSampleSize =
          Math.ceilDiv(HOT_SAMPLE_SIZE - scale.generatorIndex(), scale.generatorCount());
      sampleStride = SeededKeys.SAMPLE_STRIDE;
      firstStrideIndex =
          IntStream.range(0, Math.min(size, sampleStride))
              .filter(index -> toKeyNumber(index) % SeededKeys.SAMPLE_STRIDE == 0)
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "generator "
                              + scale.generatorIndex()
                              + " owns no key of entity "
                              + entity
                              + " whose number is a multiple of "
                              + SeededKeys.SAMPLE_STRIDE
                              + "; use another generator count"));
    } else {
      hotSampleSize = HOT_SAMPLE_SIZE;
      sampleStride = Math.ceilDiv(size, scale.sampleKeyCount());
      firstStrideIndex = 0;
    }
    reservedCount = hasHotKey ? 1 : 0;
    this.spec = spec;
    prefix = entity.charAt(0) + "-" + (scale.keyTag().isEmpty() ? "" : scale.keyTag() + "-");
    distribution = createSlice(scale.generatorIndex());
    double totalWeight =
        IntStream.range(0, scale.generatorCount())
            .mapToDouble(index -> createSlice(index).getTotalWeight())
            .sum();
    trafficShare = distribution.getTotalWeight() / totalWeight;
  }

  private ZipfSlice createSlice(int generatorIndex) {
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
    return formatKeyNumber(index == FOREIGN_HOT_KEY ? 0 : toKeyNumber(index));
  }

  /** Formats a key by its position among the keys of all generators. */
  public String formatKeyNumber(long keyNumber) {
    return spec.formatKey(prefix, keyNumber);
  }

  int getClusterKeyCount() {
    return Math.multiplyExact(spec.keysPerNode(), scale.nodeCount());
  }

  private long toKeyNumber(int index) {
    return (long) index * scale.generatorCount() + scale.generatorIndex();
  }

  public int findEntityId(Catalog catalog) {
    return catalog.streams().stream()
        .flatMap(stream -> stream.keys().stream())
        .filter(key -> key.entity().equals(entity))
        .findFirst()
        .orElseThrow()
        .entityId();
  }

  /** Returns whether the checker compares this key's feature values with the oracle. */
  public boolean isSampled(int index) {
    return index < hotSampleSize || index % sampleStride == firstStrideIndex;
  }

  /** Numbers the sampled keys densely, in the order of their indexes. */
  public int toSampleIndex(int index) {
    return index < hotSampleSize ? index : hotSampleSize + index / sampleStride;
  }

  /** Maps any number to a sampled key other than the hot key. */
  public int selectSampledKey(long number) {
    int index =
        firstStrideIndex
            + Math.floorMod(number, Math.ceilDiv(size - firstStrideIndex, sampleStride))
                * sampleStride;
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
    return random.nextDouble() < spec.affinity()
        ? reservedCount + primaryIndex % (size - reservedCount)
        : sampleKey(random);
  }
}

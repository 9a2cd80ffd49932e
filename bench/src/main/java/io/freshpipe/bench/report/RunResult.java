package io.freshpipe.bench.report;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * One generator's result, in a form that merges exactly with the other generators'.
 *
 * @param facts values that one generator states for the whole run
 * @param counts values that add up across generators
 * @param maxima values whose maximum across generators counts
 */
public record RunResult(
    String runId,
    int generatorIndex,
    int generatorCount,
    Map<String, Object> facts,
    Map<String, Long> counts,
    Map<String, Double> maxima,
    Map<String, Histogram> histograms) {
  private static final int FORMAT_VERSION = 1;
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES).build();

  /** The file format, with each histogram in HdrHistogram's compressed encoding. */
  record Stored(
      int formatVersion,
      String runId,
      int generatorIndex,
      int generatorCount,
      Map<String, Object> facts,
      Map<String, Long> counts,
      Map<String, Double> maxima,
      Map<String, String> histograms) {}

  public static RunResult createEmpty(String runId, int generatorIndex, int generatorCount) {
    return new RunResult(
        runId,
        generatorIndex,
        generatorCount,
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new TreeMap<>());
  }

  public long getViolationCount() {
    return counts.getOrDefault("violation_count", 0L);
  }

  public void writeFile(Path file) throws IOException {
    Map<String, String> encoded = new TreeMap<>();
    histograms.forEach(
        (name, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoCompressedByteBuffer(buffer);
          encoded.put(
              name, Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
        });
    Stored stored =
        new Stored(
            FORMAT_VERSION, runId, generatorIndex, generatorCount, facts, counts, maxima, encoded);
    Files.writeString(file, JSON.writeValueAsString(stored));
  }

  public static RunResult readFile(Path file) throws IOException {
    try {
      Stored stored = JSON.readValue(Files.readString(file), Stored.class);
      if (stored.formatVersion != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + stored.formatVersion + ", expected " + FORMAT_VERSION);
      }
      Map<String, Histogram> histograms = new TreeMap<>();
      for (Map.Entry<String, String> entry : stored.histograms.entrySet()) {
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(entry.getValue()));
        histograms.put(entry.getKey(), PackedHistogram.decodeFromCompressedByteBuffer(buffer, 0));
      }
      return new RunResult(
          stored.runId,
          stored.generatorIndex,
          stored.generatorCount,
          stored.facts,
          stored.counts,
          stored.maxima,
          histograms);
    } catch (JacksonException | DataFormatException e) {
      throw new IOException(file + " is not a result file: " + e.getMessage(), e);
    }
  }

  /** Merges the results of one run. Every generator's result must be present exactly once. */
  public static RunResult mergeResults(List<RunResult> results) {
    List<RunResult> sorted =
        results.stream().sorted(Comparator.comparingInt(RunResult::generatorIndex)).toList();
    RunResult first = sorted.getFirst();
    List<String> actual = sorted.stream().map(r -> r.runId + "/" + r.generatorIndex).toList();
    List<String> expected =
        IntStream.range(0, first.generatorCount).mapToObj(i -> first.runId + "/" + i).toList();
    if (!actual.equals(expected)) {
      throw new IllegalArgumentException(
          "expected the results of run/generator " + expected + ", but got " + actual);
    }
    RunResult merged = createEmpty(first.runId, 0, 1);
    for (RunResult result : sorted) {
      result.facts.forEach(merged.facts::putIfAbsent);
      result.counts.forEach((name, count) -> merged.counts.merge(name, count, Long::sum));
      result.maxima.forEach((name, value) -> merged.maxima.merge(name, value, Math::max));
      result.histograms.forEach(
          (name, histogram) ->
              addCounts(
                  histogram,
                  merged.histograms.computeIfAbsent(
                      name, _ -> Measurements.createSparseHistogram())));
    }
    return merged;
  }

  /** {@link Histogram#add} would visit every empty bucket below the infinite value. */
  private static void addCounts(Histogram source, Histogram target) {
    long infiniteCount = source.getCountAtValue(Measurements.INFINITE);
    if (infiniteCount > 0) {
      target.recordValueWithCount(Measurements.INFINITE, infiniteCount);
    }
    long remainingCount = source.getTotalCount() - infiniteCount;
    for (long value = 0; remainingCount > 0; value = source.nextNonEquivalentValue(value)) {
      long count = source.getCountAtValue(value);
      if (count > 0) {
        target.recordValueWithCount(value, count);
        remainingCount -= count;
      }
    }
  }
}

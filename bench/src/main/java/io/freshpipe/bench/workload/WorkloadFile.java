package io.freshpipe.bench.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The contents of a workload file, as written. docs/development/bench.md describes each property.
 */
public record WorkloadFile(
    Load load,
    Map<String, Entity> entities,
    Map<String, Traffic> traffic,
    @Nullable HotKey hotKey,
    @Nullable Bursts bursts,
    @Nullable Sources sources,
    @Nullable Map<String, TableRows> tableRows,
    Pipeline pipeline) {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_EMPTY))
          .build();

  public WorkloadFile {
    Objects.requireNonNull(load, "load is required");
    Objects.requireNonNull(entities, "entities is required");
    Objects.requireNonNull(traffic, "traffic is required");
    Objects.requireNonNull(pipeline, "pipeline is required");
    if (sources != null && load.lateShare() != 0) {
      throw new IllegalArgumentException(
          "late_share must be 0 with sources, since the bound does not cover late events");
    }
  }

  public Map<String, TableRows> getTableRows() {
    return Objects.requireNonNullElse(tableRows, Map.of());
  }

  /** Parses YAML text, or throws {@link IllegalArgumentException} with the cause. */
  public static WorkloadFile parse(String text) {
    try {
      return YAML.readValue(text, WorkloadFile.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid workload: " + e.getOriginalMessage(), e);
    }
  }

  /** Loads a file of bench/workloads, such as {@code kestrel.yaml}, from the class path. */
  public static WorkloadFile loadBundled(String name) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(WorkloadFile.class.getResourceAsStream(name), name)) {
      return parse(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  public static String formatYaml(Object value) {
    return YAML.writeValueAsString(value);
  }

  /**
   * Returns the same workload with UUID keys, of which {@code dailyChurnShare} are replaced each
   * day.
   */
  public WorkloadFile withUuidKeys(double dailyChurnShare) {
    return mapEntities(
        entity ->
            new Entity(
                entity.keysPerNode, entity.zipfExponent, entity.affinity, true, dailyChurnShare));
  }

  /** Returns the same workload over fewer keys. */
  public WorkloadFile divideKeys(int divisor) {
    return mapEntities(
        entity ->
            new Entity(
                entity.keysPerNode / divisor,
                entity.zipfExponent,
                entity.affinity,
                entity.uuidKeys,
                entity.dailyChurnShare));
  }

  private WorkloadFile mapEntities(UnaryOperator<Entity> mapper) {
    Map<String, Entity> mapped = new LinkedHashMap<>(entities);
    mapped.replaceAll((_, entity) -> mapper.apply(entity));
    return new WorkloadFile(load, mapped, traffic, hotKey, bursts, sources, tableRows, pipeline);
  }

  /**
   * Rates and sizes for one node.
   *
   * @param expiryWindow if set, replaces the 30 days of history, and events expire during the run
   */
  public record Load(
      double eventsPerSecondPerNode,
      double decisionsPerSecondPerNode,
      double probesPerSecondPerNode,
      int partitionsPerNode,
      long historyEventsPerNode,
      double lateShare,
      double resentShare,
      @Nullable String expiryWindow) {
    private static final Duration DEFAULT_HISTORY_LENGTH = Duration.ofDays(30);

    /** Returns the span of event time that history covers, and the window of the read-back. */
    public Duration computeHistoryLength() {
      return expiryWindow == null ? DEFAULT_HISTORY_LENGTH : Durations.parse(expiryWindow);
    }
  }

  /**
   * A key distribution.
   *
   * @param dailyChurnShare the share of the keys that a seeded history replaces each day
   */
  public record Entity(
      int keysPerNode,
      double zipfExponent,
      double affinity,
      boolean uuidKeys,
      double dailyChurnShare) {
    String formatKey(String prefix, long keyNumber) {
      if (!uuidKeys) {
        return prefix + keyNumber;
      }
      SplittableRandom random =
          new SplittableRandom((long) prefix.hashCode() << Integer.SIZE | keyNumber);
      return new UUID(random.nextLong(), random.nextLong()).toString();
    }
  }

  /** A stream's share of the events, and the distribution of each field that is not a key. */
  public record Traffic(double share, Map<String, Value> values) {}

  /** A field's distribution: a constant, weighted choices or a range. */
  public record Value(
      @Nullable String constant,
      @Nullable Map<String, Double> weights,
      double min,
      double max,
      boolean logUniform,
      double nullShare) {}

  /** One key with a fixed share of the first stream. */
  public record HotKey(String entity, double share, double maxPerSecond) {}

  /** Short runs of the first stream's events on few keys. */
  public record Bursts(
      double share,
      long durationMillis,
      int eventCount,
      int primaryKeyCount,
      Map<String, Value> values) {}

  /**
   * Makes each producer a declared source of every stream.
   *
   * @param delayMillis how long after its {@code event_time} a producer sends an event
   * @param overstatementMillis how far each watermark is ahead of the truth, to test the checker
   */
  public record Sources(long delayMillis, long overstatementMillis) {}

  /** The part of a pipeline file's stream that adds and retires sources. */
  public record SourceChange(List<String> sources, List<String> retiredSources) {}

  /** A pipeline file. */
  public record Pipeline(
      @Nullable Map<String, TableSpec> tables,
      Map<String, StreamSpec> streams,
      Map<String, ViewSpec> views) {
    public Pipeline(Map<String, StreamSpec> streams, Map<String, ViewSpec> views) {
      this(null, streams, views);
    }

    public String toYaml() {
      return formatYaml(this);
    }
  }

  /** A stream of a pipeline file. */
  public record StreamSpec(
      String retention,
      Map<String, String> fields,
      Map<String, String> keys,
      @Nullable String eventIdField,
      @Nullable Map<String, LookupSpec> lookups,
      @Nullable ReferenceSpec reference,
      @Nullable String windowTimeField) {
    public Map<String, LookupSpec> getLookups() {
      return Objects.requireNonNullElse(lookups, Map.of());
    }
  }

  /** A table of a pipeline file. */
  public record TableSpec(String key, Map<String, String> fields) {}

  /** A table's rows: one for each key of {@code entity}. */
  public record TableRows(String entity, double updatesPerSecond, Map<String, Value> values) {}

  /** A lookup of a table, whose {@code key} is a field. */
  public record LookupSpec(String table, String key, String field) {}

  /** A reference to the first stream's event ids. */
  public record ReferenceSpec(String stream, String key, Map<String, String> fields) {}

  /** A view of a pipeline file. The benchmark assigns {@code version}. */
  public record ViewSpec(
      @Nullable Integer version,
      String entity,
      Map<String, FeatureSpec> features,
      @Nullable Map<String, String> derived,
      @Nullable List<String> groupBy,
      @Nullable Map<String, String> request) {
    public ViewSpec withVersion(int newVersion) {
      return new ViewSpec(newVersion, entity, features, derived, groupBy, request);
    }

    public boolean hasGroups() {
      return groupBy != null && !groupBy.isEmpty();
    }
  }

  /** A feature of a pipeline file. */
  public record FeatureSpec(
      String stream,
      String function,
      @Nullable String value,
      @Nullable String where,
      @Nullable String window,
      @Nullable String resolution,
      @Nullable Integer n,
      @Nullable Double quantile,
      @Nullable String halfLife) {}
}

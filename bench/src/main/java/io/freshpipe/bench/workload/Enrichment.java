package io.freshpipe.bench.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The values that the cluster must fill in from lookups and references. A row's looked-up fields
 * follow from its key, so the expected value does not depend on a race with the row's updates.
 */
public final class Enrichment {
  /** The field of every table that each update of a row raises. */
  public static final String REVISION_FIELD = "revision";

  private record Lookup(int fieldIndex, int keyIndex, String tableField, ValueSampler sampler) {}

  private final WorkloadFile file;
  private final Map<String, Map<String, ValueSampler>> samplersByTable = new HashMap<>();
  private final List<List<Lookup>> lookupsByStream = new ArrayList<>();

  Enrichment(WorkloadFile file, List<StreamModel> streams) {
    this.file = file;
    file.getTableRows()
        .forEach(
            (name, rows) -> {
              Map<String, String> types = getTable(name).fields();
              Workload.getRequired(types, REVISION_FIELD, "field");
              Map<String, ValueSampler> samplers = new HashMap<>();
              rows.values()
                  .forEach(
                      (field, spec) ->
                          samplers.put(
                              field,
                              new ValueSampler(
                                  field, Workload.getRequired(types, field, "field"), spec)));
              samplersByTable.put(name, samplers);
            });
    for (StreamModel stream : streams) {
      List<Lookup> lookups = new ArrayList<>();
      stream
          .spec()
          .getLookups()
          .forEach(
              (field, spec) -> {
                Workload.getRequired(stream.spec().fields(), spec.key(), "lookup key");
                Map<String, ValueSampler> samplers =
                    Workload.getRequired(samplersByTable, spec.table(), "table");
                lookups.add(
                    new Lookup(
                        stream.fieldNames().indexOf(field),
                        stream.fieldNames().indexOf(spec.key()),
                        spec.field(),
                        Workload.getRequired(samplers, spec.field(), "table field")));
              });
      lookupsByStream.add(lookups);
    }
  }

  public Map<String, @Nullable Object> createRow(String table, String key, long revision) {
    Map<String, @Nullable Object> row = new HashMap<>();
    Workload.getRequired(samplersByTable, table, "table")
        .forEach((field, sampler) -> row.put(field, sampleValue(sampler, field, key)));
    row.put(getTable(table).key(), key);
    row.put(REVISION_FIELD, revision);
    return row;
  }

  /** Returns {@code event} with what its stream's reference copies from {@code referenced}. */
  public GeneratedEvent referTo(GeneratedEvent event, GeneratedEvent referenced) {
    StreamModel stream = event.stream();
    WorkloadFile.ReferenceSpec reference = Objects.requireNonNull(stream.spec().reference());
    @Nullable Object[] values = event.values().clone();
    values[stream.fieldNames().indexOf(reference.key())] = referenced.eventId();
    reference
        .fields()
        .forEach(
            (field, source) ->
                values[stream.fieldNames().indexOf(field)] =
                    source.equals("event_time")
                        ? (Object) referenced.eventTime()
                        : referenced.values()[referenced.stream().fieldNames().indexOf(source)]);
    int[] keyIndexes =
        stream.keySpaces().stream()
            .mapToInt(
                space -> referenced.keyIndexes()[referenced.stream().keySpaces().indexOf(space)])
            .toArray();
    fillLookups(stream, values);
    return new GeneratedEvent(
        stream, event.eventId(), event.eventTime(), false, keyIndexes, values);
  }

  void fillLookups(StreamModel stream, @Nullable Object[] values) {
    for (Lookup lookup : lookupsByStream.get(stream.id())) {
      values[lookup.fieldIndex()] =
          sampleValue(
              lookup.sampler(), lookup.tableField(), String.valueOf(values[lookup.keyIndex()]));
    }
  }

  private WorkloadFile.TableSpec getTable(String name) {
    return Workload.getRequired(
        Objects.requireNonNullElse(file.pipeline().tables(), Map.of()), name, "pipeline table");
  }

  private static @Nullable Object sampleValue(ValueSampler sampler, String field, String key) {
    return sampler.sampleValue(
        new SplittableRandom((long) field.hashCode() << Integer.SIZE ^ key.hashCode()));
  }
}

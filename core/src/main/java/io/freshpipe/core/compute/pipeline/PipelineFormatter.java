package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamReference;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** Writes definitions as a pipeline file. */
public final class PipelineFormatter {
  private PipelineFormatter() {}

  /** Returns all streams, and each view's active version, or its newest if none is active. */
  public static String formatCatalog(Catalog catalog) {
    Map<String, ViewEntry> viewsByName = new LinkedHashMap<>();
    for (ViewEntry view : catalog.views()) {
      viewsByName.merge(
          view.definition().name(), view, (earlier, later) -> earlier.active() ? earlier : later);
    }
    return formatFile(
        catalog,
        catalog.streams(),
        viewsByName.values().stream().map(ViewEntry::definition).toList());
  }

  /** Returns one version with its streams. */
  public static String formatVersion(Catalog catalog, ViewDefinition view) {
    List<StreamSchema> streams =
        catalog.streams().stream()
            .filter(
                stream ->
                    view.features().stream().anyMatch(feature -> feature.streamId() == stream.id()))
            .toList();
    return formatFile(catalog, streams, List.of(view));
  }

  private static String formatFile(
      Catalog catalog, List<StreamSchema> streams, List<ViewDefinition> views) {
    Map<String, Object> file = new LinkedHashMap<>();
    Map<Boolean, List<StreamSchema>> streamsByIsTable =
        streams.stream().collect(Collectors.partitioningBy(StreamSchema::isTable));
    putUnless(
        file,
        "tables",
        mapByName(
            streamsByIsTable.getOrDefault(true, List.of()),
            StreamSchema::name,
            PipelineFormatter::describeTable),
        Map.of());
    file.put(
        "streams",
        mapByName(
            streamsByIsTable.getOrDefault(false, List.of()),
            StreamSchema::name,
            stream -> describeStream(stream, catalog)));
    putUnless(
        file,
        "views",
        mapByName(
            views.stream().filter(view -> !TableSchema.isTableView(view)).toList(),
            ViewDefinition::name,
            view -> describeView(catalog, view)),
        Map.of());
    return new Dump(DumpSettings.builder().setSchema(new CoreSchema()).setSplitLines(false).build())
        .dumpToString(file);
  }

  private static Object describeStream(StreamSchema stream, Catalog catalog) {
    StreamTopic topic = stream.getTopic();
    List<String> sources = new ArrayList<>(stream.sources());
    sources.remove(topic.getSourceName());
    sources.removeIf(PostBackupChanges::isSourceName);
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put("retention", PipelineCompiler.formatDuration(stream.retentionMillis()));
    keys.put("fields", describeFields(stream.fields()));
    keys.put(
        "keys",
        mapByName(
            stream.keys(),
            StreamSchema.KeyBinding::entity,
            key -> stream.fields().get(key.fieldIndex()).name()));
    putUnless(
        keys,
        "lookups",
        mapByName(
            stream.listActiveLookups(),
            lookup -> stream.fields().get(lookup.fieldIndex()).name(),
            PipelineFormatter::describeLookup),
        Map.of());
    StreamReference reference = stream.reference();
    if (reference != null) {
      keys.put("reference", describeReference(stream, reference, catalog));
    }
    putUnless(
        keys, "window_time_field", Objects.requireNonNullElse(stream.windowTimeField(), ""), "");
    putUnless(keys, "event_id_field", stream.eventIdField(), "event_id");
    putUnless(keys, "event_time_field", stream.eventTimeField(), "event_time");
    putUnless(keys, "sources", sources, List.of());
    putUnless(keys, "on_invalid", stream.rejectsInvalidBatch() ? "reject_batch" : "", "");
    putUnless(keys, "on_unknown_field", stream.rejectsUnknownFields() ? "reject" : "", "");
    putUnless(keys, "topic", describeTopic(topic), Map.of());
    return keys;
  }

  private static Object describeReference(
      StreamSchema stream, StreamReference reference, Catalog catalog) {
    StreamSchema target = catalog.requireStream(reference.stream());
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put("stream", target.name());
    keys.put("entity", Objects.requireNonNull(target.findKey(reference.entityId())).entity());
    keys.put("key", stream.fields().get(reference.keyFieldIndex()).name());
    keys.put(
        "fields",
        mapByName(
            reference.copies(),
            copy -> stream.fields().get(copy.fieldIndex()).name(),
            copy ->
                copy.sourceIndex() == StreamReference.Copy.EVENT_TIME
                    ? ViewScopes.EVENT_TIME
                    : target.fields().get(copy.sourceIndex()).name()));
    return keys;
  }

  private static Object describeLookup(Lookup lookup) {
    Lookup.Source hop = lookup.firstHop();
    String sql = lookup.key().sql();
    Map<String, Object> keys =
        describeSource(lookup.source(), hop == null ? sql : describeSource(hop, sql));
    FeatureFunction function = lookup.function();
    if (function != null) {
      keys.put("function", formatConstant(function));
    }
    return keys;
  }

  private static Map<String, Object> describeSource(Lookup.Source source, Object key) {
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put(source.isTable() ? "table" : "view", source.name());
    keys.put("key", key);
    keys.put(source.isTable() ? "field" : "feature", source.feature());
    return keys;
  }

  private static Object describeTable(StreamSchema stream) {
    TableSchema table = Objects.requireNonNull(stream.table());
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put("key", TableSchema.getKeyField(stream).name());
    keys.put("fields", describeFields(TableSchema.listRowFields(stream)));
    putUnless(keys, "entity", Objects.requireNonNullElse(TableSchema.findEntity(stream), ""), "");
    if (table.hasVersionField()) {
      keys.put("version_field", stream.fields().get(table.versionFieldIndex()).name());
    }
    putUnless(keys, "topic", describeTopic(stream.getTopic()), Map.of());
    return keys;
  }

  private static Object describeTopic(StreamTopic topic) {
    Map<String, Object> topicKeys = new LinkedHashMap<>();
    putUnless(topicKeys, "cluster", topic.cluster(), "");
    putUnless(topicKeys, "name", topic.name(), "");
    putUnless(
        topicKeys, "format", formatConstant(topic.format()), topicKeys.isEmpty() ? "json" : "");
    putUnless(topicKeys, "start", formatConstant(topic.start()), "earliest");
    return topicKeys;
  }

  private static Object describeView(Catalog catalog, ViewDefinition view) {
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put("version", view.version());
    keys.put("entity", view.entity());
    putUnless(
        keys,
        "group_by",
        view.groupBy().stream().map(ViewDefinition.GroupPart::expression).toList(),
        List.of());
    putUnless(keys, "request", describeFields(view.request()), Map.of());
    keys.put(
        "features",
        mapByName(
            view.features(),
            ViewDefinition.Feature::name,
            feature -> describeFeature(catalog, feature)));
    putUnless(
        keys,
        "derived",
        mapByName(view.derived(), ViewDefinition.Derived::name, ViewDefinition.Derived::expression),
        Map.of());
    return keys;
  }

  private static Object describeFeature(Catalog catalog, ViewDefinition.Feature feature) {
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put("stream", Objects.requireNonNull(catalog.findStream(feature.streamId())).name());
    keys.put("function", formatConstant(feature.function()));
    putUnless(keys, "value", Objects.requireNonNullElse(feature.value(), ""), "");
    putUnless(keys, "where", Objects.requireNonNullElse(feature.where(), ""), "");
    if (feature.windowMillis() != ViewDefinition.UNBOUNDED_WINDOW) {
      keys.put("window", PipelineCompiler.formatDuration(feature.windowMillis()));
      keys.put("resolution", PipelineCompiler.formatDuration(feature.resolutionMillis()));
    }
    putUnless(keys, "n", feature.limit(), 0);
    putUnless(keys, "nulls", feature.keepsNulls() ? "keep" : "", "");
    if (feature.function() == FeatureFunction.QUANTILE) {
      keys.put("quantile", feature.quantile());
    } else if (feature.function() == FeatureFunction.DECAYED_SUM) {
      keys.put("half_life", PipelineCompiler.formatDuration(feature.halfLifeMillis()));
    }
    return keys;
  }

  private static Map<String, Object> describeFields(List<StreamSchema.Field> fields) {
    return mapByName(fields, StreamSchema.Field::name, field -> formatConstant(field.type()));
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static <T> Map<String, Object> mapByName(
      List<T> elements, Function<T, String> getName, Function<T, Object> getValue) {
    Map<String, Object> values = new LinkedHashMap<>();
    elements.forEach(element -> values.put(getName.apply(element), getValue.apply(element)));
    return values;
  }

  private static void putUnless(
      Map<String, Object> keys, String key, Object value, Object defaultValue) {
    if (!value.equals(defaultValue)) {
      keys.put(key, value);
    }
  }
}

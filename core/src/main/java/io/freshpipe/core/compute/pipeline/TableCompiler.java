package io.freshpipe.core.compute.pipeline;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;
import static io.freshpipe.core.compute.expression.Suggestions.suggestName;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds one table of a pipeline file to a catalog, as a stream and a view of its name. */
final class TableCompiler {
  private static final int MAX_FIELDS =
      TableSchema.MAX_FIELD_COUNT - TableSchema.INTERNAL_FIELDS.size();

  private final Catalog catalog;
  private final ApplyOptions options;
  private final String name;
  private final YamlValue.Section section;
  private final @Nullable StreamSchema existing;
  private final List<Field> fields;
  private final List<String> changes = new ArrayList<>();

  TableCompiler(Catalog catalog, YamlValue table, ApplyOptions options) {
    this.catalog = catalog;
    this.options = options;
    name = table.getName();
    section = table.readSection("key", "fields", "entity", "version_field", "topic");
    existing = catalog.findStream(name);
    fields = new ArrayList<>(existing == null ? TableSchema.INTERNAL_FIELDS : existing.fields());
  }

  /** Returns the catalog with the table, or throws {@link PipelineException}. */
  ApplyResult compile() {
    requireUsableName();
    section.readEntries("fields", MAX_FIELDS).forEach(this::addField);
    StreamSchema stream = mergeTopic(existing == null ? createStream() : extendStream(existing));
    List<StreamSchema> streams = new ArrayList<>(catalog.streams());
    if (existing == null) {
      streams.add(stream);
    } else {
      streams.set(streams.indexOf(existing), stream);
    }
    Catalog result = updateView(catalog.withStreams(streams), stream);
    int viewId = result.requireView(name, Catalog.ACTIVE_VERSION).definition().id();
    return new ApplyResult(result, List.of(viewId), List.copyOf(changes));
  }

  private void requireUsableName() {

    boolean isTaken =
        existing == null
            ? catalog.findView(name, Catalog.ACTIVE_VERSION) != null
            : !existing.isTable();
    if (isTaken) {
      throw section
          .value()
          .createError(
              "a %s has this name; give the table another"
                  .formatted(existing == null ? "view" : "stream"));
    }
  }

  private void addField(YamlValue value) {
    if (value.getFieldName().startsWith(TableSchema.INTERNAL_PREFIX)) {
      throw value.createError(
          "the name of a table's field cannot start with " + TableSchema.INTERNAL_PREFIX);
    }
    StreamCompiler.mergeField(value, existing == null ? 0 : options.timeMillis(), fields);
  }

  private StreamSchema createStream() {
    YamlValue keyValue = section.getValue("key");
    int keyIndex = resolveField(keyValue);
    FieldType keyType = fields.get(keyIndex).type();
    if (keyType != FieldType.STRING && keyType != FieldType.LONG) {
      throw keyValue.createError(
          "key field " + quoteText(keyValue.readText()) + " must be a string or a long");
    }
    YamlValue entityValue = section.findValue("entity");
    String entity = entityValue == null ? TableSchema.ENTITY_PREFIX + name : entityValue.readName();
    int entityId = StreamCompiler.resolveEntityId(entity, catalog, List.of());
    changes.add("added table " + name);
    return new StreamSchema(
            catalog.nextStreamId(),
            name,
            TableSchema.RETENTION_MILLIS,
            List.copyOf(fields),
            List.of(new KeyBinding(entityId, entity, keyIndex)),
            TableSchema.ID_PROPERTY,
            TableSchema.TIME_PROPERTY,
            List.of())
        .withTable(new TableSchema(resolveVersionField(keyIndex)));
  }

  private int resolveVersionField(int keyIndex) {
    YamlValue value = section.findValue("version_field");
    if (value == null) {
      return TableSchema.NO_VERSION_FIELD;
    }
    int index = resolveField(value);
    if (fields.get(index).type() != FieldType.LONG || index == keyIndex) {
      throw value.createError(
          "version field " + quoteText(value.readText()) + " must be a long, and not the key");
    }
    return index;
  }

  private int resolveField(YamlValue value) {
    String fieldName = value.readText();
    List<String> names =
        fields.stream().skip(TableSchema.INTERNAL_FIELDS.size()).map(Field::name).toList();
    if (!names.contains(fieldName)) {
      throw value.createError(
          "unknown field " + quoteText(fieldName) + suggestName(fieldName, names));
    }
    return TableSchema.INTERNAL_FIELDS.size() + names.indexOf(fieldName);
  }

  private StreamSchema extendStream(StreamSchema stream) {
    TableSchema table = Objects.requireNonNull(stream.table());
    requireUnchanged("key", TableSchema.getKeyField(stream).name());
    requireUnchanged("entity", TableSchema.findEntity(stream));
    requireUnchanged(
        "version_field",
        table.hasVersionField() ? fields.get(table.versionFieldIndex()).name() : null);
    fields.stream()
        .skip(stream.fields().size())
        .forEach(field -> changes.add("added field " + field.name() + " to table " + name));
    return stream.withFieldsAndKeys(List.copyOf(fields), stream.keys());
  }

  private void requireUnchanged(String setting, @Nullable String current) {
    YamlValue value = section.findValue(setting);
    if (value != null && !value.readText().equals(current)) {
      throw value.createError(
          "the %s of an existing table cannot change from %s; define a new table"
              .formatted(setting, current == null ? "none" : quoteText(current)));
    }
  }

  private StreamSchema mergeTopic(StreamSchema stream) {
    YamlValue value = section.findValue("topic");
    if (value == null) {
      return stream;
    }
    StreamTopic previous = stream.getTopic();
    List<String> sources = new ArrayList<>(stream.sources());
    StreamTopic topic = TopicCompiler.mergeTopic(value, previous, sources);
    if (!topic.hasReader() && !value.isScalar()) {
      throw value.createError("'name' is required");
    }
    if (topic.hasReader() && Objects.requireNonNull(stream.table()).hasVersionField()) {
      throw value.createError(
          "a table with a version_field cannot read a topic, since a tombstone has no version; without it, a key's highest offset wins");
    }
    if (topic.equals(previous)) {
      return stream;
    }
    StreamSchema merged = stream.withTopic(topic).withSources(sources);
    changes.add(TopicCompiler.describeTopic(merged));
    return merged;
  }

  /**
   * Clients decode an answer by its view, so added fields need a new one. It replaces its
   * predecessor at once, and shares that one's group.
   */
  private Catalog updateView(Catalog withStream, StreamSchema stream) {
    ViewEntry previous = catalog.findView(name, Catalog.ACTIVE_VERSION);
    List<Feature> features = new ArrayList<>();
    TableSchema.listRowFields(stream)
        .forEach(field -> features.add(createFeature(field.name(), field, stream)));
    Field deleted = fields.get(TableSchema.DELETED_INDEX);
    features.add(createFeature(TableSchema.EXISTS_FEATURE, deleted, stream));
    if (previous != null
        && previous.state() != ViewState.FAILED
        && previous.definition().features().equals(features)) {
      return withStream;
    }
    KeyBinding key = stream.keys().getFirst();
    ViewDefinition view =
        new ViewDefinition(
            catalog.nextViewId(),
            name,
            previous == null ? 1 : previous.definition().version() + 1,
            key.entityId(),
            key.entity(),
            List.copyOf(features),
            List.of());
    List<FeatureGroup> groups = new ArrayList<>(catalog.groups());
    FeatureLocation location = new FeatureLocation(view.id(), 0);
    ViewState state = ViewState.REPLAYING;
    if (previous != null && previous.state() == ViewState.READY) {
      location = previous.locations().getFirst();
      state = ViewState.READY;
    } else {
      Feature row = createFeature("$row", deleted, stream);
      groups.add(new FeatureGroup(view.withFeatures(List.of(row), List.of()), state, true, 0));
    }
    List<ViewEntry> views = new ArrayList<>(catalog.views());
    views.remove(previous);
    views.add(
        new ViewEntry(view, state, true, 0, null, Collections.nCopies(features.size(), location)));
    return withStream.withViews(views, groups, view.id() + 1);
  }

  private static Feature createFeature(String featureName, Field field, StreamSchema stream) {
    return new Feature(
        featureName,
        stream.id(),
        FeatureFunction.LAST,
        '"' + field.name().replace("\"", "\"\"") + '"',
        null,
        ViewDefinition.UNBOUNDED_WINDOW,
        1,
        0);
  }
}

package io.freshpipe.core.compute.pipeline;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;
import static io.freshpipe.core.compute.expression.Suggestions.suggestName;

import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.catalog.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges one stream of a pipeline file with the catalog's stream of that name, if there is one. */
final class StreamCompiler {
  private static final int MAX_FIELDS = TableSchema.MAX_FIELD_COUNT;
  private static final int MAX_KEYS = 16;
  private static final int MAX_SOURCES = 256;

  private final Catalog catalog;
  private final Diagnostics diagnostics;
  private final ApplyOptions options;
  private final String name;
  private final YamlValue.Section section;
  private final @Nullable StreamSchema existing;
  private final long addedTime;
  private final List<Field> fields = new ArrayList<>();
  private final List<KeyBinding> keys = new ArrayList<>();
  private final Set<String> sources = new LinkedHashSet<>();

  private enum UnknownFieldPolicy {
    IGNORE,
    REJECT
  }

  private enum InvalidRecordPolicy {
    STORE,
    REJECT_BATCH
  }

  StreamCompiler(Catalog catalog, YamlValue stream, ApplyOptions options, Diagnostics diagnostics) {
    this.options = options;
    this.catalog = catalog;
    this.diagnostics = diagnostics;
    name = stream.getName();
    section =
        stream.readSection(
            "retention",
            "fields",
            "keys",
            "lookups",
            "reference",
            "window_time_field",
            "event_id_field",
            "event_time_field",
            "sources",
            "topic",
            "retired_sources",
            "on_invalid",
            "on_unknown_field");
    existing = catalog.findStream(name);
    addedTime = existing == null ? 0 : options.timeMillis();
    if (existing != null) {
      fields.addAll(existing.fields());
      keys.addAll(existing.keys());
      sources.addAll(existing.sources());
    }
  }

  /** Returns the merged stream, which is incomplete if an error was recorded. */
  StreamSchema compile() {
    boolean hasValidFields = true;
    for (YamlValue field : section.readEntries("fields", MAX_FIELDS)) {
      hasValidFields &= diagnostics.runStep(() -> mergeField(field, addedTime, fields));
    }
    if (hasValidFields) {
      diagnostics.runStep(this::addKeys);
    }
    diagnostics.runStep(this::mergeSources);
    String eventIdField =
        readSetting(
            "event_id_field", YamlValue::readFieldName, StreamSchema::eventIdField, "event_id");
    String eventTimeField =
        readSetting(
            "event_time_field",
            YamlValue::readFieldName,
            StreamSchema::eventTimeField,
            ViewScopes.EVENT_TIME);
    if (eventIdField.equals(eventTimeField)) {
      throw section
          .value()
          .createError("event_id_field and event_time_field are both " + quoteText(eventIdField));
    }
    long retentionMillis =
        existing == null
            ? section.getValue("retention").readDurationMillis()
            : existing.retentionMillis();
    StreamTopic topic = mergeTopic();
    StreamSchema stream =
        new StreamSchema(
            existing == null ? catalog.nextStreamId() : existing.id(),
            name,
            retentionMillis,
            List.copyOf(fields),
            List.copyOf(keys),
            eventIdField,
            eventTimeField,
            List.copyOf(sources),
            readRejectsInvalidBatch(),
            existing == null ? 0 : existing.retentionHorizon(),
            existing == null ? 0 : existing.firstHorizon(),
            topic.equals(StreamTopic.NONE) ? null : topic,
            existing == null ? LegacyOrder.NONE : existing.legacyOrder(),
            readRejectsUnknownFields(),
            existing == null ? null : existing.retentionGrowth(),
            existing == null ? 0 : existing.minAcceptedTime(),
            existing == null ? null : existing.retentionSuspension(),
            existing != null && existing.hasLoweredHorizon(),
            null,
            existing == null ? null : existing.lookups(),
            existing == null ? null : existing.reference(),
            existing == null ? null : existing.windowTimeField());
    if (hasValidFields) {
      stream =
          new LookupCompiler(stream, existing == null ? 0 : existing.fields().size())
              .compile(section);
      stream = new ReferenceCompiler(catalog, stream).compile(section);
    }
    YamlValue retention = section.findValue("retention");
    return retention == null
        ? stream
        : RetentionChange.applyRetention(stream, retention, catalog, options);
  }

  /** Returns the stream's topic, and makes it one of the sources. */
  private StreamTopic mergeTopic() {
    StreamTopic previous = existing == null ? StreamTopic.NONE : existing.getTopic();
    return TopicCompiler.mergeTopic(section.findValue("topic"), previous, sources);
  }

  private boolean readRejectsUnknownFields() {
    YamlValue policy = section.findValue("on_unknown_field");
    return policy == null
        ? existing != null && existing.rejectsUnknownFields()
        : policy.readEnum("on_unknown_field", UnknownFieldPolicy.values())
            == UnknownFieldPolicy.REJECT;
  }

  private boolean readRejectsInvalidBatch() {
    YamlValue policy = section.findValue("on_invalid");
    return policy == null
        ? existing != null && existing.rejectsInvalidBatch()
        : policy.readEnum("on_invalid", InvalidRecordPolicy.values())
            == InvalidRecordPolicy.REJECT_BATCH;
  }

  /** Reads a setting that cannot change. */
  private <T> T readSetting(
      String key, Function<YamlValue, T> reader, Function<StreamSchema, T> getter, T defaultValue) {
    YamlValue value = section.findValue(key);
    if (existing == null) {
      return value == null ? defaultValue : reader.apply(value);
    }
    T current = getter.apply(existing);
    if (value != null && !reader.apply(value).equals(current)) {
      throw value.createError(
          "the "
              + key
              + " of an existing stream cannot change from "
              + current
              + "; define a new stream");
    }
    return current;
  }

  /** Adds the field of {@code value} to {@code fields}, unless they have it. */
  static void mergeField(YamlValue value, long addedTime, List<Field> fields) {
    Field field =
        new Field(value.getFieldName(), value.readEnum("type", FieldType.values()), addedTime);
    if (field.name().equalsIgnoreCase(ViewScopes.EVENT_TIME)) {
      throw value.createError("event_time is predefined; remove it from 'fields'");
    }
    for (Field other : fields) {
      if (other.name().equals(field.name()) && other.type() == field.type()) {
        return;
      } else if (other.name().equals(field.name())) {
        throw value.createError(
            "the type of an existing field cannot change from "
                + other.type().name().toLowerCase(Locale.ROOT)
                + "; add a field with another name");
      } else if (other.name().equalsIgnoreCase(field.name())) {
        throw value.createError(
            "the name differs from "
                + quoteText(other.name())
                + " only by case, which SQL ignores");
      }
    }
    fields.add(field);
    value.requireSize(fields.size(), MAX_FIELDS);
  }

  private void addKeys() {
    List<YamlValue> entries = section.readEntries("keys", MAX_KEYS);
    if (existing == null && entries.isEmpty()) {
      throw section
          .value()
          .createError("'keys' requires at least one entry, such as {card: card_id}");
    }
    entries.forEach(key -> diagnostics.runStep(() -> addKey(key)));
  }

  private void addKey(YamlValue value) {
    String entity = value.getName();
    String fieldName = value.readText();
    List<String> fieldNames = fields.stream().map(Field::name).toList();
    int fieldIndex = fieldNames.indexOf(fieldName);
    if (fieldIndex < 0) {
      throw value.createError(
          "unknown field " + quoteText(fieldName) + suggestName(fieldName, fieldNames));
    }
    FieldType type = fields.get(fieldIndex).type();
    if (type != FieldType.STRING && type != FieldType.LONG) {
      throw value.createError("key field " + quoteText(fieldName) + " must be a string or a long");
    }
    int entityId = resolveEntityId(entity, catalog, keys);
    KeyBinding previous = existing == null ? null : existing.findKey(entityId);
    if (previous == null) {
      requireNoErasedEvents(value, entity, fieldIndex);
      long nextErasureId = existing == null ? 0 : catalog.getErasures().lastId() + 1;
      keys.add(
          new KeyBinding(
              entityId, entity, fieldIndex, addedTime, 0, null, false, nextErasureId, false));
      value.requireSize(keys.size(), MAX_KEYS);
    } else if (previous.fieldIndex() != fieldIndex) {
      throw value.createError(
          "the field of an existing key cannot change from "
              + quoteText(fieldNames.get(previous.fieldIndex()))
              + ", since history is stored by key; add a key with another entity name");
    }
  }

  /** An erasure deletes the records of every entity that shares the erased entity's field. */
  private void requireNoErasedEvents(YamlValue value, String entity, int fieldIndex) {
    if (existing == null || options.force()) {
      return;
    }
    List<String> sharingEntities =
        existing.keys().stream()
            .filter(key -> key.fieldIndex() == fieldIndex)
            .map(KeyBinding::entity)
            .toList();
    if (!sharingEntities.isEmpty()
        && catalog.getErasures().entries().stream()
            .anyMatch(erasure -> erasure.entity().equals(entity))) {
      throw value.createError(
          "entity %s has erased keys, and field %s is already the key of %s, so this deletes the stream's earlier events of %3$s with an equal key; apply with --force"
              .formatted(
                  entity,
                  quoteText(fields.get(fieldIndex).name()),
                  String.join(" and ", sharingEntities)));
    }
  }

  /** {@code keys} are those that {@code catalog} does not have yet. */
  static int resolveEntityId(String entity, Catalog catalog, List<KeyBinding> keys) {
    int maxEntityId = 0;
    for (KeyBinding key :
        Stream.concat(
                catalog.streams().stream().flatMap(stream -> stream.keys().stream()), keys.stream())
            .toList()) {
      if (key.entity().equals(entity)) {
        return key.entityId();
      }
      maxEntityId = Math.max(maxEntityId, key.entityId());
    }
    return maxEntityId + 1;
  }

  private void mergeSources() {
    Set<String> listed = new LinkedHashSet<>();
    for (YamlValue source : readSourceList("sources")) {
      sources.add(readUniqueSource(source, listed));
    }
    for (YamlValue source : readSourceList("retired_sources")) {
      sources.remove(readUniqueSource(source, listed));
    }
    YamlValue list = section.findValue("sources");
    if (list != null) {
      list.requireSize(sources.size(), MAX_SOURCES);
    }
  }

  private List<YamlValue> readSourceList(String property) {
    YamlValue list = section.findValue(property);
    return list == null ? List.of() : list.readList(MAX_SOURCES);
  }

  private static String readUniqueSource(YamlValue source, Set<String> listed) {
    String sourceName = source.readName();
    if (!listed.add(sourceName)) {
      throw source.createError("duplicate source " + quoteText(sourceName));
    }
    return sourceName;
  }
}

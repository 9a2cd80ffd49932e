package io.freshpipe.core.compute.pipeline;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;

import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.ExpressionException;
import io.freshpipe.core.compute.expression.KeyTranslator;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.KeyExpression;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.Lookup.Source;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Merges the {@code lookups} of a pipeline file into a stream. {@link LookupCheck} checks what they
 * read, since that may follow in the file.
 */
public final class LookupCompiler {
  private static final int MAX_LOOKUPS = 64;

  private final StreamSchema stream;
  private final int previousFieldCount;
  private final List<Field> fields;
  private final List<Lookup> lookups;

  private enum Combination {
    MIN,
    MAX,
    SUM,
    AVG
  }

  /** The first {@code previousFieldCount} fields of {@code stream} existed before the file. */
  LookupCompiler(StreamSchema stream, int previousFieldCount) {
    this.stream = stream;
    this.previousFieldCount = previousFieldCount;
    fields = new ArrayList<>(stream.fields());
    lookups = new ArrayList<>(stream.getLookups());
  }

  /**
   * Returns, by stream, the tables and views that a file's lookups read, or throws {@link
   * PipelineException}.
   */
  public static Map<String, List<String>> readSourceNames(String yaml) {
    Map<String, List<String>> names = new TreeMap<>();
    YamlValue.Section file =
        YamlReader.readDocument(yaml, new Diagnostics())
            .readSection(PipelineCompiler.SECTION_NAMES);
    for (YamlValue stream : file.readEntries("streams", Integer.MAX_VALUE)) {
      names.put(
          stream.getName(),
          stream.readEntries(Integer.MAX_VALUE).stream()
              .filter(setting -> setting.getName().equals("lookups"))
              .flatMap(setting -> setting.readEntries(MAX_LOOKUPS).stream())
              .flatMap(
                  lookup ->
                      Stream.concat(
                          listSettings(lookup, "table", "view"),
                          listSettings(lookup, "key")
                              .flatMap(hop -> listSettings(hop, "table", "view"))))
              .map(YamlValue::readName)
              .distinct()
              .toList());
    }
    return names;
  }

  private static Stream<YamlValue> listSettings(YamlValue value, String... names) {
    return value.isScalar()
        ? Stream.empty()
        : value.readEntries(Integer.MAX_VALUE).stream()
            .filter(setting -> List.of(names).contains(setting.getName()));
  }

  /** Returns the stream with the lookups of {@code section}, and their failure fields. */
  StreamSchema compile(YamlValue.Section section) {
    section.readEntries("lookups", MAX_LOOKUPS).forEach(this::mergeLookup);
    StreamSchema result =
        stream.withFieldsAndKeys(List.copyOf(fields), stream.keys()).withLookups(lookups);
    for (StreamSchema.KeyBinding key : result.keys()) {
      requireNotLookedUp(key.fieldIndex(), "a key", result, section);
    }
    for (int index = 0; index < fields.size(); index++) {
      String name = fields.get(index).name();
      if (name.equals(stream.eventIdField()) || name.equals(stream.eventTimeField())) {
        requireNotLookedUp(index, "the event's id or time", result, section);
      }
    }
    for (Lookup lookup : lookups) {
      Scope scope = ViewScopes.createStreamScope(result);
      for (int index : ExpressionCompiler.analyze(lookup.key().sql(), scope).inputIndexes()) {
        requireNotLookedUp(index, "in a lookup's key; use a first hop", result, section);
      }
    }
    return result;
  }

  private void requireNotLookedUp(
      int fieldIndex, String use, StreamSchema result, YamlValue.Section section) {
    if (result.isLookedUp(fieldIndex)) {
      throw section
          .value()
          .createError(
              "field %s is filled by a lookup, so it cannot be %s"
                  .formatted(quoteText(fields.get(fieldIndex).name()), use));
    }
  }

  private void mergeLookup(YamlValue value) {
    String name = value.getFieldName();
    int fieldIndex = fields.stream().map(Field::name).toList().indexOf(name);
    if (fieldIndex < 0) {
      throw value.createError("unknown field " + quoteText(name) + "; declare it in 'fields'");
    }
    Lookup existing =
        lookups.stream().filter(each -> each.fieldIndex() == fieldIndex).findFirst().orElse(null);
    if (value.isScalar()) {
      if (!value.readText().equals("none")) {
        throw value.createError(
            "expected a mapping, such as {table: merchants, key: merchant_id, field: category}, or none");
      }
      if (existing != null) {
        lookups.set(lookups.indexOf(existing), existing.markRemoved());
      }
    } else if (existing != null) {
      if (!readLookup(value, fieldIndex, existing.failureFieldIndex()).equals(existing)) {
        throw value.createError(
            "the field %s, so this would give it two meanings; add a field with another name"
                .formatted(
                    existing.isRemoved() ? "had a lookup that was removed" : "has another lookup"));
      }
    } else if (fieldIndex < previousFieldCount) {
      throw value.createError(
          "a lookup fills a new field, but earlier events have their own values in this one; add a field with another name");
    } else {
      lookups.add(
          readLookup(
              value, fieldIndex, addFailureField(fields, fieldIndex, previousFieldCount, value)));
      value.requireSize(lookups.size(), MAX_LOOKUPS);
    }
  }

  /**
   * Adds the failure field of {@code fieldIndex} to {@code fields}, and returns its index. The file
   * may declare it too, as {@code pipeline show} does, at {@code minIndex} or later.
   */
  static int addFailureField(List<Field> fields, int fieldIndex, int minIndex, YamlValue value) {
    Field field = fields.get(fieldIndex);
    String name = field.name() + Lookup.FAILURE_SUFFIX;
    for (int index = 0; index < fields.size(); index++) {
      Field other = fields.get(index);
      if (other.name().equalsIgnoreCase(name)) {
        if (index < minIndex || other.type() != FieldType.BOOLEAN || !other.name().equals(name)) {
          throw value.createError(
              "the lookup needs a new boolean field "
                  + quoteText(name)
                  + ", but that name is taken");
        }
        return index;
      }
    }
    fields.add(new Field(value.requireFieldName(name), FieldType.BOOLEAN, field.addedTime()));
    value.requireSize(fields.size(), TableSchema.MAX_FIELD_COUNT);
    return fields.size() - 1;
  }

  private Lookup readLookup(YamlValue value, int fieldIndex, int failureFieldIndex) {
    YamlValue.Section section =
        value.readSection("table", "field", "view", "feature", "key", "function");
    YamlValue key = section.getValue("key");
    YamlValue function = section.findValue("function");
    Source firstHop = null;
    if (!key.isScalar()) {
      YamlValue.Section hop = key.readSection("table", "field", "view", "feature", "key");
      firstHop = readSource(hop);
      key = hop.getValue("key");
      if (!key.isScalar()) {
        throw key.createError("a lookup has at most one further hop; expected an expression");
      }
    } else if (function != null) {
      throw function.createError("'function' combines the keys of a first hop; remove it");
    }
    return new Lookup(
        fieldIndex,
        failureFieldIndex,
        readSource(section),
        translateKey(key),
        firstHop,
        function == null
            ? null
            : FeatureFunction.valueOf(function.readEnum("function", Combination.values()).name()),
        false);
  }

  private KeyExpression translateKey(YamlValue value) {
    try {
      return KeyTranslator.translateKey(
          value.readText(),
          ViewScopes.createStreamScope(stream.withLookups(List.of()).withReference(null)));
    } catch (ExpressionException e) {
      throw value.createError(e.getMessage());
    }
  }

  private static Source readSource(YamlValue.Section section) {
    boolean isTable = section.findValue("table") != null;
    if (isTable == (section.findValue("view") != null)
        || section.findValue(isTable ? "feature" : "field") != null) {
      throw section.value().createError("expected 'table' and 'field', or 'view' and 'feature'");
    }
    return new Source(
        section.getValue(isTable ? "table" : "view").readName(),
        section.getValue(isTable ? "field" : "feature").readFieldName(),
        isTable);
  }
}

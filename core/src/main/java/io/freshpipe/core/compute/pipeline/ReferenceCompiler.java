package io.freshpipe.core.compute.pipeline;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;

import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.Suggestions;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamReference;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Compiles a stream's {@code reference} and {@code window_time_field}, and checks references. */
final class ReferenceCompiler {
  private final Catalog catalog;
  private final StreamSchema stream;
  private final List<StreamSchema.Field> fields;

  ReferenceCompiler(Catalog catalog, StreamSchema stream) {
    this.catalog = catalog;
    this.stream = stream;
    fields = new ArrayList<>(stream.fields());
  }

  /** Returns the stream with both settings of {@code section}, which only a new one can gain. */
  StreamSchema compile(YamlValue.Section section) {
    boolean isNew = catalog.findStream(stream.id()) == null;
    StreamSchema result = stream;
    YamlValue reference = section.findValue("reference");
    if (reference != null) {
      result =
          result
              .withReference(readReference(reference))
              .withFieldsAndKeys(List.copyOf(fields), stream.keys());
      requireUnchanged(isNew || result.equals(stream), reference);
    }
    YamlValue timeField = section.findValue("window_time_field");
    if (timeField != null) {
      int timeIndex = resolveField(stream, timeField.readText(), timeField);
      if (stream.fields().get(timeIndex).type() != FieldType.LONG) {
        throw timeField.createError("the field must be a long, in milliseconds since 1970");
      }
      result = result.withWindowTimeField(timeField.readText());
      requireUnchanged(isNew || result.equals(stream), timeField);
      if (isNew && result.findFailureIndex(timeIndex) != Lookup.NO_FAILURE_INDEX) {
        throw timeField.createError(
            "the field comes from a lookup, whose failure would put the event in a wrong bucket");
      }
    }
    requireNoUnmarkedFailure(result, section.value());
    return result;
  }

  /** Returns whether a file's stream must be applied after the others. */
  static boolean hasReference(YamlValue stream) {
    return stream.hasEntry("reference");
  }

  /** Throws {@link PipelineException} if the reference of {@code stream} cannot work. */
  static void checkReference(StreamSchema stream, StreamReference reference, Catalog catalog) {
    String prefix = "the reference of stream " + stream.name() + ": ";
    StreamSchema target = catalog.requireStream(reference.stream());

    if (stream.sources().stream()
        .anyMatch(
            source ->
                !source.equals(stream.getTopic().getSourceName())
                    && !PostBackupChanges.isSourceName(source))) {
      throw new PipelineException(
          prefix
              + "it cannot have 'sources', since a producer does not know its events' keys; use a topic");
    }
    for (StreamReference.Copy copy : reference.copies()) {
      for (StreamSchema.KeyBinding key : target.keys()) {
        StreamSchema.KeyBinding ownKey = stream.findKey(key.entityId());
        if (key.fieldIndex() == copy.sourceIndex()
            && (ownKey == null || ownKey.fieldIndex() != copy.fieldIndex())) {
          throw new PipelineException(
              "%sfield %2$s gets a key of entity %3$s, and an erasure would miss its copy in a field that is no key; add {%3$s: %2$s} to 'keys'"
                  .formatted(prefix, stream.fields().get(copy.fieldIndex()).name(), key.entity()));
        }
      }
    }
  }

  /** Only an expression of a feature turns a copied failure into an evaluation error. */
  private static void requireNoUnmarkedFailure(StreamSchema result, YamlValue value) {
    if (result.reference() == null) {
      return;
    }
    Scope scope = ViewScopes.createStreamScope(result);
    for (StreamReference.Copy copy : result.reference().copies()) {
      int index = copy.fieldIndex();
      if (copy.hasFailureField()
          && (result.keys().stream().anyMatch(key -> key.fieldIndex() == index)
              || result.getLookups().stream()
                  .anyMatch(
                      lookup ->
                          ExpressionCompiler.analyze(lookup.key().sql(), scope)
                              .inputIndexes()
                              .contains(index)))) {
        throw value.createError(
            "field %s is the copy of a lookup, which can fail, so it cannot be a key or in a lookup's key"
                .formatted(quoteText(result.fields().get(index).name())));
      }
    }
  }

  private static void requireUnchanged(boolean isUnchanged, YamlValue value) {
    if (!isUnchanged) {
      throw value.createError(
          "an existing stream cannot gain or change it, since its events would have two meanings; define a new stream");
    }
  }

  private StreamReference readReference(YamlValue value) {
    YamlValue.Section section = value.readSection("stream", "key", "entity", "fields");
    YamlValue name = section.getValue("stream");
    StreamSchema target = catalog.findStream(name.readName());
    if (target == null || target.isTable() || target.id() == stream.id()) {
      throw name.createError(
          "expected the name of another stream, which must be defined first; for a table, use 'lookups'");
    }
    YamlValue key = section.getValue("key");
    int keyIndex = resolveField(stream, key.readText(), key);
    FieldType keyType = stream.fields().get(keyIndex).type();
    StreamSchema.KeyBinding targetKey = resolveTargetKey(section, target);
    if (keyType != target.fields().get(targetKey.fieldIndex()).type()
        || stream.findLookup(keyIndex) != null) {
      throw key.createError(
          "the field must come from the event, and have the type of key %s of stream %s"
              .formatted(targetKey.entity(), target.name()));
    }
    List<StreamReference.Copy> copies =
        section.readEntries("fields", TableSchema.MAX_FIELD_COUNT).stream()
            .map(entry -> readCopy(entry, target, keyIndex))
            .sorted(Comparator.comparingInt(StreamReference.Copy::fieldIndex))
            .toList();
    if (copies.isEmpty()) {
      throw value.createError("'fields' requires at least one entry, such as {card_id: card_id}");
    }
    StreamReference unlinked =
        new StreamReference(target.name(), targetKey.entityId(), keyIndex, copies);
    // A reference that was stored without links keeps its meaning.
    return unlinked.equals(stream.reference())
        ? unlinked
        : new StreamReference(
            target.name(),
            targetKey.entityId(),
            keyIndex,
            linkFailureFields(copies, target, value));
  }

  /**
   * Links each copy of a looked-up field to a copy of its failure field, and adds that field and
   * its copy unless the file has them.
   */
  private List<StreamReference.Copy> linkFailureFields(
      List<StreamReference.Copy> copies, StreamSchema target, YamlValue value) {
    List<StreamReference.Copy> result = new ArrayList<>(copies);
    for (int index = 0; index < copies.size(); index++) {
      StreamReference.Copy copy = copies.get(index);
      int sourceIndex = target.findFailureIndex(copy.sourceIndex());
      if (sourceIndex != Lookup.NO_FAILURE_INDEX) {
        StreamReference.Copy failure =
            result.stream()
                .filter(each -> each.sourceIndex() == sourceIndex)
                .findFirst()
                .orElse(null);
        if (failure == null) {
          failure = new StreamReference.Copy(addFailureField(copy, result, value), sourceIndex);
          result.add(failure);
        }
        result.set(index, copy.withFailureFieldIndex(failure.fieldIndex()));
      }
    }
    result.sort(Comparator.comparingInt(StreamReference.Copy::fieldIndex));
    return List.copyOf(result);
  }

  private int addFailureField(
      StreamReference.Copy copy, List<StreamReference.Copy> copies, YamlValue value) {
    int index = LookupCompiler.addFailureField(fields, copy.fieldIndex(), 0, value);
    if (stream.isLookedUp(index) || copies.stream().anyMatch(each -> each.fieldIndex() == index)) {
      throw value.createError(
          "field %s must record the failures of the looked-up field %s, so nothing else can fill it"
              .formatted(fields.get(index).name(), fields.get(copy.fieldIndex()).name()));
    }
    return index;
  }

  /** Without {@code entity}, it is the key whose field has the same name, or else the event id. */
  private static StreamSchema.KeyBinding resolveTargetKey(
      YamlValue.Section section, StreamSchema target) {
    YamlValue entity = section.findValue("entity");
    YamlValue key = section.getValue("key");
    Function<StreamSchema.KeyBinding, String> getName =
        binding ->
            entity == null ? target.fields().get(binding.fieldIndex()).name() : binding.entity();
    return (entity == null
            ? Stream.of(key.readText(), target.eventIdField())
            : Stream.of(entity.readText()))
        .flatMap(
            name -> target.keys().stream().filter(binding -> getName.apply(binding).equals(name)))
        .findFirst()
        .orElseThrow(
            () ->
                Objects.requireNonNullElse(entity, key)
                    .createError(
                        "stream %s has no such key; add it to that stream's 'keys', or set 'entity' to one of %s"
                            .formatted(
                                target.name(),
                                target.keys().stream()
                                    .map(StreamSchema.KeyBinding::entity)
                                    .toList())));
  }

  private StreamReference.Copy readCopy(YamlValue entry, StreamSchema target, int keyIndex) {
    String name = entry.getFieldName();
    int index = resolveField(stream, name, entry);
    if (index == keyIndex
        || stream.findLookup(index) != null
        || name.equals(stream.eventIdField())
        || name.equals(stream.eventTimeField())) {
      throw entry.createError(
          "the field is the reference's key, the event's id or time, or a lookup's, so it cannot be copied into");
    }
    FieldType type = stream.fields().get(index).type();
    String source = entry.readText();
    boolean isTime =
        source.equals(ViewScopes.EVENT_TIME)
            || (source.equals(target.eventTimeField()) && type == FieldType.LONG);
    int sourceIndex =
        isTime ? StreamReference.Copy.EVENT_TIME : resolveField(target, source, entry);
    FieldType sourceType = isTime ? FieldType.LONG : target.fields().get(sourceIndex).type();
    if (type != sourceType) {
      throw entry.createError(
          "the field must be a %s, as %s of stream %s is"
              .formatted(
                  sourceType.name().toLowerCase(Locale.ROOT), quoteText(source), target.name()));
    }
    return new StreamReference.Copy(index, sourceIndex);
  }

  private static int resolveField(StreamSchema owner, String name, YamlValue value) {
    List<String> names = owner.fields().stream().map(StreamSchema.Field::name).toList();
    if (!names.contains(name)) {
      throw value.createError(
          "stream %s has no field %s%s"
              .formatted(owner.name(), quoteText(name), Suggestions.suggestName(name, names)));
    }
    return names.indexOf(name);
  }
}

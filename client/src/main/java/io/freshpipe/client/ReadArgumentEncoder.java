package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.EventRequestFields;
import io.freshpipe.protocol.message.ReadArguments;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a read's group and request fields to the types of a view version, by the rules for
 * events.
 */
public final class ReadArgumentEncoder {
  private ReadArgumentEncoder() {}

  /** Throws {@link IllegalArgumentException} if a value does not fit {@code view}. */
  public static ReadArguments encode(
      ViewDefinition view, KeyRead read, Map<String, @Nullable Object> request) {
    if (view.groupBy().isEmpty()
        && view.request().isEmpty()
        && read.group().isEmpty()
        && read.features().isEmpty()) {
      return ReadArguments.NONE;
    }
    return new ReadArguments(
        read.usesEventKey() && read.group().isEmpty()
            ? List.of()
            : convertGroup(view, read.group()),
        convertRequest(view, request),
        read.features());
  }

  /**
   * Adds the request fields that {@code event} has as properties which its stream does not store.
   * The nodes take the others from its record. An invalid property fails only the features that use
   * it, so that the event is still written.
   */
  public static ReadArguments addUnstoredFields(
      ReadArguments arguments, ViewDefinition view, EncodedEvent event, Catalog catalog) {
    EncodedEvent.Input input = event.getInput();
    StreamSchema stream = event.findStream(catalog);
    if (view.request().isEmpty() || input == null || stream == null) {
      return arguments;
    }
    EventRequestFields storedFields = new EventRequestFields(stream);
    List<StreamSchema.Field> fields =
        view.request().stream()
            .filter(
                field ->
                    !arguments.request().containsKey(field.name())
                        && !storedFields.isStored(field.name()))
            .toList();
    if (fields.isEmpty()) {
      return arguments;
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>(arguments.request());
    addEventFields(view, fields, input.properties(), values);
    return new ReadArguments(arguments.group(), values, arguments.features());
  }

  /**
   * Like {@link #addFields}, but marks each invalid field in {@code values} instead of throwing.
   */
  private static void addEventFields(
      ViewDefinition view,
      List<StreamSchema.Field> fields,
      Map<String, ? extends @Nullable Object> properties,
      Map<String, @Nullable Object> values) {
    try {
      addFields(view, fields, properties, values);
    } catch (IllegalArgumentException e) {
      fields.forEach(field -> values.remove(field.name()));
      if (fields.size() > 1) {
        fields.forEach(field -> addEventFields(view, List.of(field), properties, values));
        return;
      }
      // Nodes of every release report a value of another type as an evaluation error.
      StreamSchema.Field field = fields.get(0);
      values.put(field.name(), field.type() == FieldType.BOOLEAN ? "" : false);
    }
  }

  /** Returns an error if {@code read} selects a feature that {@code view} lacks. */
  public static @Nullable String describeUnknownFeature(ViewDefinition view, KeyRead read) {
    Set<String> names =
        read.features().isEmpty() ? Set.of() : new HashSet<>(view.listAnswerNames());
    for (String name : read.features()) {
      if (!names.contains(name)) {
        return "version %d of view '%s' has no feature '%s'"
            .formatted(view.version(), read.view(), name);
      }
    }
    return null;
  }

  private static List<Object> convertGroup(ViewDefinition view, List<@Nullable Object> parts) {
    if (parts.size() != view.groupBy().size()) {
      List<String> names =
          Stream.concat(
                  Stream.of(view.entity()),
                  view.groupBy().stream().map(ViewDefinition.GroupPart::expression))
              .toList();
      throw new InvalidInputException(
          "the key must have the parts %s, but has %d".formatted(names, parts.size() + 1));
    }
    List<Object> group = new ArrayList<>(parts.size());
    for (ViewDefinition.GroupPart part : view.groupBy()) {
      String name = "key part " + part.expression();
      Object input = parts.get(group.size());
      // A key may be text, as on a command line.
      if (part.type() == FieldType.BOOLEAN
          && input instanceof String text
          && text.matches("true|false")) {
        input = Boolean.valueOf(text);
      }
      // A JSON answer has a non-finite part as text.
      if (part.type() == FieldType.DOUBLE
          && input instanceof String text
          && text.matches("NaN|-?Infinity")) {
        input = Double.valueOf(text);
      }
      group.add(
          Objects.requireNonNull(
              new InputProperty(0, name, part.type(), InputProperty.Role.VALUE)
                  .convertValue(input)));
    }
    checkStrings("the text of the key's group", group, ViewDefinition.MAX_GROUP_STRING_BYTES);
    return group;
  }

  /** Returns the request fields of {@code view} that {@code request} names. */
  public static Map<String, @Nullable Object> convertRequest(
      ViewDefinition view, Map<String, @Nullable Object> request) {
    if (view.request().isEmpty() || request.isEmpty()) {
      return ReadArguments.NONE.request();
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    addFields(view, view.request(), request, values);
    return values;
  }

  private static void addFields(
      ViewDefinition view,
      List<StreamSchema.Field> fields,
      Map<String, ? extends @Nullable Object> properties,
      Map<String, @Nullable Object> values) {
    InputMapping mapping =
        new InputMapping(
            new StreamSchema(
                0, view.name(), 0, fields, List.of(), "event_id", "event_time", List.of()));
    @Nullable Object[] inputs = mapping.matchNames(properties).values();
    Set<@Nullable String> nullNames = new HashSet<>();
    properties.forEach(
        (name, value) -> {
          if (value == null) {
            nullNames.add(mapping.findMatchedName(name));
          }
        });
    for (InputProperty field : mapping.getProperties().subList(0, fields.size())) {
      if (inputs[field.index()] != null || nullNames.contains(field.name())) {
        values.put(field.name(), field.convertValue(inputs[field.index()]));
      }
    }
    checkStrings(
        "the text of the request fields", values.values(), Limits.MAX_REQUEST_STRING_BYTES);
  }

  private static void checkStrings(
      String name, Iterable<? extends @Nullable Object> values, int maxBytes) {
    int byteCount = 0;
    for (Object value : values) {
      byteCount += value instanceof String text ? Limits.checkText(name, text, maxBytes) : 0;
    }
    if (byteCount > maxBytes) {
      throw new InvalidInputException(name + " exceeds the limit of " + maxBytes + " bytes");
    }
  }
}

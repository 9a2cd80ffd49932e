package io.freshpipe.cli.backfill;

import io.freshpipe.cli.backfill.InputOptions.IdTimeForm;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.protocol.catalog.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Derives a row's event id from the stored values of its event time and some fields, so that every
 * file format gives the same id. The encoding must never change: a repeated import relies on it.
 */
final class EventIdDeriver {
  private final List<InputProperty> properties;

  EventIdDeriver(InputMapping mapping, List<String> fieldNames, @Nullable IdTimeForm timeForm) {
    List<String> knownNames = ExportedTimes.listStreamNames(mapping);
    if (!knownNames.containsAll(fieldNames)) {
      throw new CommandException(
          "--event-id-from is " + fieldNames + ", expected names from " + knownNames);
    }
    InputProperty time = mapping.getEventTime();
    InputProperty hashedTime = selectHashedTime(mapping, fieldNames, timeForm);
    properties =
        mapping.getProperties().stream()
            .filter(property -> fieldNames.contains(property.name()) || property.equals(time))
            .map(
                property ->
                    property.equals(time) ? hashedTime : selectHashedField(mapping, property))
            .toList();
  }

  /** An empty string is null only in a key, so a field that became one must be hashed as before. */
  private static InputProperty selectHashedField(InputMapping mapping, InputProperty property) {
    boolean isAddedKey =
        mapping.getSchema().keys().stream()
            .filter(key -> key.fieldIndex() == property.index())
            .allMatch(key -> key.addedTime() != 0);
    return isAddedKey
            && property.role() == InputProperty.Role.KEY
            && property.type() == FieldType.STRING
        ? new InputProperty(
            property.index(), property.name(), property.type(), InputProperty.Role.VALUE)
        : property;
  }

  /**
   * An id covers the text of a time that is a string field, and the milliseconds before that field
   * is added. Fields are only appended, so it is no newer than a field with a higher index.
   */
  private static InputProperty selectHashedTime(
      InputMapping mapping, List<String> fieldNames, @Nullable IdTimeForm timeForm) {
    InputProperty time = mapping.getEventTime();
    boolean isInEveryImport =
        mapping.getSchema().keys().stream()
                .anyMatch(key -> key.addedTime() == 0 && key.fieldIndex() >= time.index())
            || mapping.getSchema().fields().stream()
                .skip(time.index() + 1L)
                .anyMatch(field -> fieldNames.contains(field.name()));
    if (time.type() != FieldType.STRING || isInEveryImport || timeForm == IdTimeForm.TEXT) {
      return time;
    }
    if (timeForm == null) {
      throw new CommandException(
          "--event-id-from gave other ids before '%s' was a string field, so rows could count twice; pass --event-id-time millis if they were first imported before that field was added, and otherwise --event-id-time text"
              .formatted(time.name()));
    }
    return new InputProperty(time.index(), time.name(), FieldType.LONG, time.role());
  }

  String deriveId(@Nullable Object[] values) {
    StringBuilder encoding = new StringBuilder();
    for (InputProperty property : properties) {
      Object value = property.convertValue(values[property.index()]);
      if (value != null) {
        encoding.append(value.toString().length()).append(':').append(value);
      }
      encoding.append(',');
    }
    return UUID.nameUUIDFromBytes(encoding.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}

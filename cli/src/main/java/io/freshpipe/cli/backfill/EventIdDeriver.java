package io.freshpipe.cli.backfill;

import io.freshpipe.cli.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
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

  EventIdDeriver(InputMapping mapping, List<String> fieldNames) {
    List<String> knownNames = mapping.getProperties().stream().map(InputProperty::name).toList();
    if (!knownNames.containsAll(fieldNames)) {
      throw new CommandException(
          "--event-id-from is " + fieldNames + ", expected names from " + knownNames);
    }
    properties =
        mapping.getProperties().stream()
            .filter(
                property ->
                    fieldNames.contains(property.name()) || property.equals(mapping.getEventTime()))
            .toList();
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

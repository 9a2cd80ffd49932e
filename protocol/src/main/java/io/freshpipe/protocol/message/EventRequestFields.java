package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ReadArguments.InvalidValue;
import io.freshpipe.protocol.record.InputRules;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes request fields from what a stream stores of an event, by the {@link InputRules}. Decisions
 * and training rows both use it, so their values are equal. Used by one thread at a time.
 */
public final class EventRequestFields {
  // The sources other than a field's index.
  private static final int EVENT_TIME = -1;
  private static final int EVENT_ID = -2;
  private static final int AMBIGUOUS = -3;
  private static final int NOT_STORED = -4;

  private final StreamSchema stream;
  private final Map<String, Integer> sourcesByName = new HashMap<>();
  // Filled at the first name that is not exact.
  private final Map<String, Integer> sourcesByNormalizedName = new HashMap<>();

  public EventRequestFields(StreamSchema stream) {
    this.stream = stream;
    for (int index = 0; index < stream.fields().size(); index++) {
      sourcesByName.put(stream.fields().get(index).name(), index);
    }
    sourcesByName.putIfAbsent(stream.eventTimeField(), EVENT_TIME);
    sourcesByName.putIfAbsent(stream.eventIdField(), EVENT_ID);
  }

  /** Returns whether the stream stores a property that matches the request field {@code name}. */
  public boolean isStored(String name) {
    return findSource(name) != NOT_STORED;
  }

  /**
   * Returns {@code request} with each other request field of {@code view} that the stream stores. A
   * value that breaks a rule is an {@link InvalidValue}.
   *
   * @param acceptedTime when the event was accepted. A null in a field that was added later is left
   *     out, since the event may have had that property.
   */
  public Map<String, @Nullable Object> completeRequest(
      Map<String, @Nullable Object> request,
      ViewDefinition view,
      RecordCursor event,
      long acceptedTime) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>(request);
    int remainingBytes = ReadArguments.MAX_REQUEST_STRING_BYTES;
    for (Object value : request.values()) {
      remainingBytes -= countStringBytes(value);
    }
    for (StreamSchema.Field field : view.request()) {
      int source = request.containsKey(field.name()) ? NOT_STORED : findSource(field.name());
      if (source == NOT_STORED) {
        continue;
      }
      Object value = convertValue(field, source, event);
      int byteCount = countStringBytes(value);
      if (byteCount > 0 && byteCount > remainingBytes) {
        value =
            createInvalidValue(
                field,
                "exceeds the limit of "
                    + ReadArguments.MAX_REQUEST_STRING_BYTES
                    + " bytes for the text of all request fields");
      } else {
        remainingBytes -= byteCount;
      }
      if (value != null || source < 0 || stream.fields().get(source).isStoredAt(acceptedTime)) {
        values.put(field.name(), value);
      }
    }
    return values;
  }

  private int findSource(String name) {
    Integer source = sourcesByName.get(name);
    if (source != null) {
      return source;
    }
    if (sourcesByNormalizedName.isEmpty()) {
      sourcesByName.forEach(
          (storedName, index) ->
              sourcesByNormalizedName.merge(
                  normalizeName(storedName), index, (first, second) -> AMBIGUOUS));
      // A stream may read these from properties with other names.
      sourcesByNormalizedName.putIfAbsent(normalizeName("event_time"), EVENT_TIME);
      sourcesByNormalizedName.putIfAbsent(normalizeName("event_id"), EVENT_ID);
    }
    return sourcesByNormalizedName.getOrDefault(normalizeName(name), NOT_STORED);
  }

  private static String normalizeName(String name) {
    return InputRules.normalizeName(name).replace(".", "");
  }

  private @Nullable Object convertValue(StreamSchema.Field field, int source, RecordCursor event) {
    if (source == AMBIGUOUS) {
      return createInvalidValue(
          field, "matches several fields of stream " + stream.name() + "; use an exact name");
    }
    int failureIndex = stream.findFailureIndex(source);
    if (failureIndex != Lookup.NO_FAILURE_INDEX
        && !event.isNull(failureIndex)
        && event.getBoolean(failureIndex)) {
      return createInvalidValue(field, "is taken from the event, whose lookup of it failed");
    }
    Object value = readValue(source, field.type(), event);
    try {
      return value == null ? null : InputRules.convertValue(field.type(), value);
    } catch (InputRules.ConversionException e) {
      return createInvalidValue(field, "is taken from the event, " + e.getMessage());
    }
  }

  private @Nullable Object readValue(int source, FieldType requestType, RecordCursor event) {
    if (source == EVENT_TIME) {
      return event.getTimeMillis();
    } else if (source == EVENT_ID) {
      // Only an invalid event has no id.
      return event.getEventIdLength() == 0 ? null : event.decodeEventId();
    }
    StreamSchema.Field stored = stream.fields().get(source);
    // A string field keeps the time's text.
    return requestType == FieldType.LONG && stored.name().equals(stream.eventTimeField())
        ? event.getTimeMillis()
        : ScalarValues.getField(event, source, stored.type());
  }

  private static InvalidValue createInvalidValue(StreamSchema.Field field, String problem) {
    return new InvalidValue("the value of request." + field.name() + " " + problem);
  }

  private static int countStringBytes(@Nullable Object value) {
    return value instanceof String text ? text.getBytes(StandardCharsets.UTF_8).length : 0;
  }
}

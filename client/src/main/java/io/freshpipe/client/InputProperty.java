package io.freshpipe.client;

import io.freshpipe.protocol.catalog.FieldType;
import org.jspecify.annotations.Nullable;

/**
 * An input of a stream: a field, the event id or the event time.
 *
 * @param index the position in {@link InputMapping#getProperties}; a field's own index
 */
public record InputProperty(int index, String name, FieldType type, Role role) {
  /** What a property means to the log. */
  public enum Role {
    EVENT_ID,
    EVENT_TIME,
    KEY,
    VALUE
  }

  /** Returns false for an event time that is also a string field, since its text is stored. */
  public boolean isStoredAsTime() {
    return role == Role.EVENT_TIME && type == FieldType.LONG;
  }

  /**
   * Converts an input value to the String, Long, Double or Boolean that is stored.
   *
   * @throws InvalidInputException if the type cannot hold {@code value} without loss
   */
  public @Nullable Object convertValue(@Nullable Object value) {
    if (value == null || (role == Role.KEY && value.equals(""))) {
      return null;
    }
    return isStoredAsTime()
        ? InputTimes.toEpochMillis(name, value)
        : InputValues.convertValue(name, type, value);
  }
}

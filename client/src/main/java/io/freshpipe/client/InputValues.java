package io.freshpipe.client;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.InputRules;
import java.time.temporal.TemporalAccessor;

/**
 * Converts input values to field types by the {@link InputRules}, for every input path. A
 * conversion that would lose information throws {@link InvalidInputException}.
 */
final class InputValues {
  private InputValues() {}

  static String toText(String name, Object value) {
    return (String) convertValue(name, FieldType.STRING, value);
  }

  static long toLong(String name, Object value) {
    return (Long) convertValue(name, FieldType.LONG, value);
  }

  static Object convertValue(String name, FieldType type, Object value) {
    if (type == FieldType.LONG && value instanceof TemporalAccessor time) {
      return InputTimes.convertInstant(name, time);
    }
    try {
      return InputRules.convertValue(type, value);
    } catch (InputRules.ConversionException e) {
      throw new InvalidInputException(name, value, String.valueOf(e.getMessage()));
    }
  }
}

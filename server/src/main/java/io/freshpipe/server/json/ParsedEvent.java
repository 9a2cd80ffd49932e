package io.freshpipe.server.json;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcome of parsing one event, before it is validated against its stream. */
public sealed interface ParsedEvent {
  /**
   * The event's properties. A value is null, or a String, Long, NumberLiteral, Boolean, Map or
   * List.
   */
  record Valid(Map<String, @Nullable Object> properties) implements ParsedEvent {}

  /** An event that is {@code REJECTED} without being sent. */
  record Invalid(String error) implements ParsedEvent {}
}

package io.freshpipe.server.http;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcome of parsing one event, before it is validated against its stream. */
public sealed interface ParsedEvent {
  /**
   * The event's properties. A known field's value is null, or a String, Long, Double or Boolean.
   */
  record Valid(Map<String, @Nullable Object> properties) implements ParsedEvent {}

  /** An event that is {@code REJECTED} without being sent. */
  record Invalid(String error) implements ParsedEvent {}
}

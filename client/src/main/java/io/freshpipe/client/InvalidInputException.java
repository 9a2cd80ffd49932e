package io.freshpipe.client;

import java.util.Collection;
import java.util.Map;

/** Rejects one event or row. It has no stack trace, since a file can cause millions. */
public final class InvalidInputException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 64;

  public InvalidInputException(String message) {
    super(message);
  }

  /** Creates the message "{@code name} is {@code value}, {@code problem}". */
  public InvalidInputException(String name, Object value, String problem) {
    this(name + " is " + describeValue(value) + ", " + problem);
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  private static String describeValue(Object value) {
    if (value instanceof Map) {
      return "an object";
    } else if (value instanceof Collection || value.getClass().isArray()) {
      return "an array";
    }
    String text = value.toString();
    if (text.codePointCount(0, text.length()) > MAX_QUOTED_LENGTH) {
      text = text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_LENGTH)) + "...";
    }
    return value instanceof String ? "'" + text + "'" : text;
  }
}

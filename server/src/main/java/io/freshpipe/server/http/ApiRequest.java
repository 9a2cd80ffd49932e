package io.freshpipe.server.http;

import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.server.json.Json;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A routed HTTP request.
 *
 * @param parameters the path and query parameters, percent-decoded
 * @param body the decompressed body
 * @param executor the thread on which to encode the response: the connection's event loop, or a
 *     worker for a large request
 * @param receivedNanos the {@link System#nanoTime} at which the node had read the request
 * @param caller checks the roles and names that the body or a part of the response requires
 * @param clientId the value of the header {@link #CLIENT_ID_HEADER}
 * @param answerMapper the JSON dialect of the features in an answer
 */
@SuppressWarnings("ArrayRecordComponent") // The body is handed over, not copied or compared.
record ApiRequest(
    Map<String, String> parameters,
    byte[] body,
    Executor executor,
    long receivedNanos,
    Caller caller,
    @Nullable String clientId,
    JsonMapper answerMapper) {
  static final String CLIENT_ID_HEADER = "Freshpipe-Client-Id";

  ApiRequest(Map<String, String> parameters, byte[] body, Executor executor, long receivedNanos) {
    this(parameters, body, executor, receivedNanos, Caller.LOCAL, null, Json.MAPPER);
  }

  /**
   * Must precede a write. After a long pause, the producer has resent the events, possibly with
   * times that the log no longer matches.
   */
  void checkAge() {
    long ageNanos = System.nanoTime() - receivedNanos;
    if (ageNanos > RoutingCore.LONG_PAUSE_NANOS) {
      throw ApiException.unavailable(
          "the request waited %d s on this node; no event was applied, so resend it"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(ageNanos)));
    }
  }

  @Nullable String findString(String name) {
    return parameters.get(name);
  }

  String getString(String name) {
    String value = parameters.get(name);
    if (value == null) {
      throw ApiException.badRequest("query parameter '" + name + "' is required");
    }
    return value;
  }

  long getLong(String name, long minimum, long maximum) {
    String text = getString(name);
    String message =
        "parameter '%s' must be an integer from %d to %d, but is '%s'"
            .formatted(name, minimum, maximum, Json.abbreviateText(text));
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw ApiException.badRequest(message);
    }
    if (value < minimum || value > maximum) {
      throw ApiException.badRequest(message);
    }
    return value;
  }

  long getOptionalLong(String name, long minimum, long maximum, long defaultValue) {
    return findString(name) == null ? defaultValue : getLong(name, minimum, maximum);
  }

  boolean getFlag(String name) {
    return switch (findString(name)) {
      case null -> false;
      case "false" -> false;
      case "true" -> true;
      case String value ->
          throw ApiException.badRequest(name + " is '" + value + "'; expected true or false");
    };
  }

  int getInt(String name, int minimum, int maximum) {
    return (int) getLong(name, minimum, maximum);
  }
}

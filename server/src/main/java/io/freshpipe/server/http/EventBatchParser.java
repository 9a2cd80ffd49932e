package io.freshpipe.server.http;

import io.freshpipe.server.json.EventParser;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.json.ParsedEvent;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Splits a write request's body into events: a JSON array, JSON Lines, or one object on several
 * lines.
 */
final class EventBatchParser<T> {
  private final byte[] body;
  private final LongConsumer heapCounter;
  private final ToLongFunction<T> sizeEstimator;
  // What the events count in heapCounter.
  private long eventBytes;
  private final Function<ParsedEvent, T> converter;
  private final List<T> events = new ArrayList<>();

  private EventBatchParser(
      byte[] body,
      LongConsumer heapCounter,
      ToLongFunction<T> sizeEstimator,
      Function<ParsedEvent, T> converter) {
    this.sizeEstimator = sizeEstimator;
    this.converter = converter;
    this.body = body;
    this.heapCounter = heapCounter;
  }

  /** Converts each event as soon as it is parsed, so that its map is short-lived. */
  static <T> List<T> parseBatch(
      byte[] body,
      LongConsumer heapCounter,
      ToLongFunction<T> sizeEstimator,
      Function<ParsedEvent, T> converter) {
    EventBatchParser<T> parser =
        new EventBatchParser<>(body, heapCounter, sizeEstimator, converter);
    int start = parser.skipWhitespace(Json.skipByteOrderMark(body), body.length);
    if (start == body.length) {
      throw ApiException.badRequest(
          "the request body is empty; expected a JSON array or JSON Lines");
    }
    if (body[start] == '[') {
      parser.parseArray(start);
    } else if (!parser.parseObjects(start)) {
      parser.parseLines(start);
    }
    return parser.events;
  }

  private void parseArray(int start) {
    try (JsonParser parser = Json.MAPPER.createParser(body, start, body.length - start)) {
      parser.nextToken();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        readEvent(parser, start);
      }
      if (parser.nextToken() != null) {
        throw ApiException.badRequest(
            "invalid JSON: more text follows the array; no event was applied");
      }
    } catch (JacksonException e) {
      throw ApiException.badRequest(Json.describeError(e) + "; no event was applied");
    }
  }

  /**
   * Parses a body that consists only of well-formed objects, whatever separates them. That covers
   * clean JSON Lines, an indented object, and the output of {@code curl -d @file}, which removes
   * line breaks. Returns false, with no event added, for any other body.
   */
  private boolean parseObjects(int start) {
    boolean isComplete;
    try (JsonParser parser = Json.MAPPER.createParser(body, start, body.length - start)) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        readEvent(parser, start);
      }
      isComplete = parser.currentToken() == null;
    } catch (JacksonException e) {
      isComplete = false;
    }
    if (!isComplete) {
      events.clear();
      heapCounter.accept(-eventBytes);
    }
    return isComplete;
  }

  private void parseLines(int start) {
    int lineStart = start;
    while (lineStart < body.length) {
      int lineEnd = lineStart;
      while (lineEnd < body.length && body[lineEnd] != '\n') {
        lineEnd++;
      }
      if (skipWhitespace(lineStart, lineEnd) < lineEnd) {
        addEvent(
            new EventParser(body, lineStart, heapCounter)
                .convertOnlyEvent(lineEnd - lineStart, converter));
      }
      lineStart = lineEnd + 1;
    }
  }

  private int skipWhitespace(int start, int end) {
    int index = start;
    while (index < end
        && (body[index] == ' '
            || body[index] == '\t'
            || body[index] == '\r'
            || body[index] == '\n')) {
      index++;
    }
    return index;
  }

  private void readEvent(JsonParser parser, int origin) {
    EventParser reader = new EventParser(body, origin, heapCounter);
    addEvent(reader.convertEvent(reader.readEvent(parser), converter));
  }

  private void addEvent(T event) {
    if (events.size() == HttpLimits.MAX_EVENTS_PER_REQUEST) {
      throw new ApiException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the request has more than "
              + HttpLimits.MAX_EVENTS_PER_REQUEST
              + " events; no event was applied");
    }
    long byteCount = sizeEstimator.applyAsLong(event);
    heapCounter.accept(byteCount);
    eventBytes += byteCount;
    events.add(event);
  }
}

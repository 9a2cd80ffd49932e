package io.freshpipe.server.http;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.server.json.EventParser;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.json.ParsedEvent;
import java.util.List;
import tools.jackson.core.JsonParser;

/** The {@code write} property of a request for context. */
record DecisionEvent(String stream, ParsedEvent event, boolean isRetry) {
  private static final List<String> PROPERTIES = List.of("stream", "event", "retry");

  /** {@code body} is the parsed form of {@code text}. */
  static DecisionEvent parseWrite(JsonObjectReader body, byte[] text) {
    JsonObjectReader write = body.getObject("write", PROPERTIES);
    String stream = write.getString("stream");
    write.checkObject("event");
    return new DecisionEvent(
        stream, parseEvent(text), write.hasProperty("retry") && write.getBoolean("retry"));
  }

  EncodedEvent encodeEvent(FreshpipeClient client) {
    return switch (event) {
      case ParsedEvent.Invalid invalid -> EncodedEvent.createInvalid(invalid.error());
      case ParsedEvent.Valid valid -> client.encode(stream, valid.properties());
    };
  }

  /** The tree has rounded the event's numbers, so the event is read from the text. */
  private static ParsedEvent parseEvent(byte[] text) {
    int start = Json.skipByteOrderMark(text);
    try (JsonParser parser = Json.MAPPER.createParser(text, start, text.length - start)) {
      parser.nextToken();
      for (String name : List.of("write", "event")) {
        while (!parser.nextName().equals(name)) {
          parser.nextToken();
          parser.skipChildren();
        }
        parser.nextToken();
      }
      return new EventParser(text, start, _ -> {}).readEvent(parser);
    }
  }
}

package io.freshpipe.cli.extreme;

import io.freshpipe.cli.extreme.PipelineGenerator.StreamKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The events of one request.
 *
 * @param validEvents events whose cards no other batch has
 * @param invalidEvents events with one arbitrary value, whose cards are not checked
 */
record EventBatch(
    String stream, List<Map<String, Object>> validEvents, List<Map<String, Object>> invalidEvents) {
  /** Leaves room for the invalid events in a request of 16 MiB. */
  private static final int MAX_JSON_BYTES = 13 << 20;

  /** Creates {@code eventCount} valid events, or as many as fit in a request. */
  static EventBatch createBatch(
      ValueGenerator values, String name, StreamKind stream, int eventCount) {
    int cardCount = values.nextSize(50);
    boolean isSparse = eventCount > 500 || values.nextBoolean();
    String padding = eventCount > 500 ? "" : "😀".repeat(values.nextSize(250));
    int noteBytes = stream == StreamKind.TEXT ? values.nextSize(250 << 10) : 4;
    long eventTime = System.currentTimeMillis() - 1000L * values.nextSize(3600);
    List<Map<String, Object>> validEvents = new ArrayList<>();
    for (int index = 0, jsonBytes = 0; index < eventCount && jsonBytes < MAX_JSON_BYTES; index++) {
      Map<String, Object> event = new LinkedHashMap<>();
      event.put("event_id", padding + "e" + index);
      event.put("event_time", eventTime - index);
      event.put("card", padding + name + "-" + index % cardCount);
      event.put("amount", values.createLong());
      event.put("rate", values.createDouble());
      event.put("note", values.createText(noteBytes));
      for (int i = isSparse ? Math.max(0, stream.extraFieldCount - 1) : 0;
          i < stream.extraFieldCount;
          i++) {
        event.put("f" + i, i % 2 == 0 ? values.createLong() : "s" + values.createLong());
      }
      validEvents.add(event);
      jsonBytes += InputSender.encodeJson(event).length;
    }
    List<Map<String, Object>> invalidEvents = new ArrayList<>();
    for (Object value : values.createInvalidValues()) {
      Map<String, Object> event = new LinkedHashMap<>(validEvents.getFirst());
      event.put("event_id", name + "-" + invalidEvents.size());
      event.put("card", "unchecked");
      event.put("note", values.createText(40));
      event.put(
          values.selectElement(
              List.of("event_id", "event_time", "card", "amount", "rate", "note", "\ud83d")),
          value);
      invalidEvents.add(event);
    }
    return new EventBatch(stream.name(), validEvents, invalidEvents);
  }
}

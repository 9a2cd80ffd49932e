package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends each tick's events as one request for each stream, and resends those that are unknown. */
final class HttpEventSender implements EventSender {
  // A node reports UNKNOWN after 5 s.
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(7);
  private static final Executor RESEND_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private final HttpConnections connections;
  private final TaskGroup tasks;
  private final Map<String, List<PendingEvent>> eventsByStream = new HashMap<>();

  private record PendingEvent(GeneratedEvent event, CompletableFuture<WriteResult> result) {}

  HttpEventSender(HttpConnections connections, TaskGroup tasks) {
    this.connections = connections;
    this.tasks = tasks;
  }

  @Override
  public CompletableFuture<List<WriteOutcome>> sendEvents(List<TrackedWrite> writes) {
    List<CompletableFuture<WriteResult>> results = new ArrayList<>(writes.size());
    for (TrackedWrite write : writes) {
      results.add(new CompletableFuture<>());
      eventsByStream
          .computeIfAbsent(write.getEvent().stream().name(), _ -> new ArrayList<>())
          .add(new PendingEvent(write.getEvent(), results.getLast()));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                EventEncoder.convertResults(
                    writes, results.stream().map(CompletableFuture::join).toList()));
  }

  @Override
  public void flush() {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    eventsByStream.forEach((stream, events) -> postEvents(stream, events, deadlineNanos));
    eventsByStream.clear();
  }

  static void writeEvent(JsonGenerator json, GeneratedEvent event) {
    json.writeStartObject();
    if (event.stream().eventIdIndex() < 0) {
      json.writeStringProperty("event_id", event.eventId());
    }
    json.writeNumberProperty("event_time", event.eventTime());
    for (int index = 0; index < event.values().length; index++) {
      json.writePOJOProperty(event.stream().fieldNames().get(index), event.getSentValue(index));
    }
    json.writeEndObject();
  }

  private void postEvents(String stream, List<PendingEvent> events, long deadlineNanos) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonMapper.shared().createGenerator(body)) {
      json.writeStartArray();
      events.forEach(pending -> writeEvent(json, pending.event()));
      json.writeEndArray();
    }
    tasks.handleResult(
        connections.postJson(
            "/v1/streams/" + stream + "/events",
            body.toByteArray(),
            REQUEST_TIMEOUT,
            events.size()),
        results -> {
          List<PendingEvent> unknownEvents = new ArrayList<>();
          for (int index = 0; index < events.size(); index++) {
            WriteResult result = parseResult(results.get(index));
            if (result.status() == WriteStatus.UNKNOWN && System.nanoTime() - deadlineNanos < 0) {
              unknownEvents.add(events.get(index));
            } else {
              events.get(index).result().complete(result);
            }
          }
          if (!unknownEvents.isEmpty()) {
            RESEND_EXECUTOR.execute(() -> postEvents(stream, unknownEvents, deadlineNanos));
          }
        });
  }

  static WriteResult parseResult(JsonNode result) {
    Map<String, Long> offsets = new HashMap<>();
    result.path("offsets").forEachEntry((entity, offset) -> offsets.put(entity, offset.asLong()));
    return new WriteResult(
        WriteStatus.valueOf(result.path("status").asString("UNKNOWN")),
        result.path("source_time").asLong(0),
        offsets,
        result.path("error").asString(""));
  }
}

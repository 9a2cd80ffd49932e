package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Reads each decision with one request: in a sidecar's session, or else as a latest read. */
record HttpDecisionReader(HttpConnections connections, boolean usesSidecar, Consistency fallback)
    implements DecisionReader {
  // A node refuses a read at its timeout.
  private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(1);
  private static final int UNKNOWN_PARTITION = -1;
  private static final ObjectReader FEATURE_READER =
      JsonMapper.shared()
          .readerForMapOf(Object.class)
          .with(DeserializationFeature.USE_LONG_FOR_INTS);

  @Override
  public CompletableFuture<DecisionContext> readDecision(
      List<KeyRead> reads, @Nullable TrackedWrite write, Duration timeout) {
    return connections
        .postJson(
            "/v1/context", encodeRequest(reads, write, timeout), timeout.plus(RESPONSE_MARGIN))
        .thenApply(
            reply -> {
              List<JsonNode> results = HttpConnections.listResults(reply, reads.size());
              return new DecisionContext(
                  IntStream.range(0, reads.size())
                      .mapToObj(index -> parseResult(reads.get(index), results.get(index)))
                      .toList(),
                  0,
                  write == null ? null : HttpEventSender.parseResult(reply.path("write")));
            });
  }

  private byte[] encodeRequest(
      List<KeyRead> reads, @Nullable TrackedWrite write, Duration timeout) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonMapper.shared().createGenerator(body)) {
      json.writeStartObject().writeStringProperty("on_stale", "mark");
      if (usesSidecar) {
        json.writeStringProperty("session_token", "sidecar");
      }
      if (fallback == Consistency.SESSION) {
        json.writeStringProperty("fallback", "session");
      }
      json.writeNumberProperty("timeout_ms", Math.max(1, timeout.toMillis()));
      json.writePOJOProperty(
          "reads",
          reads.stream()
              .map(
                  read ->
                      read.key() == null
                          ? Map.of("view", read.view())
                          : Map.of("view", read.view(), "key", read.key()))
              .toList());
      if (write != null) {
        json.writeObjectPropertyStart("write")
            .writeStringProperty("stream", write.getEvent().stream().name())
            .writeName("event");
        HttpEventSender.writeEvent(json, write.getEvent());
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    return body.toByteArray();
  }

  @Override
  public boolean readsLatest() {
    return !usesSidecar;
  }

  private static ReadResult parseResult(KeyRead read, JsonNode result) {
    ReadStatus status = ReadStatus.valueOf(result.path("status").asString("REFUSED"));
    return new ReadResult(
        read.view(),
        result.path("version").asInt(read.version()),
        read.key(),
        status,
        result.has("staleness_bound_ms")
            ? OptionalLong.of(result.path("staleness_bound_ms").asLong())
            : OptionalLong.empty(),
        result.path("evaluated_at").asLong(0),
        result.path("offset").asLong(0),
        UNKNOWN_PARTITION,
        NodeAddress.NO_NODE,
        result.has("features")
            ? Features.of(
                ReadRequest.addIncompleteNames(
                    FEATURE_READER.readValue(result.path("features")),
                    result
                        .path("incomplete_features")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList()))
            : Features.EMPTY,
        status == ReadStatus.FRESH
            ? null
            : ReadCause.valueOf(result.path("cause").asString("UNAVAILABLE")),
        result.path("error").asString(""),
        List.of(),
        result.path("before_write").asBoolean(false));
  }
}

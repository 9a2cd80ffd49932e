package io.freshpipe.bench.run;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Reads each decision with one request and no session token, so its consistency is latest. */
record HttpDecisionReader(HttpConnections connections) implements DecisionReader {
  // A node refuses a read after 1 s.
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final int UNKNOWN_PARTITION = -1;
  private static final ObjectReader FEATURE_READER =
      JsonMapper.shared()
          .readerForMapOf(Object.class)
          .with(DeserializationFeature.USE_LONG_FOR_INTS);

  @Override
  public CompletableFuture<DecisionContext> readDecision(List<KeyRead> reads) {
    List<Map<String, String>> keys =
        reads.stream().map(read -> Map.of("view", read.view(), "key", read.key())).toList();
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("reads", keys, "on_stale", "mark"));
    return connections
        .postJson("/v1/context", body, REQUEST_TIMEOUT, reads.size())
        .thenApply(
            results ->
                new DecisionContext(
                    IntStream.range(0, reads.size())
                        .mapToObj(index -> parseResult(reads.get(index), results.get(index)))
                        .toList()));
  }

  @Override
  public boolean readsLatest() {
    return true;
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
            ? Features.of(FEATURE_READER.readValue(result.path("features")))
            : Features.EMPTY,
        status == ReadStatus.FRESH
            ? null
            : ReadCause.valueOf(result.path("cause").asString("UNAVAILABLE")),
        result.path("error").asString(""));
  }
}

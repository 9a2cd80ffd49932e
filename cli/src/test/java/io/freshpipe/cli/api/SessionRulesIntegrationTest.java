package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the same histories against each client. See "Sessions" in docs/decisions.md. */
@Timeout(120)
final class SessionRulesIntegrationTest extends SharedClusterTest {
  private static final JsonMapper JSON = JsonMapper.shared();

  enum ClientKind {
    JAVA,
    HTTP,
    PYTHON
  }

  private record Result(long offset, boolean isBeforeWrite) {
    static Result fromJson(JsonNode result) {
      return new Result(result.get("offset").asLong(), result.path("before_write").asBoolean());
    }
  }

  private interface SessionClient extends AutoCloseable {
    /** Reads {@code key}, and decides on {@code event} unless that is null. */
    Result sendCall(String key, Map<String, Object> event, boolean isRetry) throws Exception;

    @Override
    default void close() {}
  }

  @ParameterizedTest
  @EnumSource
  void retryOfAnotherWritersEventDoesNotPrecedeAnEarlierRead(ClientKind kind) throws Exception {
    String key = "other-writer-" + kind;
    try (SessionClient client = connectClient(kind);
        SessionClient producer = connectClient(ClientKind.HTTP)) {
      client.sendCall(key, null, false);
      Map<String, Object> event = createEvent("a", key);
      producer.sendCall(key, event, false);
      // A session read may trail another writer.
      long eventOffset = producer.sendCall(key, null, false).offset();
      long observedOffset;
      do {
        observedOffset = client.sendCall(key, null, false).offset();
      } while (observedOffset < eventOffset);

      assertThat(client.sendCall(key, event, true)).isEqualTo(new Result(observedOffset, false));
    }
  }

  @ParameterizedTest
  @EnumSource
  void retryKeepsItsPositionUntilALaterResultForItsKey(ClientKind kind) throws Exception {
    String key = "own-event-" + kind;
    try (SessionClient client = connectClient(kind)) {
      client.sendCall(key, createEvent("warm-up", key), false);
      Map<String, Object> event = createEvent("a", key);
      Result first = client.sendCall(key, event, false);
      assertThat(client.sendCall(key, event, true)).isEqualTo(new Result(first.offset(), true));
      long laterOffset = client.sendCall(key, null, false).offset();
      assertThat(laterOffset).isGreaterThan(first.offset());

      assertThat(client.sendCall(key, event, true)).isEqualTo(new Result(laterOffset, false));
    }
  }

  @ParameterizedTest
  @EnumSource
  void duplicateWithoutRetryIncludesItsEvent(ClientKind kind) throws Exception {
    String key = "duplicate-" + kind;
    try (SessionClient client = connectClient(kind)) {
      Map<String, Object> event = createEvent("a", key);
      Result first = client.sendCall(key, event, false);

      assertThat(client.sendCall(key, event, false))
          .isEqualTo(new Result(first.offset() + 1, false));
    }
  }

  private static Map<String, Object> createEvent(String eventId, String key) {
    return Map.of("event_id", eventId, "event_time", System.currentTimeMillis(), "card_id", key);
  }

  private static SessionClient connectClient(ClientKind kind) throws IOException {
    String url = fixture.getCluster().getNode(1).httpUrl();
    return switch (kind) {
      case JAVA -> new JavaClient(FreshpipeClient.builder().bootstrap(url).connect());
      case HTTP -> new HttpClient();
      case PYTHON -> {
        String python = System.getenv().getOrDefault("PYTHON", "python3");
        ProcessBuilder builder =
            new ProcessBuilder(python, "-B", "../clients/python/tests/session_driver.py", url)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("PYTHONPATH", "../clients/python");
        yield new PythonClient(builder.start());
      }
    };
  }

  private record JavaClient(FreshpipeClient client) implements SessionClient {
    @Override
    public Result sendCall(String key, Map<String, Object> event, boolean isRetry) {
      List<KeyRead> reads = List.of(new KeyRead("cards", key));
      ReadOptions options = ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(20));
      var context =
          event == null
              ? client.read(reads, options)
              : isRetry
                  ? client.retryDecision(client.encode("payments", event), reads, options)
                  : client.decide(client.encode("payments", event), reads, options);
      ReadResult result = context.join().results().getFirst();
      return new Result(result.offset(), result.beforeWrite());
    }

    @Override
    public void close() {
      client.close();
    }
  }

  /** Passes each answer's token to the next call. */
  private static final class HttpClient implements SessionClient {
    private String token = "";

    @Override
    public Result sendCall(String key, Map<String, Object> event, boolean isRetry)
        throws Exception {
      Map<String, Object> body = new HashMap<>();
      body.put("reads", List.of(Map.of("view", "cards", "key", key)));
      body.put("timeout_ms", 20_000);
      body.put("session_token", token);
      if (event != null) {
        body.put("write", Map.of("stream", "payments", "event", event, "retry", isRetry));
      }
      JsonNode answer =
          fixture.callRoute(1, "POST", "/v1/context", JSON.writeValueAsString(body)).json();
      token = answer.get("session_token").asString();
      return Result.fromJson(answer.at("/results/0"));
    }
  }

  private record PythonClient(Process process) implements SessionClient {
    @Override
    public Result sendCall(String key, Map<String, Object> event, boolean isRetry)
        throws IOException {
      Map<String, Object> call =
          event == null ? Map.of("key", key) : Map.of("key", key, "event", event, "retry", isRetry);
      process.outputWriter(StandardCharsets.UTF_8).write(JSON.writeValueAsString(call) + "\n");
      process.outputWriter(StandardCharsets.UTF_8).flush();
      return Result.fromJson(JSON.readTree(process.inputReader(StandardCharsets.UTF_8).readLine()));
    }

    @Override
    public void close() {
      process.destroy();
    }
  }
}

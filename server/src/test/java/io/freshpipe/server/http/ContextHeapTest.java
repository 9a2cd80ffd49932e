package io.freshpipe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.Features;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ValueTag;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Large requests for context, and large answers, on a small heap. No read is ever answered. */
class ContextHeapTest {
  private final HeapBudget budget = new HeapBudget(64 << 20);
  private final Router router = new Router();
  private final ContextRoutes routes;

  @AutoClose
  private final UnreachableCluster cluster = UnreachableCluster.createCluster(builder -> builder);

  ContextHeapTest() throws IOException {
    RequestMemory memory = new RequestMemory(budget, Duration.ofMinutes(1));
    routes =
        new ContextRoutes(
            new FakeGateway(),
            GatewayClients.of(cluster.client()),
            new RequestMetrics(),
            Runnable::run,
            memory);
    routes.addRoutes(router);
  }

  @Test
  void bodyWithTooManyTokensIsRefused() {
    ApiResponse response = sendRead(300_000).join();

    assertThat(response.status().code()).isEqualTo(400);
    assertThat(new String(response.body(), UTF_8)).contains("500000");
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 100_000})
  void decodedValuesOfWaitingReadsCountAgainstTheShare(int objectCount) {
    List<CompletableFuture<ApiResponse>> responses =
        Stream.generate(() -> sendRead(objectCount)).limit(300_000 / objectCount + 1).toList();

    assertThat(responses.getFirst()).isNotDone();
    assertThat(new String(responses.getLast().join().body(), UTF_8))
        .contains("bytes of request bodies; nothing was applied");
  }

  @Test
  void answerBeyondTheLimitOfOneRequestKeepsTheWriteResult() {
    assertRefusedWithWriteResult(8 << 20, "INVALID_REQUEST");
  }

  @Test
  void answerThatFindsNoMemoryKeepsTheWriteResult() {
    budget.getAccount(HeapShare.UNENCODED_ANSWERS).setUsedBytes(64 << 20);

    assertRefusedWithWriteResult(100_000, "UNAVAILABLE");
  }

  private void assertRefusedWithWriteResult(int noteLength, String expectedCause) {
    String pipeline =
        """
        streams: {payments: {retention: 1d, fields: {card: string, note: string}, keys: {card: card}}}
        views: {notes: {version: 1, entity: card, features: {note: {stream: payments, function: last, value: note}}}}
        """;
    ViewDefinition view =
        PipelineCompiler.apply(Catalog.EMPTY, pipeline, 0).catalog().findView(1).definition();
    ByteWriter values = new ByteWriter();
    values.writeByte(ValueTag.STRING);
    values.writeString("n".repeat(noteLength));
    Features features = new Features(view, values.toByteArray());
    ReadResult result =
        new ReadResult(
            "notes",
            1,
            "c",
            ReadStatus.FRESH,
            OptionalLong.of(1),
            1,
            1,
            0,
            1,
            features,
            null,
            null);
    WriteResult write =
        new WriteResult(WriteStatus.ACCEPTED, 1, Map.of("card", 2L), null, false, false, 0);

    ApiResponse response =
        routes
            .encodeOrRefuse(
                new DecisionContext(List.of(result), 0, write),
                new ContextRoutes.AnswerOptions(
                    new RequestSession(new Session(), false), Set.of(), Json.MAPPER))
            .join();

    JsonNode body = Json.MAPPER.readTree(response.body());
    assertThat(response.reportsWrite()).isTrue();
    assertThat(body.at("/status").asString()).isEqualTo("REFUSED");
    assertThat(body.at("/write/status").asString()).isEqualTo(write.status().name());
    assertThat(body.at("/results/0/cause").asString()).isEqualTo(expectedCause);
  }

  private CompletableFuture<ApiResponse> sendRead(int objectCount) {
    byte[] body =
        """
        {"reads": [{"view": "v", "key": "k"}], "timeout_ms": 60000, "request": {"cart": [%s{}]}}
        """
            .formatted("{},".repeat(objectCount))
            .getBytes(UTF_8);
    ApiRequest request = new ApiRequest(Map.of(), body, Runnable::run, System.nanoTime());
    return CompletableFuture.completedFuture(request)
        .thenCompose(router.matchRequest(HttpMethod.POST, "/v1/context").handler()::handle)
        .exceptionally(ConnectionHandler::describeHandlerFailure);
  }
}

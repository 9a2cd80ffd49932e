package io.freshpipe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.json.ParsedEvent;
import io.freshpipe.server.network.ClientListener;
import io.freshpipe.server.network.NodeLoop;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writes through a gateway whose requests may take a third of 24 MiB. Its cluster rejects them. */
@Timeout(60)
public class RequestHeapTest {
  private static final HeapBudget BUDGET = new HeapBudget(24 << 20);
  private static final String CLUSTER_ERROR = "the event reached the cluster";

  private final EventLoopGroup loops = Sockets.createEventLoops("test", 2);
  private final Router router = new Router();
  private final AtomicInteger writeCount = new AtomicInteger();
  private volatile String address = "";
  private FreshpipeClient client;

  @BeforeEach
  void startCluster() throws IOException {
    NodeLoop loop = new NodeLoop(loops.next(), new SystemClock(), _ -> {});
    loop.startNode(() -> Long.MAX_VALUE);
    InetSocketAddress bound =
        (InetSocketAddress)
            ClientListener.bindListener(
                    loop,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    "test",
                    NodeSecurity.NONE,
                    (request, reply) -> reply.accept(answerRequest(request)))
                .localAddress();
    address = "localhost:" + bound.getPort();
    client = FreshpipeClient.builder().eventLoop(loops.next()).bootstrap(address).build();
    new EventRoutes(
            new FakeGateway(),
            GatewayClients.of(client),
            new RequestMetrics(),
            new RequestMemory(BUDGET, Duration.ofMinutes(1)))
        .addRoutes(router);
    new ContextRoutes(
            new FakeGateway(),
            GatewayClients.of(client),
            new RequestMetrics(),
            Runnable::run,
            new RequestMemory(BUDGET, Duration.ofMinutes(1)))
        .addRoutes(router);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void ignoredNestedObjectsTakeOnlyTheSizeOfTheirText() {
    String event = createEvent("\"ignored\":{" + repeatMember("{\"a\":{\"b\":{}}}", 100_000) + "}");

    assertThat(new String(writeEvents(event).body(), UTF_8)).contains(CLUSTER_ERROR);
  }

  @Test
  void requestFromBeforeALongPauseIsNotWritten() {
    ApiResponse response =
        writeEvents(createEvent("\"f1\":1"), System.nanoTime() - TimeUnit.SECONDS.toNanos(130));

    assertThat(response.status().code()).isEqualTo(503);
    assertThat(writeCount).hasValue(0);
  }

  @Test
  void decisionFromBeforeALongPauseIsNotSent() {
    ApiResponse response =
        sendRequest(
            "/v1/context",
            "{\"reads\": [{\"view\": \"v\"}], \"write\": {\"stream\": \"wide\", \"event\": %s}}"
                .formatted(createEvent("\"f1\":1")),
            System.nanoTime() - TimeUnit.SECONDS.toNanos(130));

    assertThat(new String(response.body(), UTF_8)).contains("no event was applied");
  }

  @Test
  void timeoutOfAWriteIncludesItsWaitForMemory() {
    HeapBudget.Account share = BUDGET.getAccount(HeapShare.SMALL_DECODED_REQUESTS);
    share.addBytes(24 << 20);
    try {
      ApiResponse response =
          sendRequest(
              "/v1/streams/wide/events?timeout_ms=100", createEvent("\"f1\":1"), System.nanoTime());

      assertThat(new String(response.body(), UTF_8)).contains(RequestMemory.TIMEOUT_REASON);
    } finally {
      share.addBytes(-(24 << 20));
    }
  }

  @Test
  void smallBodyWithLargeRecordsIsRefusedWhole() {
    assertTooLarge(createEvent("\"f999\":1").repeat(10_000));
  }

  @Test
  void onlyABodyThatCanNeverFitIsRefusedBesideManyRecentIds() {
    HeapBudget.Account ids = BUDGET.getAccount(HeapShare.RECENT_IDS);
    String smallerBody = createEvent("\"f999\":1").repeat(1000);
    ids.setUsedBytes(ids.getMaxBytes());
    try {
      assertTooLarge(createEvent("\"f999\":1").repeat(10_000));
      assertThat(new String(writeEvents(smallerBody).body(), UTF_8))
          .contains(RequestMemory.TIMEOUT_REASON);
    } finally {
      ids.setUsedBytes(0);
    }
    assertThat(new String(writeEvents(smallerBody).body(), UTF_8)).contains(CLUSTER_ERROR);
  }

  @Test
  void eventWithTooManyPropertiesIsRefusedWhileItIsParsed() {
    assertTooLarge(createEvent(repeatMember("1", 100_000)));
    assertTooLarge(createEvent("\"merchant\":{" + repeatMember("1", 100_000) + "}"));
  }

  @Test
  void eventKeepsItsTextForAFieldThatIsAddedLater() {
    AtomicReference<RoutingTable> table = new AtomicReference<>(createTable(1, address));
    EventEncoder encoder = new EventEncoder(table::get, System::currentTimeMillis);
    String event =
        createEvent("\"merchant\" : {\"é\":{}, \"id\":7, " + repeatMember("1", 100) + "}");
    for (String text : List.of(" [{}, " + event + "]", " {}\n" + event, "broken\n " + event)) {
      table.set(createTable(1, address));
      EncodedEvent early = encodeLastEvent(encoder, text);
      table.set(createTable(2, address));

      assertThat(early.estimateHeapBytes()).isLessThan(2L * event.length());
      assertThat(encoder.encodeAgain(early).getRecords().getFirst().bytes())
          .isEqualTo(encodeLastEvent(encoder, text).getRecords().getFirst().bytes())
          .isNotEqualTo(early.getRecords().getFirst().bytes());
    }
  }

  public static EncodedEvent encodeValidEvent() {
    RoutingTable table = createTable(1, "");
    return encodeLastEvent(
        new EventEncoder(() -> table, System::currentTimeMillis), createEvent("\"other\":1"));
  }

  private static EncodedEvent encodeLastEvent(EventEncoder encoder, String body) {
    return EventBatchParser.<EncodedEvent>parseBatch(
            body.getBytes(UTF_8),
            _ -> {},
            _ -> 0,
            parsed ->
                encoder.encode(
                    "wide",
                    parsed instanceof ParsedEvent.Valid valid ? valid.properties() : Map.of()))
        .getLast();
  }

  private void assertTooLarge(String body) {
    ApiResponse response = writeEvents(body);
    assertThat(response.status().code()).isEqualTo(413);
    assertThat(new String(response.body(), UTF_8))
        .contains(BUDGET.getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes() + " bytes");
    assertThat(writeCount).hasValue(0);
  }

  private ApiResponse writeEvents(String body) {
    return writeEvents(body, System.nanoTime());
  }

  private ApiResponse writeEvents(String body, long receivedNanos) {
    return sendRequest("/v1/streams/wide/events", body, receivedNanos);
  }

  private ApiResponse sendRequest(String uri, String body, long receivedNanos) {
    Router.Match match = router.matchRequest(HttpMethod.POST, uri);
    return match
        .handler()
        .handle(
            new ApiRequest(match.parameters(), body.getBytes(UTF_8), Runnable::run, receivedNanos))
        .exceptionally(ConnectionHandler::describeHandlerFailure)
        .join();
  }

  private static String createEvent(String properties) {
    return "{\"event_id\":1,\"event_time\":%d,\"f0\":1,%s}\n"
        .formatted(System.currentTimeMillis(), properties);
  }

  private static String repeatMember(String value, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "\"m" + index + "\":" + value)
        .collect(Collectors.joining(","));
  }

  private Response answerRequest(Request request) {
    if (request instanceof Request.GetRouting) {
      return new Response.Routing(
          request.requestId(), System.currentTimeMillis(), createTable(1000, address));
    }
    writeCount.addAndGet(request instanceof Request.Write ? 1 : 0);
    return new Response.Failure(
        request.requestId(), ErrorCode.INVALID_REQUEST, 1, 0, CLUSTER_ERROR);
  }

  private static RoutingTable createTable(int fieldCount, String address) {
    return createTable(fieldCount, address, 1);
  }

  static RoutingTable createTable(int fieldCount, String address, int partitionCount) {
    StreamSchema schema =
        new StreamSchema(
            1,
            "wide",
            Duration.ofDays(1).toMillis(),
            IntStream.range(0, fieldCount)
                .mapToObj(
                    index ->
                        new StreamSchema.Field(
                            index == 1 ? "merchant.id" : "f" + index, FieldType.LONG))
                .toList(),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of());
    ClusterMetadata initial =
        InitialMetadata.createMetadata(
            "test",
            IntStream.rangeClosed(1, 3)
                .mapToObj(
                    id ->
                        new NodeInfo(
                            new NodeAddress(id, address, address, address, address),
                            "machine" + id,
                            "zone"))
                .toList(),
            partitionCount);
    return new ClusterMetadata(
            2,
            "test",
            initial.nodes(),
            initial.metadataPlacement(),
            initial.partitions(),
            new Catalog(List.of(schema), List.of(), 1),
            Map.of(),
            List.of())
        .toRoutingTable();
  }
}

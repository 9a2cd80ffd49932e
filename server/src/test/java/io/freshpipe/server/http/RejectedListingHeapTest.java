package io.freshpipe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.network.ClientListener;
import io.freshpipe.server.network.NodeLoop;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Each partition has one large invalid record, with a lower id than the partitions before it. */
@Timeout(60)
class RejectedListingHeapTest {
  private static final int PARTITION_COUNT = 4;
  private static final int VALUE_BYTES = 5 << 20;

  private final EventLoopGroup loops = Sockets.createEventLoops("test", 2);
  private final EventLoop eventLoop = loops.next();
  private final NodeLoop loop = new NodeLoop(eventLoop, new SystemClock(), _ -> {});
  private final FakeGateway gateway = new FakeGateway();
  private final Router router = new Router();
  private final AtomicInteger pendingPageCount = new AtomicInteger();
  private final AtomicInteger maxPendingPageCount = new AtomicInteger();
  private final byte[] value = "x".repeat(VALUE_BYTES).getBytes(UTF_8);
  private volatile String address = "";
  private FreshpipeClient client;

  @AfterEach
  void stopCluster() {
    if (client != null) {
      client.close();
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void concurrentListingsRequestOnlyThePagesThatFit() throws IOException {
    startCluster(256 << 20);

    for (var listing : Stream.generate(this::startListing).limit(6).toList()) {
      JsonNode page = Json.MAPPER.readTree(listing.join().body());
      assertThat(page.findValuesAsString("id")).containsExactly("1");
      assertThat(page.path("record_count").asInt()).isEqualTo(PARTITION_COUNT);
      assertThat(page.path("has_more").asBoolean()).isTrue();
    }

    // The client can send one query to each of three replicas.
    assertThat(maxPendingPageCount.get()).isBetween(1, 3);
  }

  @Test
  void recordOfAnEarlierReleaseIsListedWithoutItsErasedKey() throws IOException {
    startCluster(256 << 20);
    Erasure erasure =
        new Erasure(0, "card", 1, Erasure.hashKey(1, "4711".getBytes(UTF_8), 0, 4), 4, 2, 3);
    gateway.catalog = Catalog.EMPTY.withErasures(Erasures.NONE.addErasures(List.of(erasure), 1));
    gateway.rejectedResult =
        new RejectedResult.Page(
            createPage(1, "{\"f0\":4711}".getBytes(UTF_8)).entries(),
            new RejectedStore.Usage(1, 1, 100, 1));

    JsonNode page = Json.MAPPER.readTree(startListing().join().body());

    assertThat(page.findValuesAsString("value").getFirst()).isEqualTo("{\"f0\":\"**\"}");
  }

  @Test
  void pageThatCanNeverFitIsRefused() throws IOException {
    startCluster(32 << 20);

    ApiResponse response = startListing().join();

    assertThat(response.status().code()).isEqualTo(503);
    assertThat(new String(response.body(), UTF_8)).contains("larger heap");
  }

  @Test
  void encodingAllocatesOnlyWhatItCounts() {
    new SplittableRandom(1).nextBytes(value);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    JsonNode encoded = encodeValue(value);
    AtomicLong countedBytes = new AtomicLong();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    RejectedPageEncoder.encodePage(createPage(1, value), countedBytes::addAndGet);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(countedBytes.get());
    assertThat(encoded.findValue("value_base64").binaryValue()).isEqualTo(value);
  }

  @Test
  void surrogatePairsSurviveBufferBoundaries() {
    String text = "\"😀😀".repeat(20_000);

    JsonNode encoded = encodeValue(text.getBytes(UTF_8));

    assertThat(encoded.findValuesAsString("value")).containsExactly(text);
    assertThat(encoded.findValues("value_base64")).isEmpty();
  }

  private static JsonNode encodeValue(byte[] bytes) {
    return Json.MAPPER.readTree(
        RejectedPageEncoder.encodePage(createPage(1, bytes), _ -> {}).body());
  }

  private static RejectedPage createPage(long id, byte[] bytes) {
    RejectedEntry entry =
        new RejectedEntry(id, 0, new RejectedRecord(id, "client", "reason", bytes));
    return new RejectedPage(List.of(entry), id, id, 1, bytes.length);
  }

  private void startCluster(long heapBytes) throws IOException {
    loop.startNode(() -> Long.MAX_VALUE);
    InetSocketAddress bound =
        (InetSocketAddress)
            ClientListener.bindListener(
                    loop,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    "test",
                    NodeSecurity.NONE,
                    this::answerRequest)
                .localAddress();
    address = "localhost:" + bound.getPort();
    client = FreshpipeClient.builder().eventLoop(loops.next()).bootstrap(address).build();
    gateway.rejectedResult =
        new RejectedResult.Page(List.of(), new RejectedStore.Usage(1, 0, 0, 0));
    RequestMemory memory = new RequestMemory(new HeapBudget(heapBytes), Duration.ofMinutes(1));
    new RejectedRoutes(gateway, client, Runnable::run, memory).addRoutes(router);
  }

  private CompletableFuture<ApiResponse> startListing() {
    Router.Match match = router.matchRequest(HttpMethod.GET, "/v1/streams/wide/rejected");
    return match
        .handler()
        .handle(new ApiRequest(match.parameters(), new byte[0], Runnable::run, System.nanoTime()))
        .exceptionally(ConnectionHandler::describeHandlerFailure);
  }

  private void answerRequest(Request request, Consumer<Response> reply) {
    if (request instanceof Request.GetRouting) {
      reply.accept(
          new Response.Routing(
              request.requestId(),
              System.currentTimeMillis(),
              RequestHeapTest.createTable(1, address, PARTITION_COUNT)));
    } else if (request instanceof Request.ListRejected list) {
      answerQuery(
          list, page -> reply.accept(new Response.RejectedRecords(list.requestId(), 1, page)));
    }
  }

  private void answerQuery(Request.ListRejected list, Consumer<RejectedPage> reply) {
    long id = (long) PARTITION_COUNT - list.partition();
    if (id <= list.query().afterId()) {
      reply.accept(new RejectedPage(List.of(), list.query().maxListedId(), id, 1, VALUE_BYTES));
      return;
    }
    maxPendingPageCount.accumulateAndGet(pendingPageCount.incrementAndGet(), Math::max);
    Runnable sendPage =
        () -> {
          pendingPageCount.decrementAndGet();
          reply.accept(createPage(id, value));
        };
    var _ = eventLoop.schedule(sendPage, 20, TimeUnit.MILLISECONDS);
  }
}

package io.freshpipe.client;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FreshpipeClientTest {
  private LoopbackNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new LoopbackNode();
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  private FreshpipeClient.Builder createBuilder() {
    return FreshpipeClient.builder().bootstrap(node.getUrl()).authToken(LoopbackNode.TOKEN);
  }

  @Test
  void timeoutOfADecisionStartsAtTheCall() throws InterruptedException {
    List<KeyRead> reads = List.of(KeyRead.ofEvent("cards"));
    ReadOptions options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(20));
    Semaphore loopGate = new Semaphore(0);
    List<CompletableFuture<DecisionContext>> queuedCalls;
    try (FreshpipeClient client = createBuilder().connect()) {
      client.getEventLoop().execute(loopGate::acquireUninterruptibly);
      queuedCalls =
          IntStream.range(0, 1024)
              .mapToObj(
                  i ->
                      client.decide(
                          client.encode("payments", createEvent("e" + i)), reads, options))
              .toList();
      Thread.sleep(40);
      DecisionContext refusal =
          client
              .decide(client.encode("payments", createEvent("refused")), reads, options)
              .getNow(null);
      loopGate.release();

      assertThat(refusal.write().error()).contains("not sent", "queue of calls");
      assertThat(refusal.getStatus()).isEqualTo(ReadStatus.REFUSED);
    }

    for (CompletableFuture<DecisionContext> call : queuedCalls) {
      assertThat(call.join().results().get(0).error()).contains("the client is overloaded");
      assertThat(call.join().write().status()).isEqualTo(WriteStatus.UNKNOWN);
    }
    assertThat(node.recordCount).hasValue(1024);
  }

  @Test
  void writesThroughASmallBufferThenReadsAndBackfills() {
    try (FreshpipeClient client = createBuilder().maxBufferedBytes(64 << 10).connect()) {
      List<CompletableFuture<WriteResult>> futures =
          IntStream.range(0, 5000)
              .mapToObj(i -> client.write("payments", createEvent("e" + i, "device_id", i)))
              .toList();
      assertThat(futures).allMatch(future -> future.join().status() == WriteStatus.ACCEPTED);
      assertThat(
              client.readBlocking(List.of(new KeyRead("cards", "c-1"))).results().get(0).offset())
          .isEqualTo(10_000);
      Backfill backfill = client.beginBackfill();
      List<EncodedEvent> rows =
          List.of(
              backfill.encode("payments", createEvent("old")),
              backfill.encode(
                  "payments", createEvent("new", "event_time", backfill.getStartTimeMillis() + 1)));
      assertThat(backfill.write(rows).join())
          .extracting(WriteResult::status)
          .containsExactly(WriteStatus.ACCEPTED, WriteStatus.REJECTED);
      assertThat(client.getMetrics().bufferedBytes()).isZero();
    }
  }

  @Test
  void backfillRejectsALiveEncodingThatIsDatedAfterTheImportBegan() {
    try (FreshpipeClient client = createBuilder().connect()) {
      Backfill backfill = client.beginBackfill();
      long startTime = backfill.getStartTimeMillis();

      List<WriteResult> results =
          backfill
              .write(
                  List.of(
                      client.encode("payments", createEvent("old", "event_time", startTime)),
                      client.encode("payments", createEvent("new", "event_time", startTime + 1))))
              .join();

      assertThat(results)
          .extracting(WriteResult::status)
          .containsExactly(WriteStatus.ACCEPTED, WriteStatus.REJECTED);
      assertThat(results.get(1).error()).contains("after the import began");
    }
  }

  @Test
  void writeBeforeTheFirstRoutingTableWaitsForIt() {
    try (FreshpipeClient client = createBuilder().build()) {
      assertThat(client.writeBlocking("payments", createEvent("a")).status())
          .isEqualTo(WriteStatus.ACCEPTED);
    }
  }

  @Test
  void closedConnectionIsResetSoThatTheKernelDiscardsItsUnsentWrites() throws InterruptedException {
    createBuilder().connect().close();

    assertThat(node.connectionErrors.take()).isInstanceOf(SocketException.class);
  }

  @Test
  void viewIsUnknownOnlyIfAMetadataLeaderConfirmsThat() {
    try (FreshpipeClient client = createBuilder().connectTimeout(Duration.ofSeconds(2)).connect()) {
      ThrowingCallable explain =
          () -> Explanation.fetch(client, new KeyRead("new", "c-1"), 1, 1, Map.of());
      assertThatThrownBy(explain).isInstanceOf(IllegalArgumentException.class);
      node.hasMetadataLeader = false;

      assertThatThrownBy(explain).hasMessageContaining("the catalog may be outdated");
    }
  }

  @Test
  void versionIsNotRefusedWhileItsReadyStateSpreads() throws Exception {
    RoutingTable ready = Fixtures.createTable(2, nodeId -> node.getAddress());
    ViewEntry replaying = ready.catalog().views().get(0).withState(ViewState.REPLAYING, null);
    node.table =
        new RoutingTable(
            1, ready.nodes(), ready.replicas(), ready.catalog().withViews(List.of(replaying)));
    try (FreshpipeClient client = createBuilder().connect()) {
      node.nextTable = ready;

      assertThat(ViewLookup.fetchTable(client, List.of(new ViewLookup.Version("cards", 1))))
          .matches(table -> table.metadataVersion() == 2);
    }
  }

  @Test
  void fullBufferAndCloseGiveUnknown() {
    node.ignoresWrites = true;
    FreshpipeClient client = createBuilder().maxBufferedBytes(1).maxBlock(Duration.ZERO).connect();
    CompletableFuture<WriteResult> pending = client.write("payments", createEvent("a"));
    assertThat(client.writeBlocking("payments", createEvent("b")).error()).contains("buffer");
    client.close();
    assertThat(pending.join().status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThatThrownBy(() -> client.writeBlocking("payments", createEvent("c")))
        .hasMessage("the client is closed");
  }

  @Test
  void connectDoesNotWaitForASilentUrl() throws IOException {
    // It never accepts, and the connect timeout exceeds the test's.
    try (ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        FreshpipeClient client =
            FreshpipeClient.builder()
                .bootstrap("http://127.0.0.1:" + silentServer.getLocalPort(), node.getUrl())
                .authToken(LoopbackNode.TOKEN)
                .connectTimeout(Duration.ofSeconds(100))
                .connect()) {
      assertThat(client.getRoutingTable().nodes()).isNotEmpty();
    }
  }

  @Test
  void localNodeNeedsNoSocket() {
    RoutingTable table = Fixtures.createTable(1, nodeId -> "local:1");
    try (FreshpipeClient owner = createBuilder().connect();
        FreshpipeClient client =
            FreshpipeClient.builder()
                .bootstrap("local:1")
                .eventLoop(owner.getEventLoop(), NioSocketChannel.class)
                .localNode(
                    "test",
                    (request, reply) ->
                        owner
                            .getEventLoop()
                            .execute(
                                () ->
                                    reply.accept(
                                        request instanceof Request.Write
                                            ? new Response.Written(
                                                request.requestId(), 7, 0, new BitSet())
                                            : new Response.Routing(
                                                request.requestId(),
                                                Fixtures.CLUSTER_TIME,
                                                table))))
                .connect()) {
      assertThat(client.writeBlocking("payments", createEvent("a")).offsets())
          .isEqualTo(Map.of("card", 7L));
    }
  }

  @Test
  void connectNamesTheCauseOfAFailure() {
    assertThatThrownBy(() -> createBuilder().authToken("wrong").connect())
        .hasMessageContaining("handshake failed: invalid token");
    assertThatThrownBy(() -> FreshpipeClient.builder().bootstrap("no-port").connect())
        .hasMessageContaining("host:port");
    assertThatThrownBy(
            () -> FreshpipeClient.builder().bootstrap(node.getUrl() + "missing").connect())
        .hasMessageContaining("HTTP 404");
  }

  @Test
  void clientRefusesAnotherClusterAtTheSameAddress() throws IOException {
    try (FreshpipeClient client = createBuilder().connect()) {
      node.clusterId = "rebuilt";
      WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(200));
      WriteResult result;
      do {
        result = client.write(client.encode("payments", createEvent("a")), options).join();
        assertThat(result.status()).isEqualTo(WriteStatus.UNKNOWN);
      } while (!result.error().contains("cluster_id 'rebuilt'"));
      assertThat(node.recordCount).hasValue(0);
    }
  }

  @Test
  void connectsWhileTheCommonPoolIsBusy() throws InterruptedException {
    int threadCount = ForkJoinPool.getCommonPoolParallelism();
    CountDownLatch started = new CountDownLatch(threadCount);
    Semaphore permits = new Semaphore(0);
    for (int i = 0; i < threadCount; i++) {
      ForkJoinPool.commonPool()
          .execute(
              () -> {
                started.countDown();
                permits.acquireUninterruptibly();
              });
    }
    started.await();
    try (FreshpipeClient client =
        FreshpipeClient.builder()
            .bootstrap(node.getAddress())
            .authToken(LoopbackNode.TOKEN)
            .connect()) {
      assertThat(client.getRoutingTable().metadataVersion()).isEqualTo(1);
    } finally {
      permits.release(threadCount);
    }
  }

  @Test
  void burstToAStalledPartitionBlocksNoOtherKey() {
    try (FreshpipeClient client = createBuilder().maxBufferedBytes(100_000).connect()) {
      String note = "x".repeat(9000);
      EncodedEvent stalled = client.encode("payments", createEvent("a", "note", note));
      node.stalledPartition = stalled.getRecords().get(0).partition();
      List<CompletableFuture<WriteResult>> burst = new ArrayList<>(List.of(client.write(stalled)));
      EncodedEvent healthy =
          client.encode(
              "payments", createEvent("b", "card_id", null, "device_id", 4, "note", note + note));
      client.write(healthy).join();
      IntStream.range(0, 9).forEach(i -> burst.add(client.write(stalled)));

      assertThat(
              client
                  .write(healthy, WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)))
                  .join()
                  .status())
          .isEqualTo(WriteStatus.ACCEPTED);
      assertThat(burst.get(9).join().error()).contains("stalled");
      assertThat(burst.get(0)).isNotDone();
      // On the event loop, close does not wait for the stalled writes.
      client.getEventLoop().execute(client::close);
    }
  }

  @Test
  void sourcesEventIsValidatedByTheRecreatedStream() {
    defineSourceStream(1, FieldType.LONG);
    try (FreshpipeClient client = createBuilder().connect();
        DeclaredSource source = client.openSource("payments", "east", Duration.ZERO)) {
      defineSourceStream(2, FieldType.STRING);

      assertThat(source.write(createEvent("a")).join().status()).isEqualTo(WriteStatus.ACCEPTED);
    }
  }

  private void defineSourceStream(int streamId, FieldType keyType) {
    StreamSchema stream =
        new StreamSchema(
            streamId,
            "payments",
            Duration.ofDays(1).toMillis(),
            List.of(new StreamSchema.Field("card_id", keyType)),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of("east"));
    node.table =
        new RoutingTable(
            streamId,
            node.table.nodes(),
            node.table.replicas(),
            new Catalog(List.of(stream), List.of(), 1));
  }

  @Test
  void tlsContextVerifiesHostNames() {
    assertThat(
            Credentials.NONE
                .createSslContext(null)
                .newEngine(ByteBufAllocator.DEFAULT)
                .getSSLParameters()
                .getEndpointIdentificationAlgorithm())
        .isEqualTo("HTTPS");
  }

  @ParameterizedTest
  @CsvSource({"PT0S, false", "PT60S, true"})
  void closeSendsBufferedWrites(Duration maxBlock, boolean isInterrupted) {
    // The write is still buffered, since the client has no routing table yet.
    FreshpipeClient client = createBuilder().maxBlock(maxBlock).build();
    CompletableFuture<WriteResult> result = client.write("payments", createEvent("a"));
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }

    client.close();

    assertThat(Thread.interrupted()).isEqualTo(isInterrupted);
    assertThat(result.join().status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void closeWaitsForPendingDecisions() {
    // The decision is still unsent, since the client has no routing table yet.
    FreshpipeClient client = createBuilder().build();
    CompletableFuture<DecisionContext> decision =
        client.decide(
            client.encode("payments", createEvent("a")),
            List.of(),
            ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(30)));

    client.close();

    assertThat(decision.join().write().status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void closeEndsABlockedExplanation() throws InterruptedException {
    FreshpipeClient client = createBuilder().connect();
    FutureTask<Explanation> explanation =
        new FutureTask<>(() -> client.explain(new KeyRead("cards", "c-1"), 1, 1, Map.of()));
    new Thread(explanation).start();
    node.scans.take();

    client.close();

    assertThatThrownBy(explanation::get).hasRootCauseMessage("the client is closed");
  }

  @Test
  void explainRefusesToBlockTheEventLoop() {
    try (FreshpipeClient client = createBuilder().connect()) {
      FutureTask<Explanation> explanation =
          new FutureTask<>(() -> client.explain(new KeyRead("cards", "c-1"), 1, 1, Map.of()));
      client.getEventLoop().execute(explanation);

      assertThatThrownBy(explanation::get).hasMessageContaining("would deadlock");
    }
  }

  @Test
  void connectWaitsForTheNodeOfAUrlUntilItsTimeout() {
    node.unavailableCount.set(2);
    try (FreshpipeClient client = createBuilder().connect()) {
      assertThat(client.getRoutingTable().nodes()).isNotEmpty();
    }
    node.unavailableCount.set(Long.MAX_VALUE);
    assertThatThrownBy(() -> createBuilder().connectTimeout(Duration.ofMillis(300)).connect())
        .hasMessageContaining("cannot bootstrap from");
  }

  @Test
  void writeOfAnInterruptedThreadNamesTheInterrupt() {
    try (FreshpipeClient client = createBuilder().connect()) {
      Thread.currentThread().interrupt();

      CompletableFuture<WriteResult> result = client.write("payments", createEvent("a"));

      assertThat(Thread.interrupted()).isTrue();
      assertThat(result.join().error()).contains("interrupted");
    }
  }

  @Test
  void cancelledWriteOfARejectedBatchDoesNotHoldTheWatermark() throws Exception {
    try (FreshpipeClient client = createBuilder().connect()) {
      SourceTracker tracker = new SourceTracker(Duration.ZERO, () -> 0);
      tracker.addBarrier(new Barrier(1, 1, 1, 1), 0);
      DeclaredSource source = new DeclaredSource(client, "payments", tracker, null);
      EncodedEvent event = client.encode("payments", createEvent("a"));
      List<EncodedEvent> batch = List.of(event, EncodedEvent.createInvalid("invalid"));

      // The event loop can finish a write before it is cancelled.
      boolean isCancelled = false;
      while (!isCancelled) {
        isCancelled =
            source.write(batch, WriteOptions.DEFAULT.withWholeBatchRejection()).cancel(false);
      }
      client.writeBlocking("payments", createEvent("b"));
      tracker.advanceTo(event.getEventTime());

      assertThat(
              tracker
                  .publishProgress()
                  .eventTimes()
                  .getValue(event.getRecords().get(0).partition()))
          .isEqualTo(event.getEventTime());
    }
  }
}

package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshpipe.client.FreshpipeException;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.server.http.RawConnection.Reply;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HttpListenerTest {
  private static final int MAX_BODY_BYTES = 100_000;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<ApiResponse> heldResponse = new CompletableFuture<>();
  private final CountDownLatch heldRequestArrived = new CountDownLatch(1);
  private final Router router = new Router();
  private final EventLoop eventLoop = Sockets.createEventLoops("test-http", 1).next();
  private final HeapBudget heapBudget = new HeapBudget(1 << 30);
  private HttpListener listener;

  @BeforeEach
  void startListener() throws IOException {
    router.addRoute(
        HttpMethod.POST,
        "/echo",
        request -> answerWith(new String(request.body(), StandardCharsets.UTF_8)));
    router.addRoute(
        HttpMethod.GET,
        "/names/{name}",
        request -> answerWith(request.getString("name") + "|" + request.findString("key")),
        "key");
    router.addRoute(
        HttpMethod.POST,
        "/held",
        _ -> {
          heldRequestArrived.countDown();
          return heldResponse;
        });
    listener = createListener(0, 100, LONG_TIMEOUT, LONG_TIMEOUT);
  }

  @AfterEach
  void closeListener() {
    listener.close();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void requestThatMeetsAClosedClientIsUnavailable() {
    ApiResponse response =
        ConnectionHandler.describeHandlerFailure(
            new CompletionException(new FreshpipeException("the client is closed")));

    assertThat(response.status()).isEqualTo(HttpResponseStatus.SERVICE_UNAVAILABLE);
  }

  @Test
  void pipelinedResponsesKeepRequestOrder() throws Exception {
    try (RawConnection connection = openConnection()) {
      connection.sendRequest("POST /held", new byte[0]);
      for (int index = 0; index < 200; index++) {
        connection.sendRequest("GET /names/n" + index, new byte[0]);
      }
      connection.shutdownOutput();
      heldRequestArrived.await();
      heldResponse.complete(ApiResponse.createText(HttpResponseStatus.OK, "first"));

      assertThat(connection.readReply().body()).isEqualTo("first");
      for (int index = 0; index < 200; index++) {
        assertThat(connection.readReply().body()).isEqualTo("n" + index + "|null");
      }
      assertThat(connection.isAtEnd()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /missing | 404 | no route matches /missing
      GET /echo | 405 | use POST
      GET /names/a?kye=1 | 400 | unknown query parameter 'kye'
      GET /names/a?key=1&key=2 | 400 | more than once
      GET /names/a?key=%zz | 400 | percent-encoding
      """)
  void routingErrorsAreJsonAndKeepTheConnection(String request, int status, String error)
      throws IOException {
    try (RawConnection connection = openConnection()) {
      connection.sendRequest(request, new byte[0]);
      Reply reply = connection.readReply();
      assertThat(reply.status()).isEqualTo(status);
      assertThat(reply.getError()).contains(error);

      connection.sendRequest("GET /names/a%2Fb+c?key=x;y%26%C3%A9", new byte[0]);
      assertThat(connection.readReply().body()).isEqualTo("a/b+c|x;y&é");
    }
  }

  @Test
  void headResponseHasNoBody() throws IOException {
    try (RawConnection connection = openConnection()) {
      connection.sendRequest("HEAD /names/a", new byte[0]);
      connection.sendRequest("GET /names/b", new byte[0]);
      assertThat(connection.readHead().headers()).containsEntry("content-length", "6");
      assertThat(connection.readReply().body()).isEqualTo("b|null");
    }
  }

  @Test
  void chunkedBodyFollowsContinueResponse() throws IOException {
    try (RawConnection connection = openConnection()) {
      connection.sendText(
          "POST /echo HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
      assertThat(connection.readHead().status()).isEqualTo(100);
      connection.sendText("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
      assertThat(connection.readReply().body()).isEqualTo("abc");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "http://localhost:7001/echo, page.example, 200",
    "HTTPS://127.0.0.1/echo, localhost, 200",
    "http://page.example/echo, localhost, 403",
    "http://localhost/echo?x=1, localhost, 400"
  })
  void absoluteTargetReplacesTheHost(String target, String host, int status) throws IOException {
    assertThat(sendRequest("POST " + target, "x", "Host: " + host).status()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"'Transfer-Encoding: gzip, chunked', 501", "Host: localhost, 400"})
  void headerWithTwoReadingsIsRefused(String header, int status) throws IOException {
    try (RawConnection connection = openConnection()) {
      connection.sendText("POST /echo HTTP/1.1\r\nHost: localhost\r\n" + header + "\r\n\r\n");
      assertThat(connection.readReply().status()).isEqualTo(status);
    }
  }

  @Test
  void bodyLimitIsExact() throws IOException {
    assertThat(sendRequest("POST /echo", "x".repeat(MAX_BODY_BYTES)).body())
        .hasSize(MAX_BODY_BYTES);
    assertThat(sendRequest("POST /echo", "x".repeat(MAX_BODY_BYTES + 1)).status()).isEqualTo(413);
    assertThat(sendRequest("POST /echo", "x".repeat(8 << 20)).getError()).contains("100000 bytes");
  }

  @Test
  void bodyLimitAppliesAfterDecompression() throws IOException {
    try (RawConnection connection = openConnection()) {
      byte[] valid = compressText("x".repeat(MAX_BODY_BYTES));
      connection.sendRequest("POST /echo", valid, "Content-Encoding: gzip");
      assertThat(connection.readReply().body()).isEqualTo("x".repeat(MAX_BODY_BYTES));
      connection.sendRequest(
          "POST /echo", compressText("x".repeat(MAX_BODY_BYTES + 1)), "Content-Encoding: gzip");
      assertThat(connection.readReply().status()).isEqualTo(413);
      connection.sendRequest(
          "POST /echo", Arrays.copyOf(valid, valid.length - 4), "Content-Encoding: gzip");
      assertThat(connection.readReply().getError()).contains("not a complete gzip stream");
      byte[] separated =
          ByteBuffer.allocate(2 * valid.length + 1).put(valid).put((byte) '\n').put(valid).array();
      connection.sendRequest("POST /echo", separated, "Content-Encoding: gzip");
      assertThat(connection.readReply().getError()).contains("not a complete gzip stream");
    }
    assertThat(sendRequest("POST /echo", "x", "Content-Encoding: br").status()).isEqualTo(415);
  }

  @Test
  void bufferLimitRefusesOnlyLargeBodiesUntilBytesAreReleased() throws Exception {
    String largeBody = "x".repeat(MAX_BODY_BYTES);
    try (RawConnection holder = openConnection()) {
      holder.sendRequest("POST /held", largeBody.getBytes(StandardCharsets.UTF_8));
      heldRequestArrived.await();
      assertThat(sendRequest("POST /echo", largeBody).status()).isEqualTo(503);
      assertThat(sendRequest("POST /echo", "small").status()).isEqualTo(200);

      heldResponse.complete(ApiResponse.createText(HttpResponseStatus.OK, ""));
      holder.readReply();
      assertThat(sendRequest("POST /echo", largeBody).status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:7001, , 200",
    "127.0.0.1:7001, http://127.0.0.1:7001, 200",
    "[::1]:7001, , 200",
    "127.0.0.1:7001, http://127.0.0.1:8000, 403",
    "127.0.0.1:7001, https://page.example, 403",
    "127.0.0.1:7001, null, 403",
    "page.example:7001, http://page.example:7001, 403",
    "127.0.0.1.page.example, , 403"
  })
  void onlySameOriginRequestsReachLoopbackListener(String host, String origin, int status)
      throws IOException {
    Reply reply =
        sendRequest(
            "POST /echo",
            "x",
            "Host: " + host,
            origin == null ? "Accept: */*" : "Origin: " + origin);
    assertThat(reply.status()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"same-origin, 200", "same-site, 403", "none, 403"})
  void browserVouchesForTheOriginBehindAProxyThatReplacesHost(String site, int status)
      throws IOException {
    Reply reply =
        sendRequest(
            "POST /echo",
            "x",
            "Host: 127.0.0.1:7001",
            "Origin: https://proxy.example",
            "Sec-Fetch-Site: " + site);
    assertThat(reply.status()).isEqualTo(status);
  }

  @Test
  void unreadResponseRefusesOnlyLargeResponses() throws IOException {
    router.addRoute(HttpMethod.GET, "/large", _ -> answerWith("x".repeat(64 << 20)));
    try (RawConnection holder = openConnection()) {
      holder.sendRequest("GET /large", new byte[0]);
      assertThat(holder.readHead().status()).isEqualTo(200);
      assertThat(sendRequest("GET /large", "").status()).isEqualTo(503);
      assertThat(sendRequest("POST /echo", "small").status()).isEqualTo(200);
    }
    await().until(() -> sendRequest("POST /echo", "x".repeat(MAX_BODY_BYTES)).status() == 200);
  }

  @Test
  void unreadSmallResponsesCloseTheirConnectionAboveTheLimit() throws IOException {
    router.addRoute(HttpMethod.GET, "/large", _ -> answerWith("x".repeat(64 << 20)));
    router.addRoute(HttpMethod.GET, "/small", _ -> answerWith("x".repeat(30_000)));
    try (RawConnection holder = openConnection();
        RawConnection pipelining = openConnection()) {
      holder.sendRequest("GET /large", new byte[0]);
      assertThat(holder.readHead().status()).isEqualTo(200);
      String request = "GET /small HTTP/1.1\r\nHost: localhost\r\n\r\n";
      pipelining.sendText(request.repeat(1000));

      await()
          .atMost(LONG_TIMEOUT.dividedBy(2))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> pipelining.sendText(request))
                      .isInstanceOf(IOException.class));
      assertThat(sendRequest("GET /small", "").body()).hasSize(30_000);
    }
  }

  @Test
  void malformedHttpGetsJsonError() throws IOException {
    assertThat(sendRequest("GET /names/" + "x".repeat(20_000), "").status()).isEqualTo(414);
    assertThat(sendRequest("GET /names/a", "", "Cookie: " + "x".repeat(20_000)).status())
        .isEqualTo(431);
    try (RawConnection connection = openConnection()) {
      connection.sendText("not http\r\n\r\n");
      assertThat(connection.readReply().getError()).contains("not valid HTTP");
      assertThat(connection.isAtEnd()).isTrue();
    }
  }

  @Test
  void newConnectionReplacesTheLongestIdleOneAtTheLimit() throws IOException {
    try (HttpListener limited = createListener(0, 2, LONG_TIMEOUT, LONG_TIMEOUT);
        RawConnection first = new RawConnection(limited.getPort());
        RawConnection second = new RawConnection(limited.getPort())) {
      for (RawConnection connection : new RawConnection[] {second, first}) {
        connection.sendRequest("GET /names/a", new byte[0]);
        connection.readReply();
      }
      assertThat(RawConnection.callOnce(limited.getPort(), "GET /names/a", "").status())
          .isEqualTo(200);
      assertThat(second.isAtEnd()).isTrue();
      first.sendRequest("GET /names/a", new byte[0]);
      assertThat(first.readReply().status()).isEqualTo(200);
    }
  }

  @Test
  void connectionLimitRefusesOnlyWhileAllConnectionsAreServed() throws Exception {
    try (HttpListener limited = createListener(0, 1, LONG_TIMEOUT, LONG_TIMEOUT)) {
      try (RawConnection first = new RawConnection(limited.getPort())) {
        first.sendRequest("POST /held", new byte[0]);
        heldRequestArrived.await();
        assertThat(RawConnection.callOnce(limited.getPort(), "GET /names/a", "").getError())
            .contains("limit of 1 HTTP connections");
        heldResponse.complete(ApiResponse.createText(HttpResponseStatus.OK, ""));
        assertThat(first.readReply().status()).isEqualTo(200);
      }
      await()
          .until(
              () -> RawConnection.callOnce(limited.getPort(), "GET /names/a", "").status() == 200);
    }
  }

  @Test
  void incompleteBodyTimesOut() throws IOException {
    try (HttpListener limited = createListener(0, 10, Duration.ofMillis(50), LONG_TIMEOUT);
        RawConnection connection = new RawConnection(limited.getPort())) {
      connection.sendText(
          "POST /echo HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\nabc");
      assertThat(connection.readReply().status()).isEqualTo(408);
    }
  }

  @Test
  void idleConnectionIsClosed() throws IOException {
    try (HttpListener limited = createListener(0, 10, LONG_TIMEOUT, Duration.ofMillis(50));
        RawConnection connection = new RawConnection(limited.getPort())) {
      assertThat(connection.isAtEnd()).isTrue();
    }
  }

  @Test
  void occupiedPortIsNamedInError() {
    assertThatThrownBy(() -> createListener(listener.getPort(), 1, LONG_TIMEOUT, LONG_TIMEOUT))
        .hasMessageContaining(":" + listener.getPort());
  }

  private HttpListener createListener(
      int port, int maxConnections, Duration requestTimeout, Duration idleTimeout)
      throws IOException {
    HttpLimits limits =
        new HttpLimits(
            MAX_BODY_BYTES, 150_000, maxConnections, requestTimeout, idleTimeout, heapBudget);
    return new HttpListener(
        eventLoop,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        NodeSecurity.NONE,
        limits,
        router,
        ForkJoinPool.commonPool(),
        new RequestMetrics());
  }

  private RawConnection openConnection() throws IOException {
    return new RawConnection(listener.getPort());
  }

  private Reply sendRequest(String methodAndPath, String body, String... headers)
      throws IOException {
    return RawConnection.callOnce(listener.getPort(), methodAndPath, body, headers);
  }

  private static CompletableFuture<ApiResponse> answerWith(String text) {
    return CompletableFuture.completedFuture(ApiResponse.createText(HttpResponseStatus.OK, text));
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }
}

package io.freshpipe.server.network;

import static io.freshpipe.server.network.PeerNetworkingTest.readFrame;
import static io.freshpipe.server.network.PeerNetworkingTest.writeFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.server.security.NodeSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientListenerTest {
  @TempDir Path root;
  private final AtomicInteger requestCount = new AtomicInteger();
  private TestNode node;
  private Socket socket;

  /**
   * Answers an Inspect with a message whose length is the request's partition, and a Read with 1
   * MiB.
   */
  @BeforeEach
  void startListener() throws IOException {
    node = new TestNode(root, "test", 1, 0);
    int port =
        TestNode.getPort(
            ClientListener.bindListener(
                node.loop,
                TestNode.createLoopbackAddress(0),
                "test",
                NodeSecurity.NONE,
                (request, reply) -> {
                  requestCount.incrementAndGet();
                  if (request instanceof Request.Read read) {
                    reply.accept(
                        new Response.Context(
                            read.requestId(), 1, 1, 0, 0, 0, Stage.LOG, null, new byte[1 << 20]));
                    return;
                  }
                  reply.accept(
                      new Response.Failure(
                          request.requestId(),
                          ErrorCode.UNAVAILABLE,
                          0,
                          0,
                          "x".repeat(((Request.Inspect) request).partition())));
                }));
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
  }

  @AfterEach
  void stopListener() throws IOException {
    socket.close();
    node.close();
  }

  @Test
  void answersOneFrameOfRequestsWithOneFrame() throws IOException {
    completeHandshake();
    sendRequests(3, 1);
    ByteReader responses = new ByteReader(readFrame(socket));
    for (int requestId = 0; requestId < 3; requestId++) {
      assertThat(WireCodec.readResponse(responses).requestId()).isEqualTo(requestId);
    }
  }

  @Test
  void refusesAWrongHelloWithAReason() throws IOException {
    writeFrame(socket, new byte[12]);
    assertThat(Handshake.readReply(new ByteReader(readFrame(socket)))).isNotEmpty();
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesOnAnOversizedFrameBeforeItArrives() throws IOException {
    completeHandshake();
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(Integer.BYTES).putInt(WireCodec.MAX_FRAME_BYTES + 1).array());
    assertThatIOException().isThrownBy(() -> readFrame(socket));
  }

  @Test
  void closesOnAMalformedRequest() throws IOException {
    completeHandshake();
    writeFrame(socket, new byte[] {99, 1});
    assertThatIOException().isThrownBy(() -> readFrame(socket));
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void boundsTheResponsesOfAClientThatDoesNotRead() throws IOException {
    completeHandshake();
    sendRequests(1000, 1 << 20);
    await().until(() -> requestCount.get() > 0);
    // The loop runs this callback only after it has finished with the frame.
    CompletableFuture<Integer> servedCount =
        CompletableFuture.supplyAsync(requestCount::get, node.loop);
    assertThat(servedCount.join()).isLessThan(100);
  }

  @Test
  void readsNoRequestsUntilTheClientReadsItsResponses() throws IOException {
    int largeResponseCount = 24;
    completeHandshake();
    sendRequests(largeResponseCount, 1 << 20);
    await().until(() -> requestCount.get() == largeResponseCount);
    sendRequests(1, 1);
    await().during(Duration.ofMillis(300)).until(() -> requestCount.get() == largeResponseCount);

    for (int i = 0; i <= largeResponseCount; i++) {
      readFrame(socket);
    }
    assertThat(requestCount).hasValue(largeResponseCount + 1);
  }

  @Test
  void refusesLargeAnswersInsteadOfClosingTheConnection() throws IOException {
    completeHandshake();
    ByteWriter requests = new ByteWriter();
    for (int requestId = 0; requestId < 200; requestId++) {
      WireCodec.writeRequest(
          new Request.Read(requestId, 0, "view", 1, new byte[1], 0, false, 0), requests);
    }
    writeFrame(socket, requests.toByteArray());
    await().until(() -> requestCount.get() == 200);

    Response last = null;
    while (last == null || last.requestId() < 199) {
      for (ByteReader frame = new ByteReader(readFrame(socket)); frame.hasRemaining(); ) {
        last = WireCodec.readResponse(frame);
      }
    }
    assertThat(((Response.Failure) last).code()).isEqualTo(ErrorCode.OVERLOADED);
  }

  private void completeHandshake() throws IOException {
    ByteWriter hello = new ByteWriter();
    Handshake.writeHello(null, hello);
    writeFrame(socket, hello.toByteArray());
    assertThat(Handshake.readReply(new ByteReader(readFrame(socket)))).isNull();
  }

  private void sendRequests(int count, int responseBytes) throws IOException {
    ByteWriter requests = new ByteWriter();
    for (int requestId = 0; requestId < count; requestId++) {
      WireCodec.writeRequest(new Request.Inspect(requestId, responseBytes), requests);
    }
    writeFrame(socket, requests.toByteArray());
  }
}

package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class KafkaLimitsTest {
  private static final int MAX_BYTES = 1000;

  private final FakeBackend backend = new FakeBackend();
  private KafkaServer server;

  @BeforeEach
  void startServer() throws IOException {
    backend.setPorts(1, 2, 3);
    server =
        new KafkaServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            backend,
            KafkaAuthenticator.ALLOW_ALL,
            _ -> {},
            new KafkaLimits(
                MAX_BYTES, MAX_BYTES, MAX_BYTES, 2, Duration.ofSeconds(1), Duration.ofMinutes(5)));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {MAX_BYTES + 1, 0, -1})
  void closesAConnectionWithAnInvalidRequestLength(int length) throws IOException {
    try (Socket socket = openSocket()) {
      new DataOutputStream(socket.getOutputStream()).writeInt(length);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void refusesConnectionsOverTheLimit() throws IOException {
    try (Socket first = openSocket();
        Socket second = openSocket()) {
      for (Socket socket : List.of(first, second)) {
        sendEvent(socket, 0);
        assertThat(readErrors(socket)).containsExactly(Errors.NONE);
      }
      try (Socket third = openSocket()) {
        assertThat(third.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void releasesTheBytesOfARequestThatNeverArrives() throws IOException {
    try (Socket stalled = openSocket();
        Socket other = openSocket()) {
      new DataOutputStream(stalled.getOutputStream()).writeInt(MAX_BYTES);
      assertThat(stalled.getInputStream().read()).isEqualTo(-1);
      sendEvent(other, 0);
      assertThat(readErrors(other)).containsExactly(Errors.NONE);
    }
  }

  @Test
  void pausesReadingWhileTheBufferIsFullAndLosesNothing() throws IOException {
    backend.writeGate = new CompletableFuture<>();
    try (Socket socket = openSocket()) {
      for (int id = 0; id < 50; id++) {
        sendEvent(socket, id);
      }
      await().until(() -> backend.writeCount.get() == 1);
      backend.writeGate.complete(null);
      for (int id = 0; id < 50; id++) {
        assertThat(readErrors(socket)).containsExactly(Errors.NONE);
      }
    }
    assertThat(backend.getStoredIds()).isEqualTo(TestRequests.listIds(50));
    // At most five requests fit in the buffer, and so in one write.
    assertThat(backend.writeCount.get()).isGreaterThanOrEqualTo(10);
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(20_000);
    return socket;
  }

  private static void sendEvent(Socket socket, int id) throws IOException {
    byte[] frame = TestRequests.encodeFrame(createRequest(createBatch("none", createEvent(id))));
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(frame.length);
    output.write(frame);
  }

  private static List<Errors> readErrors(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt())).position(Integer.BYTES);
    return TestRequests.listErrors(
        new ProduceResponseData(new ByteBufferAccessor(frame), TestRequests.PRODUCE_VERSION));
  }
}

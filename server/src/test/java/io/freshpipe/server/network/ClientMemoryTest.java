package io.freshpipe.server.network;

import static io.freshpipe.server.network.PeerNetworkingTest.readFrame;
import static io.freshpipe.server.network.PeerNetworkingTest.writeFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.server.security.NodeSecurity;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The listener has 16 MiB for incomplete frames, and 4 MiB for unanswered requests. */
@Timeout(60)
class ClientMemoryTest {
  /** The error with which the test's handler answers. */
  private static final ErrorCode SERVED = ErrorCode.NOT_LEADER;

  @TempDir Path root;
  private final List<Socket> sockets = new ArrayList<>();
  private final List<Runnable> heldReplies = new ArrayList<>();
  private TestNode node;
  private int port;

  @BeforeEach
  void startListener() throws IOException {
    node = new TestNode(root, "test", 1, 0);
    port =
        TestNode.getPort(
            ClientListener.bindListener(
                List.of(node.loop),
                TestNode.createLoopbackAddress(0),
                "test",
                NodeSecurity.NONE,
                () -> Catalog.EMPTY,
                new HeapBudget(64 << 20),
                new HashSet<>(),
                _ -> this::serveWrite));
  }

  @AfterEach
  void stopListener() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  @Test
  void connectionsShareOneLimitOnIncompleteFrames() throws IOException {
    for (int i = 0; i < 20; i++) {
      DataOutputStream output = new DataOutputStream(openConnection().getOutputStream());
      try {
        output.writeInt(WireCodec.MAX_FRAME_BYTES);
        output.write(new byte[5 << 20]);
      } catch (SocketException connectionReset) {
        sockets.removeLast().close();
      }
    }

    Awaitility.await().until(() -> sockets.stream().filter(this::isConnected).count() <= 3);
    assertThat(exchangeWrite(openConnection(), false, 1 << 20)).isEqualTo(SERVED);
  }

  @Test
  void unansweredRequestsRefuseBackfillFirstAndLightClientsLast() throws Exception {
    Socket heavy = openConnection();
    Socket light = openConnection();
    sendWrite(heavy, 1, false, 3 << 20);
    assertThat(exchangeWrite(heavy, true, 1)).isEqualTo(ErrorCode.THROTTLED);
    assertThat(exchangeWrite(heavy, false, 1)).isEqualTo(SERVED);

    sendWrite(heavy, 1, false, 3 << 20);
    assertThat(exchangeWrite(heavy, false, 1)).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(exchangeWrite(light, false, 3 << 20)).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(exchangeWrite(light, false, 1)).isEqualTo(SERVED);

    heavy.close();
    node.loop.getEventLoop().submit(() -> heldReplies.forEach(Runnable::run)).get();
    assertThat(exchangeWrite(light, true, 3 << 20)).isEqualTo(SERVED);
  }

  /** Answers a write to partition 0 at once, and holds any other. */
  private void serveWrite(Request request, Consumer<Response> reply) {
    Runnable answer = () -> reply.accept(new Response.Failure(1, SERVED, 0, 0, ""));
    if (((Request.Write) request).partition() == 0) {
      answer.run();
    } else {
      heldReplies.add(answer);
    }
  }

  private boolean isConnected(Socket socket) {
    try {
      socket.setSoTimeout(1);
      return socket.getInputStream().read() >= 0;
    } catch (IOException exception) {
      return exception instanceof SocketTimeoutException;
    }
  }

  private Socket openConnection() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    ByteWriter frame = new ByteWriter();
    Handshake.writeHello(null, frame);
    writeFrame(socket, frame.toByteArray());
    readFrame(socket);
    return socket;
  }

  private static ErrorCode exchangeWrite(Socket socket, boolean isBackfill, int byteCount)
      throws IOException {
    sendWrite(socket, 0, isBackfill, byteCount);
    return ((Response.Failure) WireCodec.readResponse(new ByteReader(readFrame(socket)))).code();
  }

  private static void sendWrite(Socket socket, int partition, boolean isBackfill, int byteCount)
      throws IOException {
    ByteWriter frame = new ByteWriter();
    WireCodec.writeRequest(
        new Request.Write(1, partition, 0, HistoryId.INITIAL, isBackfill, new byte[byteCount]),
        frame);
    writeFrame(socket, frame.toByteArray());
  }
}

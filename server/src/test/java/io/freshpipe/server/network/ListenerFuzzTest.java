package io.freshpipe.server.network;

import static io.freshpipe.server.network.PeerNetworkingTest.readFrame;
import static io.freshpipe.server.network.PeerNetworkingTest.writeFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.server.security.ByteMutator;
import io.freshpipe.server.security.NodeSecurity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends mutated conversations to the client and peer ports. Closing a {@link TestNode} fails if its
 * loop did.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ListenerFuzzTest {
  private static final int INPUT_COUNT = 500;

  @TempDir Path root;
  private final ByteMutator mutator = new ByteMutator(1);
  private TestNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new TestNode(root, "test", 1, 0);
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void clientPortSurvivesMutatedHandshakesAndRequests() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    int port =
        TestNode.getPort(
            ClientListener.bindListener(
                node.loop,
                TestNode.createLoopbackAddress(0),
                "test",
                NodeSecurity.NONE,
                (request, reply) -> {
                  requestCount.incrementAndGet();
                  reply.accept(new Response.Routing(request.requestId(), 0, null));
                }));
    ByteWriter hello = new ByteWriter();
    Handshake.writeHello("token", hello);
    ByteWriter requests = new ByteWriter();
    WireCodec.writeRequest(
        new Request.Write(1, 2, 3, HistoryId.INITIAL, false, new byte[9]), requests);
    WireCodec.writeRequest(new Request.Read(2, 3, "view", 1, new byte[4], 5, true, 6), requests);
    byte[] conversation = joinFrames(hello.toByteArray(), requests.toByteArray());
    for (int index = 0; index < INPUT_COUNT; index++) {
      try (Socket socket = openSocket(port)) {
        sendUntilClosed(socket, mutator.mutateBytes(conversation));
      }
    }
    assertThat(requestCount.get()).isBetween(1, 2 * INPUT_COUNT - 1);
    try (Socket socket = openSocket(port)) {
      socket.getOutputStream().write(conversation);
      assertThat(Handshake.readReply(new ByteReader(readFrame(socket)))).isNull();
      // The read can overtake the write, and share its frame.
      List<Long> requestIds = new ArrayList<>();
      while (requestIds.size() < 2) {
        ByteReader frame = new ByteReader(readFrame(socket));
        while (frame.hasRemaining()) {
          requestIds.add(WireCodec.readResponse(frame).requestId());
        }
      }
      assertThat(requestIds).containsExactlyInAnyOrder(1L, 2L);
    }
  }

  @Test
  void peerPortSurvivesMutatedHellosAndDeliversNoAlteredFrame() throws Exception {
    // The CRC32C of "123456789" is 0xE3069283.
    byte[] payload = "123456789".getBytes(StandardCharsets.UTF_8);
    byte[] frame = joinFrames(ByteBuffer.allocate(13).put(payload).putInt(0xE3069283).array());
    for (int index = 0; index < INPUT_COUNT; index++) {
      try (Socket socket = openSocket(node.peerPort)) {
        sendUntilClosed(socket, mutator.mutateBytes(joinFrames(createHello(index % 2 == 0))));
      }
      try (Socket socket = openPeerSocket(false)) {
        sendUntilClosed(socket, mutator.mutateBytes(frame));
      }
    }
    try (Socket socket = openPeerSocket(false)) {
      sendUntilClosed(socket, frame);
    }
    assertThat(node.receivedFrames)
        .filteredOn(received -> received.length > 0)
        .isNotEmpty()
        .allSatisfy(received -> assertThat(received).isEqualTo(payload));
  }

  @Test
  void aFrameThatTheNodeCannotDecodeClosesOnlyItsConnection() throws Exception {
    node.isDecoderFailing = true;
    try (Socket socket = openPeerSocket(false)) {
      writeFrame(socket, new byte[4]);
      assertThatIOException()
          .isThrownBy(() -> readFrame(socket))
          .isNotInstanceOf(SocketTimeoutException.class);
    }
    node.isDecoderFailing = false;
    try (Socket socket = openPeerSocket(false)) {
      writeFrame(socket, new byte[4]);
      assertThat(node.receivedFrames.take()).isEmpty();
    }
  }

  @Test
  void fileServerSurvivesMutatedRequestsAndServesNothingOutsideItsStore() throws IOException {
    try (FileStore.Writer writer = node.files.createFile("a/b")) {
      writer.write(new byte[100], 0, 100);
      writer.publish();
    }
    byte[] read = {FileProtocol.READ, 10, 20};
    byte[] conversation =
        joinFrames(
            createFileRequest(FileProtocol.LIST, "a"),
            createFileRequest(FileProtocol.OPEN, "a/b"),
            read);
    for (int index = 0; index < INPUT_COUNT; index++) {
      try (Socket socket = openPeerSocket(true)) {
        sendUntilClosed(socket, mutator.mutateBytes(conversation));
      }
    }
    try (Socket socket = openPeerSocket(true)) {
      writeFrame(socket, createFileRequest(FileProtocol.OPEN, "../identity"));
      assertThat(readFrame(socket)).startsWith(FileProtocol.FAILURE);
      writeFrame(socket, createFileRequest(FileProtocol.OPEN, "a/b"));
      assertThat(readFrame(socket)).containsExactly(FileProtocol.SUCCESS, 100);
    }
  }

  @Test
  void aConnectionBeyondTheLimitIsClosed() throws IOException {
    int port =
        TestNode.getPort(
            Sockets.bindListener(
                node.loop.getEventLoop(),
                TestNode.createLoopbackAddress(0),
                Sockets.limitConnections(
                    1,
                    channel -> {
                      var _ = channel.writeAndFlush(channel.alloc().buffer().writeByte(7));
                    })));
    try (Socket first = openSocket(port);
        Socket second = openSocket(port)) {
      assertThat(first.getInputStream().read()).isEqualTo(7);
      assertThat(second.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Socket openPeerSocket(boolean fileTransfer) throws IOException {
    Socket socket = openSocket(node.peerPort);
    writeFrame(socket, createHello(fileTransfer));
    assertThat(PeerHello.decodeReply(readFrame(socket))).isEmpty();
    return socket;
  }

  private static byte[] createHello(boolean fileTransfer) {
    return new PeerHello("test", "", new NodeAddress(9, "", "", "", ""), 1, fileTransfer, 0)
        .encodeHello()
        .toByteArray();
  }

  private static byte[] createFileRequest(int code, String name) {
    ByteWriter request = new ByteWriter();
    request.writeByte(code);
    request.writeString(name);
    return request.toByteArray();
  }

  private static Socket openSocket(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(20_000);
    return socket;
  }

  /** Fails with a timeout unless the node closes the connection after the end of the input. */
  private static void sendUntilClosed(Socket socket, byte[] input) throws IOException {
    try {
      socket.getOutputStream().write(input);
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      // The node closed the connection with input unread.
    }
  }

  private static byte[] joinFrames(byte[]... payloads) {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (byte[] payload : payloads) {
      frames.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(payload.length).array());
      frames.writeBytes(payload);
    }
    return frames.toByteArray();
  }
}

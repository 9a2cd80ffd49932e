package io.freshpipe.server.network;

import static io.freshpipe.server.network.PeerNetworkingTest.readFrame;
import static io.freshpipe.server.network.PeerNetworkingTest.writeFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LargeFrameTest {
  @TempDir Path root;
  private final List<Socket> sockets = new ArrayList<>();
  private TestNode node;
  private int port;

  /** Answers a read with as many bytes as its minimum offset. */
  @BeforeEach
  void startListener() throws IOException {
    node = new TestNode(root, "test", 1, 0);
    port =
        TestNode.getPort(
            ClientListener.bindListener(
                node.loop,
                TestNode.createLoopbackAddress(0),
                "test",
                NodeSecurity.NONE,
                (request, reply) -> {
                  byte[] features = new byte[(int) ((Request.Read) request).minOffset()];
                  reply.accept(
                      new Response.Context(
                          request.requestId(), 1, 1, 0, 0, 0, Stage.LOG, null, features));
                }));
  }

  @AfterEach
  void stopListener() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  @Test
  void largestAnswerDoesNotShareItsFrame() throws IOException {
    Socket socket = sendReads(10_000, WireCodec.MAX_FEATURE_BYTES);

    assertThat(readFrame(socket).length).isLessThan(20_000);
    assertThat(readFrame(socket).length)
        .isBetween(WireCodec.MAX_FEATURE_BYTES, WireCodec.MAX_FRAME_BYTES);
  }

  @Test
  void connectionsShareOneLimitOnUnsentAnswers() throws IOException {
    long limitBytes = ClientListener.computeMaxUnsentBytes(Runtime.getRuntime().maxMemory());
    long unsentBytes = 0;
    for (int i = 0; i < 12; i++) {
      unsentBytes +=
          new DataInputStream(sendReads(WireCodec.MAX_FEATURE_BYTES).getInputStream()).readInt();
    }

    assertThat(unsentBytes).isBetween(limitBytes, limitBytes + WireCodec.MAX_FRAME_BYTES);
  }

  @Test
  void smallerUnreadAnswersCountTowardTheSharedLimit() throws IOException {
    int[] answerSizes = new int[2000];
    Arrays.fill(answerSizes, 16_000);
    ByteBufAllocatorMetric allocator =
        ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    long startBytes = allocator.usedDirectMemory();
    for (int i = 0; i < 40; i++) {
      readFrame(sendReads(answerSizes));
    }

    assertThat(readFrame(sendReads(10_000)).length)
        .as("a reading client's answer")
        .isGreaterThan(10_000);
    long limitBytes = ClientListener.computeMaxUnsentBytes(Runtime.getRuntime().maxMemory());
    assertThat(allocator.usedDirectMemory() - startBytes).isLessThan(3 * limitBytes);
  }

  private Socket sendReads(int... answerSizes) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setReceiveBufferSize(256 << 10);
    ByteWriter frame = new ByteWriter();
    Handshake.writeHello(null, frame);
    writeFrame(socket, frame.toByteArray());
    readFrame(socket);
    frame.truncate(0);
    for (int size : answerSizes) {
      WireCodec.writeRequest(
          new Request.Read(size, 0, "view", 1, new byte[1], size, false, 0), frame);
    }
    writeFrame(socket, frame.toByteArray());
    return socket;
  }
}

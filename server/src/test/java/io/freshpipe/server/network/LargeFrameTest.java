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
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.rejected.RejectedRecord;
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

  /**
   * Answers a read with as many bytes as its minimum offset, and a listing with a maximal record.
   */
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
                  if (request instanceof Request.ListRejected) {
                    reply.accept(
                        new Response.RejectedRecords(request.requestId(), 1, createLargePage()));
                    return;
                  }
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
  void pagesOfInvalidRecordsAreRefusedAtTheSharedLimit() throws IOException {
    long limitBytes = ClientListener.computeMaxUnsentBytes(Runtime.getRuntime().maxMemory());
    Request listing = new Request.ListRejected(1, 0, 1, new RejectedQuery(1, 0, 1, 1));
    long unsentBytes = 0;
    for (int i = 0; i < 24; i++) {
      unsentBytes += new DataInputStream(sendRequests(List.of(listing)).getInputStream()).readInt();
    }

    assertThat(unsentBytes).isBetween(limitBytes / 2, limitBytes + WireCodec.MAX_FRAME_BYTES);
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

  private static RejectedPage createLargePage() {
    RejectedRecord record = new RejectedRecord(1, "", "", new byte[RejectedRecord.MAX_VALUE_BYTES]);
    return new RejectedPage(
        List.of(new RejectedEntry(1, 0, record)), 1, 1, 1, record.computeSizeBytes());
  }

  private Socket sendReads(int... answerSizes) throws IOException {
    return sendRequests(
        Arrays.stream(answerSizes)
            .<Request>mapToObj(
                size -> new Request.Read(size, 0, "view", 1, new byte[1], size, false, 0))
            .toList());
  }

  private Socket sendRequests(List<Request> requests) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setReceiveBufferSize(256 << 10);
    ByteWriter frame = new ByteWriter();
    Handshake.writeHello(null, frame);
    writeFrame(socket, frame.toByteArray());
    readFrame(socket);
    frame.truncate(0);
    requests.forEach(request -> WireCodec.writeRequest(request, frame));
    writeFrame(socket, frame.toByteArray());
    return socket;
  }
}

package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerNetworkingTest {
  @TempDir Path root;
  private TestNode first;
  private TestNode second;

  @BeforeEach
  void startNodes() throws IOException {
    first = new TestNode(root, "test", 1, 0);
    second = new TestNode(root, "test", 2, 0);
    first.addPeer(2, second.peerPort);
  }

  @AfterEach
  void stopNodes() throws IOException {
    first.close();
    second.close();
  }

  @Test
  void deliversFramesInOrderAndAnswersAnUnknownNode() throws InterruptedException {
    List<byte[]> frames =
        Stream.of(0, 1, 1000, 5 << 20).map(PeerNetworkingTest::createRandomBytes).toList();
    frames.forEach(frame -> first.sendFrame(2, frame));
    for (byte[] frame : frames) {
      assertThat(Arrays.mismatch(second.receivedFrames.take(), frame)).isEqualTo(-1);
    }
    second.sendFrame(1, new byte[] {42});
    assertThat(first.receivedFrames.take()).containsExactly(42);
  }

  @Test
  void reconnectsAfterThePeerRestarts() throws Exception {
    first.sendFrame(2, new byte[] {1});
    assertThat(second.receivedFrames.take()).containsExactly(1);
    second.close();
    second = new TestNode(root, "test", 2, second.peerPort);
    await()
        .until(
            () -> {
              first.sendFrame(2, new byte[] {2});
              return !second.receivedFrames.isEmpty();
            });
    assertThat(second.receivedFrames.take()).containsExactly(2);
  }

  @Test
  void redialsAPeerThatStaysSilent() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      first.addPeer(3, listener.getLocalPort());
      first.sendFrame(3, new byte[] {1});
      try (Socket silent = listener.accept()) {
        assertThat(PeerHello.decodeHello(readFrame(silent)).targetId()).isEqualTo(3);
        writeFrame(silent, PeerHello.encodeReply("").toByteArray());
        assertThat(readFrame(silent)).startsWith(1);
        assertThatIOException().isThrownBy(() -> readFrame(silent));
      }
      first.sendFrame(3, new byte[] {2});
      try (Socket redialed = listener.accept()) {
        assertThat(PeerHello.decodeHello(readFrame(redialed)).sender().id()).isOne();
      }
    }
  }

  @Test
  void answersOneWayTrafficWithKeepalivesAndClosesOnABadChecksum() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), first.peerPort)) {
      writeFrame(
          socket,
          new PeerHello("test", "", new NodeAddress(9, "", "", "", ""), 1, false, 0)
              .encodeHello()
              .toByteArray());
      assertThat(PeerHello.decodeReply(readFrame(socket))).isEmpty();
      // The CRC32C of an empty frame is 0.
      writeFrame(socket, new byte[] {0, 0, 0, 0});
      assertThat(readFrame(socket)).isEmpty();
      writeFrame(socket, new byte[] {7, 0, 0, 0, 0});
      assertThatIOException().isThrownBy(() -> readFrame(socket));
    }
    assertThat(first.receivedFrames).singleElement().isEqualTo(new byte[0]);
  }

  @Test
  void refusesAnotherClusterAndAWrongNodeId() throws IOException {
    try (TestNode stranger = new TestNode(root, "other", 3, 0)) {
      stranger.addPeer(2, second.peerPort);
      assertThatIOException()
          .isThrownBy(() -> stranger.remoteFiles.listFiles(2, "a"))
          .withMessageContaining("cluster_id 'other' differs");
    }
    first.addPeer(4, second.peerPort);
    assertThatIOException()
        .isThrownBy(() -> first.remoteFiles.listFiles(4, "a"))
        .withMessageContaining("is node 2, not node 4");
  }

  @Test
  void readsARemoteFileEvenAfterItsDeletion() throws IOException {
    byte[] contents = createRandomBytes((3 << 20) + 5);
    publishRemoteFile(contents);
    assertThat(first.remoteFiles.listFiles(2, "a"))
        .containsExactly(new FileStore.FileInfo("a/b", contents.length));
    try (FileStore.Reader reader = first.remoteFiles.openFile(2, "a/b")) {
      second.files.deletePath("a");
      byte[] copy = new byte[(int) reader.getSizeBytes()];
      reader.readFully(3, copy, 3, copy.length - 3);
      reader.readFully(0, copy, 0, 3);
      assertThat(Arrays.mismatch(copy, contents)).isEqualTo(-1);
      assertThatIOException().isThrownBy(() -> reader.readFully(copy.length, copy, 0, 1));
    }
    assertThatIOException()
        .isThrownBy(() -> first.remoteFiles.openFile(2, "a/b"))
        .isInstanceOf(NoSuchFileException.class);
    assertThatIOException()
        .isThrownBy(() -> first.remoteFiles.openFile(2, "../identity"))
        .withMessageContaining("not a relative name");
  }

  @Test
  void closedReaderCannotUseTheConnectionThatItsSuccessorReuses() throws IOException {
    publishRemoteFile(new byte[] {1});
    FileStore.Reader closedReader = first.remoteFiles.openFile(2, "a/b");
    closedReader.close();
    publishRemoteFile(new byte[] {2});

    try (FileStore.Reader reader = first.remoteFiles.openFile(2, "a/b")) {
      byte[] copy = new byte[1];
      closedReader.close();
      assertThatIOException().isThrownBy(() -> closedReader.readFully(0, copy, 0, 1));
      assertThatIOException().isThrownBy(() -> reader.readFully(1, copy, 0, 1));
      assertThat(first.remoteFiles.listFiles(2, "a")).hasSize(1);
      reader.readFully(0, copy, 0, 1);
      assertThat(copy).containsExactly(2);
    }
  }

  @Test
  void networkFaultAtEitherEndBlocksFileTransfer() throws IOException {
    publishRemoteFile(new byte[1]);
    try (FileStore.Reader reader = first.remoteFiles.openFile(2, "a/b")) {
      second.blockedPeers.add(1);
      assertThatIOException().isThrownBy(() -> reader.readFully(0, new byte[1], 0, 1));
      assertThatIOException().isThrownBy(() -> first.remoteFiles.listFiles(2, "a"));
    }
    second.blockedPeers.clear();
    assertThat(first.remoteFiles.listFiles(2, "a")).hasSize(1);
    first.blockedPeers.add(2);
    assertThatIOException()
        .isThrownBy(() -> first.remoteFiles.listFiles(2, "a"))
        .withMessageContaining("injected");
  }

  private void publishRemoteFile(byte[] contents) throws IOException {
    try (FileStore.Writer writer = second.files.createFile("a/b")) {
      writer.write(contents, 0, contents.length);
      writer.publish();
    }
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  static void writeFrame(Socket socket, byte[] payload) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + payload.length)
                .putInt(payload.length)
                .put(payload)
                .array());
  }
}

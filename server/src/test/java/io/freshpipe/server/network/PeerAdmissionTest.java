package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.freshpipe.core.consensus.transport.PeerAdmission;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerAdmissionTest {
  private static final long SECOND_INCARNATION = 20;

  @TempDir Path root;
  private final Set<Long> retiredIncarnations = ConcurrentHashMap.newKeySet();
  private final Set<Long> notifiedIncarnations = ConcurrentHashMap.newKeySet();
  private TestNode first;
  private TestNode second;

  @BeforeEach
  void startNodes() throws IOException {
    first = startNode(1, 10);
    second = startNode(2, SECOND_INCARNATION);
    first.addPeer(2, second.peerPort);
    second.addPeer(1, first.peerPort);
  }

  @AfterEach
  void stopNodes() throws IOException {
    first.close();
    second.close();
  }

  @Test
  void retiredProcessIsToldSoAndChangesNoAddress() throws IOException {
    retiredIncarnations.add(SECOND_INCARNATION);
    await()
        .until(
            () -> {
              second.sendFrame(1, new byte[] {1});
              return notifiedIncarnations.contains(SECOND_INCARNATION);
            });

    assertThat(first.receivedFrames).isEmpty();
    assertThat(first.peers.resolveAddress(2, false).getPort()).isEqualTo(second.peerPort);
  }

  @Test
  void refusedProcessSuppliesNoFiles() {
    retiredIncarnations.add(SECOND_INCARNATION);

    assertThatIOException()
        .isThrownBy(() -> first.remoteFiles.listFiles(2, "a"))
        .withMessageContaining("retired");
    assertThat(notifiedIncarnations).isEmpty();
  }

  @Test
  void secondProcessIsRefusedWhileTheFirstSends() throws Exception {
    try (TestNode copy = startNode(2, SECOND_INCARNATION + 1)) {
      copy.addPeer(1, first.peerPort);
      second.sendFrame(1, new byte[] {1});
      assertThat(first.receivedFrames.take()).containsExactly(1);

      assertThatIOException()
          .isThrownBy(() -> copy.remoteFiles.listFiles(1, "a"))
          .withMessageContaining("another running process with node_id 2");
    }
  }

  @Test
  void secondProcessIsAdmittedOnAnIdleLinkOnlyAfterTheFirstStops() throws Exception {
    try (TestNode copy = startNode(3, 31)) {
      copy.addPeer(1, first.peerPort);
      Callable<Boolean> sendFromCopy =
          () -> {
            copy.sendFrame(1, new byte[] {2});
            return !first.receivedFrames.isEmpty();
          };
      try (TestNode original = startNode(3, 30)) {
        first.addPeer(3, original.peerPort);
        first.sendFrame(3, new byte[] {1});
        assertThat(original.receivedFrames.take()).containsExactly(1);

        // Traffic counts as recent for 2 s, and a probe times out after 2 s more.
        await().during(Duration.ofSeconds(5)).until(() -> !sendFromCopy.call());
      }
      await().until(sendFromCopy);
    }
  }

  @Test
  void processThatRanBesideTheFirstDoesNotReplaceItDuringAPause() throws Exception {
    try (TestNode copy = startNode(2, SECOND_INCARNATION + 1);
        ServerSocket pausedListener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      copy.addPeer(1, first.peerPort);
      second.sendFrame(1, new byte[] {1});
      first.receivedFrames.take();
      Callable<Boolean> isCopyRefused =
          () -> {
            copy.sendFrame(1, new byte[] {2});
            return first.receivedFrames.stream().noneMatch(frame -> frame[0] == 2);
          };
      await()
          .during(Duration.ofSeconds(1))
          .until(
              () -> {
                second.sendFrame(1, new byte[] {1});
                return isCopyRefused.call();
              });

      // Like a paused process, this listener accepts connections and answers nothing.
      first.addPeer(2, pausedListener.getLocalPort());

      // Traffic counts as recent for 2 s, and a replacement's probe times out after 2 s more.
      await().during(Duration.ofSeconds(6)).atMost(Duration.ofSeconds(20)).until(isCopyRefused);
    }
  }

  @Test
  void processAtTheSeedAddressDoesNotReplaceARunningOne() throws Exception {
    try (TestNode node = startNodeWithSeed(1)) {
      TestNode replacement = startNode(2, SECOND_INCARNATION + 1);
      replacement.addPeer(3, node.peerPort);
      replacement.sendFrame(3, new byte[] {1});
      node.receivedFrames.take();
      // With the same incarnation, this only ends the connection.
      replacement.close();
      try (TestNode reconnected = startNode(2, SECOND_INCARNATION + 1)) {
        node.addPeer(2, reconnected.peerPort);
        await()
            .until(
                () -> {
                  node.sendFrame(2, new byte[] {2});
                  return !reconnected.receivedFrames.isEmpty();
                });
      }
      assertThat(second.receivedFrames).isEmpty();
    }
  }

  @Test
  void emptyNodePrefersItsSeedToACopyThatDialsFirst() throws Exception {
    try (TestNode emptyNode = startNodeWithSeed(0);
        TestNode copy = startNode(2, SECOND_INCARNATION + 1)) {
      copy.addPeer(3, emptyNode.peerPort);

      await()
          .during(Duration.ofSeconds(1))
          .until(
              () -> {
                copy.sendFrame(3, new byte[] {1});
                return emptyNode.receivedFrames.isEmpty();
              });
    }
  }

  /** Starts node 3, whose only seed is {@code second}. */
  private TestNode startNodeWithSeed(long metadataVersion) throws IOException {
    String seedAddress = InetAddress.getLoopbackAddress().getHostAddress() + ":" + second.peerPort;
    List<NodeAddress> seeds = List.of(new NodeAddress(2, seedAddress, "", "", ""));
    return addAdmission(new TestNode(root, "test", 3, 0, seeds), 30, metadataVersion);
  }

  private TestNode startNode(int nodeId, long ownIncarnation) throws IOException {
    TestNode node = new TestNode(root.resolve("process-" + ownIncarnation), "test", nodeId, 0);
    return addAdmission(node, ownIncarnation, 1);
  }

  private TestNode addAdmission(TestNode node, long ownIncarnation, long metadataVersion) {
    node.peers.setAdmission(
        new PeerAdmission() {
          @Override
          public PeerIdentity getIdentity() {
            return new PeerIdentity(ownIncarnation, 0, 1, metadataVersion, HistoryId.INITIAL);
          }

          @Override
          public boolean isRetired(int peerId, long incarnation) {
            return retiredIncarnations.contains(incarnation);
          }

          @Override
          public String findRefusal(int peerId, PeerIdentity identity) {
            return isRetired(peerId, identity.incarnation()) ? "retired" : null;
          }
        },
        _ -> notifiedIncarnations.add(ownIncarnation));
    return node;
  }
}

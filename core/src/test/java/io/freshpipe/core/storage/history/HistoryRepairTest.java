package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.WorkClass;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRepairTest {
  private final RandomGenerator random = new SplittableRandom(3);
  private final TestLog log = new TestLog();
  private final TestReplica peer = new TestReplica();

  @BeforeEach
  void sealPeer() {
    for (int i = 0; i < 6; i++) {
      peer.sealBatches(log.appendRandomBatch(random, START_MILLIS, 100));
    }
  }

  @Test
  void fetchesUrgentOffsetsFirstAndNewestFirst() throws IOException {
    TestReplica empty = new TestReplica();
    empty.peers.put(1, null);
    empty.peers.put(2, peer.files);
    empty.urgentAfterOffset = 400;
    empty.startTick(600, START_MILLIS);
    while (empty.history.getMissingOffsetCount() == 600) {
      assertThat(empty.executor.runSlice()).isTrue();
    }
    assertThat(empty.history.covers(500, 600)).isTrue();
    empty.executor.runUntilIdle();
    assertThat(empty.history.getMissingOffsetCount()).isEqualTo(400);
    assertThat(empty.executor.getSubmittedClasses()).containsOnly(WorkClass.RECOVERY);

    empty.runTicks(1, 600, START_MILLIS);
    empty.assertMatches(log);
    assertThat(empty.executor.getSubmittedClasses().getLast()).isEqualTo(WorkClass.REPAIR);
  }

  @Test
  void listsAPeerOnceForAllItsFiles() throws IOException {
    TestReplica empty = new TestReplica();
    empty.peers.put(1, peer.files);

    empty.runTicks(1, 600, START_MILLIS);

    empty.assertMatches(log);
    assertThat(empty.listingCount).isEqualTo(1);
  }

  @Test
  void listsAgainWhenThePeerHasReplacedTheListedFiles() throws IOException {
    TestReplica empty = new TestReplica();
    empty.peers.put(1, peer.files);
    empty.startTick(600, START_MILLIS);
    while (empty.history.getMissingOffsetCount() == 600) {
      assertThat(empty.executor.runSlice()).isTrue();
    }
    TestReplica mergedPeer = new TestReplica();
    mergedPeer.sealBatches(log.batches);
    empty.peers.put(1, mergedPeer.files);

    empty.executor.runUntilIdle();

    empty.assertMatches(log);
    assertThat(empty.listingCount).isEqualTo(2);
  }

  @Test
  void combinesIntactFilesOfDamagedPeers() throws IOException {
    TestReplica empty = new TestReplica();
    for (int peerId = 0; peerId < 2; peerId++) {
      MemoryFileStore files = peer.files.copy();
      for (int i = peerId; i < 6; i += 2) {
        files.corruptByte(files.listAllFiles().get(i).name(), 50);
      }
      empty.peers.put(peerId, files);
    }
    empty.runTicks(1, 600, START_MILLIS);
    empty.assertMatches(log);
    assertThat(empty.files.listAllFiles()).hasSize(6);
  }

  @Test
  void replacesDamagedFileFromPeerWithOtherBoundaries() throws IOException {
    TestReplica replica = new TestReplica();
    replica.sealBatches(log.batches.subList(0, 1));
    replica.sealBatches(log.batches.subList(1, 6));
    String damagedName = replica.files.listAllFiles().getLast().name();
    replica.files.corruptByte(damagedName, 3);
    assertThatThrownBy(() -> replica.assertMatches(log)).isInstanceOf(IOException.class);
    assertThat(replica.history.covers(0, 100)).isTrue();
    assertThat(replica.history.covers(100, 101)).isFalse();

    TestReplica otherPeer = new TestReplica();
    otherPeer.sealBatches(log.batches.subList(0, 3));
    otherPeer.sealBatches(log.batches.subList(3, 6));
    replica.peers.put(1, otherPeer.files);
    replica.runTicks(1, 600, START_MILLIS);
    replica.assertMatches(log);

    // A restart forgets the damage, and must still prefer the replacement.
    assertThat(replica.files.listAllFiles()).anyMatch(file -> file.name().equals(damagedName));
    TestReplica restarted = new TestReplica(replica.files.copy());
    restarted.runTicks(1, 600, START_MILLIS);
    restarted.assertMatches(log);
    assertThat(restarted.files.listAllFiles()).hasSize(2);
  }

  @Test
  void restoresCoverageAfterTransientReadError() throws IOException {
    MemoryFileStore backup = peer.files.copy();
    FileStore.FileInfo file = peer.files.listAllFiles().getFirst();
    peer.files.deletePath(file.name());
    assertThatThrownBy(() -> peer.assertMatches(log)).isInstanceOf(IOException.class);
    peer.runTicks(2, 600, START_MILLIS);
    assertThat(peer.history.getMissingOffsetCount()).isEqualTo(100);

    byte[] contents = new byte[(int) file.sizeBytes()];
    try (FileStore.Reader reader = backup.openFile(file.name());
        FileStore.Writer writer = peer.files.createFile(file.name())) {
      reader.readFully(0, contents, 0, contents.length);
      writer.write(contents, 0, contents.length);
      writer.publish();
    }
    peer.runTicks(1, 600, START_MILLIS);
    peer.assertMatches(log);
  }

  @Test
  void truncatesSegmentsBeyondTheRecoveredLogOnlyOnceAllowed() throws IOException {
    boolean[] isAllowed = {false};
    TestReplica restarted =
        new TestReplica(peer.files, new RecoveredLog(250, () -> true, () -> isAllowed[0]));
    restarted.runTicks(2, 250, START_MILLIS);
    assertThat(restarted.history.isLoaded()).isFalse();
    assertThat(peer.files.listAllFiles()).hasSize(6);

    isAllowed[0] = true;
    restarted.runTicks(1, 250, START_MILLIS);
    restarted.assertMatches(log, 0, 250, TestReplica.ALL_FIELDS);
    assertThat(peer.files.listAllFiles())
        .allMatch(file -> SegmentName.parse(file.name()).lastOffset() <= 250);
  }

  @Test
  void repairsEveryFlippedBitOfATrailer() throws IOException {
    FileStore.FileInfo file = peer.files.listAllFiles().getFirst();
    for (int bit = 0; bit < SegmentFormat.TRAILER_BYTES * Byte.SIZE; bit++) {
      MemoryFileStore files = peer.files.copy();
      files.flipBits(file.name(), file.sizeBytes() - 1 - bit / Byte.SIZE, 1 << (bit % Byte.SIZE));
      TestReplica replica = new TestReplica(files);
      replica.peers.put(1, peer.files);
      // The scrubber verifies one of the six files in each tick.
      replica.runTicks(8, 600, START_MILLIS);
      replica.assertMatches(log);
      assertThat(files.listAllFiles()).doesNotContain(file);
    }
  }

  @Test
  void detectsEveryOtherVersionByteOfASingleSection() {
    TestReplica original = new TestReplica();
    original.sealBatches(
        new TestLog()
            .appendBatch(
                START_MILLIS, false, List.of(TestEvent.create("a", "1", START_MILLIS, 5L))));
    FileStore.FileInfo file = original.files.listAllFiles().getFirst();
    for (int mask = 0; mask < 256; mask++) {
      MemoryFileStore files = original.files.copy();
      files.flipBits(file.name(), file.sizeBytes() - 1, mask);
      assertThat(new TestReplica(files).history.covers(0, 1))
          .as("mask %d", mask)
          .isEqualTo(mask == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationKeepsAnUnreadableSegmentUntilItOpensOrIsCopied(boolean isCopied)
      throws IOException {
    MemoryFileStore files = peer.files.copy();
    String name = files.listAllFiles().get(2).name();
    files.setOpenFailure(name, new IOException("Too many open files"));
    TestReplica restarted = new TestReplica(files, new RecoveredLog(250, () -> true, () -> true));
    restarted.runTicks(5, 250, START_MILLIS);
    assertThat(files.listAllFiles()).anyMatch(file -> file.name().equals(name));

    if (isCopied) {
      restarted.peers.put(1, peer.files);
    } else {
      files.setOpenFailure(name, null);
    }
    restarted.runTicks(5, 250, START_MILLIS);

    restarted.assertMatches(log, 0, 250, TestReplica.ALL_FIELDS);
    assertThat(files.listAllFiles())
        .allMatch(file -> SegmentName.parse(file.name()).lastOffset() <= 250);
  }
}

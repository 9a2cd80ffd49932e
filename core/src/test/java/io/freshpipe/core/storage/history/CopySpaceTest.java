package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ShardWeight;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopySpaceTest {
  private static final int SEGMENT_COUNT = 12;

  private final TestLog log = new TestLog();
  private final TestReplica peer = new TestReplica();
  private final TestReplica receiver = new TestReplica();

  @ParameterizedTest
  @ValueSource(longs = {1, SEGMENT_COUNT})
  void copyStopsAboveTheReserveAndResumesWithMoreSpace(long urgentAfterOffset) {
    sealPeerSegments(4_500_000);
    receiver.urgentAfterOffset = urgentAfterOffset;
    receiver.files.setCapacityBytes(
        peer.files.getUsedBytes() * 10 / SEGMENT_COUNT + TestReplica.MIN_FREE_BYTES / 2);
    receiver.runTicks(2, SEGMENT_COUNT, START_MILLIS);
    assertThat(receiver.history.covers(SEGMENT_COUNT - 1, SEGMENT_COUNT)).isTrue();
    assertThat(receiver.files.getFreeBytes()).isGreaterThan(TestReplica.MIN_FREE_BYTES);

    receiver.files.setCapacityBytes(1L << 40);
    receiver.runTicks(2, SEGMENT_COUNT, START_MILLIS);
    assertThat(receiver.history.getMissingOffsetCount()).isZero();
  }

  @Test
  void recentSealsAreCopiedBelowTheReserve() throws IOException {
    sealPeerSegments(100);
    receiver.urgentAfterOffset = 9;
    receiver.files.setCapacityBytes(TestReplica.MIN_FREE_BYTES / 2);
    receiver.runTicks(3, SEGMENT_COUNT, START_MILLIS);

    receiver.assertMatches(log, 9, SEGMENT_COUNT, TestReplica.ALL_FIELDS);
    assertThat(receiver.history.getMissingOffsetCount()).isEqualTo(9);
  }

  @Test
  void unboundedUrgentRangeIsReviewedAfterEachFile() {
    sealPeerSegments(100);
    receiver.urgentAfterOffset = 0;
    receiver.runTicks(1, SEGMENT_COUNT, START_MILLIS);

    assertThat(receiver.files.listAllFiles()).hasSize(1);
  }

  @Test
  void atMostTwoBackgroundCopiesWriteAtATime() {
    sealPeerSegments(100);
    receiver.startTick(SEGMENT_COUNT, START_MILLIS);
    while (receiver.executor.runSlice()) {
      assertThat(receiver.files.getOpenHandleCount()).isLessThanOrEqualTo(2);
    }

    assertThat(receiver.history.getMissingOffsetCount()).isZero();
  }

  @Test
  void reserveGrowsWithHistoryUnlessTheCopyReplacesAFile() {
    CopySpace space = new CopySpace(1L << 30, new ShardWeight());
    space.addHistoryBytes(2_000_000_000_000L);

    assertThat(space.getBackgroundLimit(false).reservedBytes()).isEqualTo(100_000_000_000L);
    assertThat(space.getBackgroundLimit(true).reservedBytes()).isEqualTo(1L << 30);
  }

  private void sealPeerSegments(int randomByteCount) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] bytes = new byte[randomByteCount];
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      random.nextBytes(bytes);
      String value = Base64.getEncoder().encodeToString(bytes);
      peer.sealBatches(
          log.appendBatch(
              START_MILLIS, false, List.of(TestEvent.create("a", "e" + i, START_MILLIS, value))));
    }
    receiver.peers.put(1, peer.files);
  }
}

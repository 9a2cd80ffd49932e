package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Followers copy their leader's seals, or seal by themselves. */
class SharedSealTest {
  private static final long SEAL_AGE_NANOS = 10 * SECOND;

  @AutoClose private DirectedCluster test;
  private SimulatedClient client;
  private SimulatedMachine leader;
  private List<SimulatedMachine> followers;
  private int eventCount;

  private void startCluster(int featureLevel) {
    startCluster(featureLevel, new LogTuning(32 << 10, SEAL_AGE_NANOS, 1000), 1L << 30);
  }

  private void startCluster(int featureLevel, LogTuning tuning, long heapBytes) {
    var shape =
        new SimulatedCluster.Shape(3, 0, 1, MILLISECOND, 1L << 30, heapBytes, 3_600_000, tuning);
    test =
        new DirectedCluster(
            SimulatedCluster.createAtFeatureLevel(new SplittableRandom(1), shape, featureLevel));
    test.applyPipeline(
        1,
        """
        streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}
        views:
          cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1d}}}
        """);
    test.waitUntilReady("cards", 1);
    client = test.connectClient();
    leader =
        test.cluster.getMachines().stream()
            .filter(
                machine -> NodeInspector.findGroup(machine.getProcess().getNode(), 0).isLeader())
            .findFirst()
            .orElseThrow();
    followers = test.cluster.getMachines().stream().filter(each -> !each.equals(leader)).toList();
  }

  @Test
  void followersCopyEverySealAndRebuildRowsFromTheCopies() {
    startCluster(FeatureLevels.FIFTH);

    writeEvents(40);
    test.timeline.runFor(2 * SEAL_AGE_NANOS);

    assertThat(listOffsets(leader)).hasSizeGreaterThan(3);
    assertEqualSegments();
    // Each follower reads each file.
    assertThat(leader.getDisk().getFiles().getReadBytes()).isGreaterThan(sumSegmentBytes() * 2);
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine machine : test.cluster.getMachines()) {
      machine.getDisk().deleteRowFiles();
      machine.startProcess();
    }
    test.timeline.runFor(5 * SECOND);
    leader.killProcess();
    test.timeline.runFor(2 * SECOND);
    assertThat(test.readKey(test.connectClient(), new KeyRead("cards", "c")).features().getValues())
        .containsEntry("total", (long) eventCount);
  }

  @Test
  void followersCopyTheSealsThatMemoryPressureStarts() {
    startCluster(FeatureLevels.FIFTH, new LogTuning(1 << 20, 1000 * SECOND, 1000), 5 << 20);

    for (int i = 0; i < 200; i++) {
      writeBatch();
      test.timeline.runFor(100 * MILLISECOND);
    }
    test.timeline.runFor(5 * SECOND);

    assertThat(listOffsets(leader)).hasSizeGreaterThan(1);
    assertEqualSegments();
    assertThat(leader.getDisk().getFiles().getReadBytes()).isGreaterThan(sumSegmentBytes() * 2);
  }

  @Test
  void followersEncodeTheSameOffsetsIfTheirCopiesFailOrStall() {
    startCluster(FeatureLevels.FIFTH);
    followers.getFirst().setFileTransferBlocked(true);
    followers.getLast().getProcess().setWorkersStalled(WorkClass.RECOVERY, true);

    writeEvents(40);
    test.timeline.runFor(2 * SEAL_AGE_NANOS);

    assertEqualSegments();
    assertThat(leader.getDisk().getFiles().getReadBytes()).isLessThan(sumSegmentBytes());
  }

  @Test
  void followersSealBySizeAndAgeWithoutOffersAndAlignAgain() {
    startCluster(FeatureLevels.FIFTH);
    leader.getProcess().setWorkersStalled(WorkClass.SEALING, true);

    writeEvents(1);
    test.timeline.runFor(2 * SEAL_AGE_NANOS);
    assertThat(followers).allMatch(follower -> listOffsets(follower).size() == 1);
    for (int i = 0; i < 30; i++) {
      writeBatch();
    }
    test.timeline.runFor(SECOND);
    assertThat(followers).allMatch(follower -> listOffsets(follower).size() >= 2);

    leader.getProcess().setWorkersStalled(WorkClass.SEALING, false);
    writeEvents(40);
    test.timeline.runFor(2 * SEAL_AGE_NANOS);
    for (SimulatedMachine follower : followers) {
      assertThat(listOffsets(follower).getLast()).isEqualTo(listOffsets(leader).getLast());
    }
  }

  @Test
  void leaderOffersNothingAtTheFourthFeatureLevel() {
    startCluster(FeatureLevels.FOURTH);

    writeEvents(40);
    test.timeline.runFor(2 * SEAL_AGE_NANOS);

    assertThat(leader.getDisk().getFiles().getReadBytes()).isLessThan(sumSegmentBytes() / 4);
  }

  private void writeEvents(int secondCount) {
    for (int i = 0; i < secondCount; i++) {
      writeBatch();
      test.timeline.runFor(SECOND);
    }
  }

  private void writeBatch() {
    long eventTime = test.timeline.getWallMillis();
    test.writeEvents(
        client,
        "payments",
        IntStream.range(eventCount, eventCount + 100)
            .mapToObj(
                i -> Map.<String, Object>of("event_id", i, "event_time", eventTime, "card", "c"))
            .toList());
    eventCount += 100;
  }

  private void assertEqualSegments() {
    for (SimulatedMachine follower : followers) {
      assertThat(listOffsets(follower)).isEqualTo(listOffsets(leader));
    }
  }

  private long sumSegmentBytes() {
    return leader.getDisk().getFiles().listAllFiles().stream()
        .filter(file -> file.name().contains("/history/"))
        .mapToLong(FileStore.FileInfo::sizeBytes)
        .sum();
  }

  /** Returns the names of the segments, without their sequence numbers. */
  private static List<String> listOffsets(SimulatedMachine machine) {
    return machine.getDisk().listHistoryFiles().stream()
        .map(name -> name.substring(0, name.lastIndexOf('-')))
        .toList();
  }
}

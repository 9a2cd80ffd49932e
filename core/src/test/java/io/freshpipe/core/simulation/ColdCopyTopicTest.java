package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.RestoredTopicHold;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cold copy cannot know the changes that its stream with a topic got later. */
class ColdCopyTopicTest {
  private static final String PIPELINE =
      """
      streams:
        logins: {retention: 1d, fields: {card: string}, keys: {card: card}, topic: {cluster: main, name: a}}
        refunds: {retention: 1d, fields: {card: string}, keys: {card: card}}
      """;

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final DirectedCluster test = fixture.test;
  private RestoreFixture.Backup backup;

  @BeforeEach
  void takeBackup() {
    test.applyPipeline(1, PIPELINE);
    backup = fixture.takeBackup();
  }

  @Test
  void restartHoldsNoTopic() {
    startNodes(fixture.listNodeIds());

    assertThat(findWaitReason("logins")).isNull();
  }

  @Test
  void restoreHoldsTheTopicUntilTheLossIsAccepted() throws IOException {
    restoreBackup();
    startNodes(fixture.listNodeIds());
    assertThat(findWaitReason("logins")).contains("accept-loss logins");
    assertThat(findWaitReason("refunds")).isNull();

    test.applyPipeline(1, "streams: {logins: {fields: {fee: long}}}");
    restartNodes();
    assertThat(findWaitReason("logins")).contains("accept-loss logins");

    assertThat(test.runCommand(1, new AdminCommand.AcceptRestoreLoss("logins")).status())
        .isEqualTo(AdminResult.Status.OK);
    restartNodes();
    assertThat(findWaitReason("logins")).isNull();
  }

  @Test
  void restoredNodeHoldsTheTopicBeforeItHearsFromAMetadataLeader() throws IOException {
    restoreBackup();
    startNodes(List.of(1));

    assertThat(findWaitReason("logins")).contains("cold copy");
  }

  @ParameterizedTest
  @CsvSource({"true, latest, true", "true, earliest, false", "false, latest, false"})
  void repeatedTopicIsHeldAndALatestStartIsReported(
      boolean isRestored, String start, boolean isReported) throws IOException {
    if (isRestored) {
      restoreBackup();
    }
    startNodes(fixture.listNodeIds());
    String pipeline = "streams: {refunds: {topic: {cluster: main, name: b, start: %s}}}";

    test.applyPipeline(1, pipeline.formatted(start));

    assertThat(hasRestoreSource("refunds")).isEqualTo(isReported);
    assertThat(findWaitReason("refunds") != null).isEqualTo(isRestored);
    test.runCommand(1, new AdminCommand.AcceptRestoreLoss("refunds"));
    test.applyPipeline(
        1, pipeline.formatted(start).replace("{topic", "{fields: {fee: long}, topic"));
    assertThat(hasRestoreSource("refunds")).isFalse();
    assertThat(findWaitReason("refunds")).isNull();
  }

  @Test
  void removalOfAHeldTopicIsReported() throws IOException {
    restoreBackup();
    startNodes(fixture.listNodeIds());

    test.applyPipeline(1, "streams: {logins: {topic: none}}");

    assertThat(hasRestoreSource("logins")).isTrue();
  }

  @Test
  void upgradeAfterARestoreAtTheThirdLevelHoldsNoTopic() throws IOException {
    try (DirectedCluster upgraded = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION)) {
      upgraded.applyPipeline(1, PIPELINE);
      upgraded.timeline.runFor(2 * SECOND);
      upgraded.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      for (SimulatedMachine machine : upgraded.cluster.getMachines()) {
        ControlPlane.markRestored(
            machine.getDisk().getFiles(), Instant.ofEpochMilli(upgraded.timeline.getWallMillis()));

        machine.startProcess();
      }
      upgraded.timeline.runFor(10 * SECOND);
      // Such a restore suspended no horizon and held no topic.
      ThirdLevelData.restartCluster(
          upgraded,
          catalog ->
              catalog
                  .withPostBackupChanges(Map.of())
                  .withStreams(
                      catalog.streams().stream()
                          .map(stream -> stream.withRetentionSuspension(null))
                          .toList()));
      upgraded.timeline.runFor(5 * SECOND);

      upgraded.applyPipeline(
          1, "streams: {refunds: {topic: {cluster: main, name: b, start: latest}}}");

      assertThat(upgraded.cluster.getNewestMetadata().catalog().getPostBackupChanges()).isEmpty();
    }
  }

  private boolean hasRestoreSource(String streamName) {
    return test.cluster
        .getNewestMetadata()
        .catalog()
        .findStream(streamName)
        .sources()
        .contains(PostBackupChanges.SOURCE_NAME);
  }

  private void restoreBackup() throws IOException {
    fixture.restoreDisks(backup, fixture.listNodeIds());
    fixture.markRestored(fixture.listNodeIds(), 1);
  }

  private void startNodes(List<Integer> nodeIds) {
    fixture.startNodes(nodeIds);
    test.timeline.runFor(5 * SECOND);
  }

  private void restartNodes() {
    fixture.stopNodes(fixture.listNodeIds());
    startNodes(fixture.listNodeIds());
  }

  private String findWaitReason(String streamName) {
    ClusterMetadata metadata = test.cluster.findProcess(1).getNode().getMetadata();
    PostBackupChanges changes = metadata.findPostBackupChanges(streamName);
    return changes == null
        ? null
        : RestoredTopicHold.findWaitReason(
            changes, metadata.catalog().findStream(streamName), test.timeline.getWallMillis());
  }
}

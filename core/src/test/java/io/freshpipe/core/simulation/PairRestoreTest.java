package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadResult;
import io.freshpipe.client.Session;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two of five nodes start from a cold backup in which they are a partition's only voters. The other
 * nodes keep their later disks.
 */
class PairRestoreTest {
  private static final List<Integer> RESTORED_IDS = List.of(4, 5);
  private static final int PARTITION_COUNT = 5;

  private final RestoreFixture fixture = new RestoreFixture(5, 0, PARTITION_COUNT);
  private final int partition =
      IntStream.range(0, PARTITION_COUNT)
          .filter(groupId -> fixture.listHostIds(groupId).containsAll(RESTORED_IDS))
          .findFirst()
          .orElseThrow();
  private final List<Integer> thirdIds =
      fixture.listHostIds(partition).stream().filter(id -> !RESTORED_IDS.contains(id)).toList();
  private final int thirdId = thirdIds.getFirst();
  private final String key = DirectedCluster.findKey(partition, PARTITION_COUNT);
  private final Session session = new Session();
  private RestoreFixture.Backup backup;

  @BeforeEach
  void writeEventsBeforeAndAfterTheBackup() {
    fixture.writeEvents(session, key, 2);
    fixture.stopNodes(thirdIds);
    fixture.test.timeline.runFor(2 * Timeline.SECOND);
    backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(session, key, 3);
    fixture.test.timeline.runFor(Timeline.SECOND);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void pairWaitsIfTheThirdReplicaReports() {
    fixture.stopNodes(RESTORED_IDS);
    fixture.restoreDisks(new RestoreFixture.Backup(backup.disks(), List.of()), RESTORED_IDS);
    fixture.startNodes(List.of(4));
    fixture.startNodes(List.of(5));

    assertThat(fixture.getGroup(4, partition).getBlockedReason()).contains("nodes [4, 5] started");

    fixture.recoverNode(4);

    assertRefusedOnce(5);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 20", "true, 20"})
  void thirdReplicaStaysOutOfAPairThatHasContinued(boolean isThirdRestarted, int restartCount) {
    fixture.stopNodes(RESTORED_IDS);
    List<Runnable> rollbacks =
        IntStream.range(0, PARTITION_COUNT)
            .filter(
                groupId -> fixture.listHostIds(groupId).containsAll(fixture.listHostIds(partition)))
            .mapToObj(
                groupId -> backup.observerRollbacks().get(groupId - ClusterMetadata.METADATA_GROUP))
            .toList();
    fixture.restoreDisks(new RestoreFixture.Backup(backup.disks(), rollbacks), RESTORED_IDS);
    fixture.test.cutLinks(thirdIds, RESTORED_IDS);
    fixture.startNodes(RESTORED_IDS);
    // The pair now has more starts than the third replica has stored for it.
    for (int restartIndex = 0; restartIndex < restartCount; restartIndex++) {
      fixture.stopNodes(RESTORED_IDS);
      fixture.startNodes(RESTORED_IDS);
    }
    for (int writeIndex = 0; writeIndex < 10; writeIndex++) {
      fixture.writeEvents(new Session(), key, 1);
    }
    List<Integer> restartedIds = isThirdRestarted ? thirdIds : List.of();
    fixture.stopNodes(restartedIds);
    fixture.test.restoreLinks();
    fixture.startNodes(restartedIds);
    fixture.recoverNode(thirdId);

    assertThat(fixture.getGroup(thirdId, partition).getBlockedReason())
        .contains(
            "nodes [4, 5] started",
            "nodes " + thirdIds + " may have the only copy",
            "delete no data_dir");

    fixture.stopNodes(thirdIds);
    fixture.getMachine(thirdId).replaceDisk(new SimulatedDisk());
    fixture.startNodes(thirdIds);

    assertRefusedOnce(12);
    assertThat(fixture.getGroup(thirdId, partition).getMembership().voters()).hasSize(3);
  }

  private void assertRefusedOnce(long expectedTotal) {
    ReadResult answer = fixture.assertRefusedOnce(fixture.test.connectClient(), session, key);
    assertThat(answer.features().getValue("total")).isEqualTo(expectedTotal);
  }
}

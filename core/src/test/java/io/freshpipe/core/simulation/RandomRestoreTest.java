package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random stops, backups and restores, each of which may interrupt the previous start. */
class RandomRestoreTest {
  private static final int STEP_COUNT = 16;
  private static final int PARTITION_COUNT = 3;

  private RestoreFixture fixture;
  private SplittableRandom random;
  private final List<RestoreFixture.Backup> backups = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();
  private int restoreCount;

  /** A session token, the last record that it has seen, and the number of restores before that. */
  private record Observation(String token, int partition, TrueRecord record, int restoreCount) {}

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void sessionIsRefusedIfItsEventIsLostAndOnlyAfterARestore(int seed) throws IOException {
    random = new SplittableRandom(seed);
    fixture = new RestoreFixture(random.nextInt(3, 7), 2 * (seed % 2), PARTITION_COUNT);
    SimulatedClient client = fixture.test.connectClient();
    for (int step = 0; step < STEP_COUNT; step++) {
      stopOrRestoreNodes();
      for (int nodeId : fixture.listNodeIds()) {
        fixture.getMachine(nodeId).startProcess();
        fixture.test.timeline.runFor(random.nextLong(200 * Timeline.MILLISECOND));
      }
      fixture.test.timeline.runFor(random.nextLong(Timeline.SECOND));
      if (random.nextInt(3) > 0) {
        writeEvent(client);
        observations.forEach(observation -> checkSession(client, observation));
      }
    }
  }

  private void stopOrRestoreNodes() throws IOException {
    if (backups.isEmpty() || random.nextInt(3) > 0) {
      backups.add(fixture.takeBackup());
      return;
    }
    // The observer can return only to a backup of the present history.
    backups.subList(random.nextInt(backups.size()) + 1, backups.size()).clear();
    fixture.stopNodes(fixture.listNodeIds());
    fixture.restoreDisks(backups.getLast(), fixture.listNodeIds());
    fixture.markRestored(random.nextInt(3) == 0 ? fixture.listNodeIds() : List.of(), 1);
    restoreCount++;
  }

  private void writeEvent(SimulatedClient client) {
    int partition = random.nextInt(PARTITION_COUNT);
    Session session = new Session();
    assertThat(
            fixture.tryWriteEvents(
                client, session, DirectedCluster.findKey(partition, PARTITION_COUNT), 1))
        .allMatch(WriteResult::isAcknowledged);
    observations.add(
        new Observation(
            session.toToken(), partition, getRecords(partition).getLast(), restoreCount));
  }

  private void checkSession(SimulatedClient client, Observation observation) {
    ReadResult result =
        fixture.readKey(client, Session.fromToken(observation.token()), observation.record().key());
    if (getRecords(observation.partition()).stream()
        .noneMatch(record -> record.eventId().equals(observation.record().eventId()))) {
      assertThat(result.cause()).as(result.toString()).isEqualTo(ReadCause.CLUSTER_RESTORED);
    } else if (observation.restoreCount() == restoreCount
        || result.cause() != ReadCause.CLUSTER_RESTORED) {
      assertThat(result.offset())
          .as(result.toString())
          .isGreaterThanOrEqualTo(observation.record().offset());
    }
  }

  private List<TrueRecord> getRecords(int partition) {
    return fixture.test.cluster.getObserver().getRecords(partition);
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes start from disks that lack an erasure which the object store has. */
class OldDiskErasureTest {
  private final ObjectStorage storage = StoreFixture.createStorage(true);
  @AutoClose private final ErasureFixture fixture = new ErasureFixture(1, 0, storage, null);
  private final SimulatedCluster cluster = fixture.test.cluster;
  private OldDisks disks;

  private static final class ErasedKeyError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @BeforeEach
  void copyDisks() {
    fixture.writePayments(3);
    fixture.runSeconds(3);
    disks = new OldDisks(cluster);
  }

  @Test
  void threeOldDisksNeverServeTheKey() throws IOException {
    eraseCard();

    disks.restartNodes(3);

    requireNoErasedEvents();
    fixture.reconnectClient();
    fixture.assertPaymentCounts(0, 3);
  }

  @Test
  void partitionsThatAreRecoveredBeforeTheMetadataNeverServeTheKey() throws IOException {
    eraseCard();
    disks.restartNodes(2);
    cluster.getMachines().getLast().killProcess();
    fixture.runSeconds(5);

    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      SimulatedProcess process = cluster.findProcess(nodeId);
      process.runOnLoop(() -> process.getNode().trustDisk(groupId -> groupId >= 0));
    }

    requireNoErasedEvents();
  }

  @Test
  @ExpectedToFail(
      value = "Without the store, the nodes cannot tell old disks from a power loss",
      withExceptions = ErasedKeyError.class)
  void oldDisksNeverServeTheKeyDuringAnOutageOfTheStore() throws IOException {
    eraseCard();
    cluster.getStore().setErrorProbability(1);

    disks.restartNodes(3);

    requireNoErasedEvents();
  }

  @Test
  void oldDisksNeverServeTheKeyIfTheStoreAnswersWithinTheListingTimeout() throws IOException {
    eraseCard();
    cluster.getStore().setErrorProbability(1);
    fixture.test.timeline.schedule(
        Timeline.SECOND, () -> cluster.getStore().setErrorProbability(0));

    disks.restartNodes(3);

    requireNoErasedEvents();
  }

  @Test
  void erasureOfAnotherClusterIsNoLoss() throws IOException {
    Erasure erasure = new Erasure(0, "card", 1, 2, 3, fixture.test.timeline.getWallMillis(), 4);
    storeErasure(erasure, ClusterHistory.INITIAL.withId(new HistoryId(5, 6), false));
    HistoryId historyId = fixture.test.getHistoryId();

    cluster.getMachines().forEach(SimulatedMachine::killProcess);
    cluster.getMachines().forEach(SimulatedMachine::startProcess);
    fixture.runSeconds(5);

    assertThat(cluster.getNewestMetadata().history().isValid(historyId)).isTrue();
    fixture.assertPaymentCounts(3, 3);
  }

  private void eraseCard() throws IOException {
    fixture.eraseKey("card", CARD, false);
    storeErasure(fixture.getErasures().entries().getFirst(), cluster.getNewestMetadata().history());
  }

  private void storeErasure(Erasure erasure, ClusterHistory history) throws IOException {
    ErasureOwners.writeOwner(storage.store(), erasure, history);
    StoredErasures.writeErasure(storage.store(), erasure);
  }

  private void requireNoErasedEvents() {
    long endNanos = fixture.test.timeline.getNowNanos() + 10 * Timeline.SECOND;
    while (fixture.test.timeline.getNowNanos() < endNanos) {
      ReadResult result =
          fixture.test.readKey(fixture.test.connectClient(), new KeyRead("cards", CARD));
      if (result.status() == ReadStatus.FRESH && !result.features().getValue("total").equals(0L)) {
        throw new ErasedKeyError();
      }
    }
  }
}

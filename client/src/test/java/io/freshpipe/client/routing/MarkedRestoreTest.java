package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets, acknowledgments and answers count only under a valid history id. */
class MarkedRestoreTest {
  private static final RoutingTable RESTORED_TABLE =
      FakeCluster.addHistoryId(FakeCluster.createTable(2), 7, true);

  private final FakeCluster cluster = new FakeCluster();
  private final List<WriteResult> results = new ArrayList<>();

  @Test
  void answerOfAnUnrestoredNodeIsIgnored() {
    cluster.table = RESTORED_TABLE;
    cluster.runFor(6000);
    cluster.getNode(1).offeredTable = FakeCluster.createTable(1);

    ReadResult result = readKey();

    assertThat(result.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.nodeId()).isNotEqualTo(1);
  }

  @Test
  void readThatFirstMeetsTheRestoreIsRefusedOnce() {
    readKey();
    cluster.table = RESTORED_TABLE;

    assertThat(readKey().cause()).isEqualTo(ReadCause.CLUSTER_RESTORED);
    assertThat(readKey().status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void sessionWhoseFirstWriteFollowsTheRestoreIsNotRefused() {
    restoreCluster();
    startWrite(encode());

    assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.ACCEPTED);
    assertThat(readKey().status()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void acknowledgmentFromBeforeTheRestoreCountsForNothing() {
    EncodedEvent event = encode();
    int cardPartition = event.getRecords().get(0).partition();
    cluster.writeValidator =
        write -> write.partition() == cardPartition ? null : ErrorCode.UNAVAILABLE;
    startWrite(event);
    restoreCluster();
    cluster.runFor(500);

    assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.UNKNOWN);
    assertThat(cluster.core.getSession().getOffset(cardPartition)).hasValue(0);
  }

  @Test
  void pendingWriteFindsALeaderWhoseTermTheRestoreLowered() {
    cluster.term = 9;
    cluster.writeValidator = write -> ErrorCode.UNAVAILABLE;
    startWrite(encode());
    restoreCluster();
    cluster.term = 2;
    cluster.runFor(500);

    assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {Fixtures.PARTITION_COUNT / 2, Fixtures.PARTITION_COUNT * 2})
  void pendingRequestsFollowARestoreWithAnotherPartitionCount(int partitionCount) {
    cluster.table = FakeCluster.addHistoryId(FakeCluster.createTable(3), 5, false);
    cluster.runFor(6000);
    List<EncodedEvent> events = new ArrayList<>();
    List<KeyRead> reads = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      events.add(
          cluster.core.getEncoder().encode("payments", createEvent("e" + i, "card_id", "c" + i)));
      reads.add(new KeyRead("cards", "c" + i));
    }
    cluster.writeValidator = write -> ErrorCode.UNAVAILABLE;
    cluster.core.write(events, WriteOptions.DEFAULT, results::addAll);
    cluster.runFor(500);
    restoreCluster();
    cluster.table =
        new RoutingTable(
                RESTORED_TABLE.metadataVersion(),
                RESTORED_TABLE.nodes(),
                Collections.nCopies(partitionCount, List.of(1, 2, 3)),
                RESTORED_TABLE.catalog())
            .withHistory(RESTORED_TABLE.history());

    assertThat(readKeys(reads)).allMatch(result -> result.cause() == ReadCause.CLUSTER_RESTORED);
    assertThat(readKeys(reads)).allMatch(result -> result.status() == ReadStatus.FRESH);
    cluster.runFor(500);
    assertThat(results).hasSize(20).allMatch(result -> result.status() == WriteStatus.ACCEPTED);
    for (int i = 0; i < 20; i++) {
      assertThat(
              cluster.logs.get(events.get(i).getRecords().get(0).computePartition(partitionCount)))
          .contains("1/c" + i + "/e" + i);
    }
  }

  private void restoreCluster() {
    cluster.table = RESTORED_TABLE;
    cluster.writeValidator = write -> null;
  }

  private EncodedEvent encode() {
    return cluster.core.getEncoder().encode("payments", createEvent("a", "device_id", 4));
  }

  private void startWrite(EncodedEvent event) {
    cluster.core.write(List.of(event), WriteOptions.DEFAULT, results::addAll);
    cluster.runFor(500);
  }

  private ReadResult readKey() {
    return readKeys(List.of(new KeyRead("cards", "c-1"))).get(0);
  }

  private List<ReadResult> readKeys(List<KeyRead> reads) {
    DecisionContext context =
        cluster.awaitResult(
            2000, callback -> cluster.core.read(reads, ReadOptions.DEFAULT, callback));
    return context.results();
  }
}

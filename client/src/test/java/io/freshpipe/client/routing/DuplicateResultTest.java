package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DuplicateResultTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void resentBatchCountsOnlyTheRecordsThatItsFirstAttemptAdded() {
    writeEvents("old");
    cluster.runFor(2000);
    cluster.getNode(1).dropsAcknowledgments = true;
    cluster.scheduleTask(
        100 * MILLISECOND,
        () -> {
          cluster.leaderId = 2;
          cluster.term++;
        });

    assertThat(writeEvents("old", "new", "new", "other"))
        .allMatch(result -> result.status() == WriteStatus.DUPLICATE)
        .extracting(WriteResult::addedKeyCount)
        .containsExactly(0, 1, 0, 1);
  }

  @Test
  void dissolvedBatchStillCountsTheRecordsThatItsFirstAttemptAdded() {
    writeEvents("old");
    cluster.runFor(2000);
    cluster.writes.clear();
    cluster.getNode(1).dropsAcknowledgments = true;
    cluster.getNode(2).writeErrorByPartition = partition -> ErrorCode.OVERLOADED;
    cluster.scheduleTask(
        100 * MILLISECOND,
        () -> {
          cluster.leaderId = 2;
          cluster.term++;
        });
    cluster.scheduleTask(
        2000 * MILLISECOND, () -> cluster.getNode(2).writeErrorByPartition = partition -> null);

    assertThat(writeEvents("old", "new", "new", "other"))
        .extracting(WriteResult::addedKeyCount)
        .containsExactly(0, 1, 0, 1);
    // A leader recognizes the copies by the id of the batch that added them.
    assertThat(cluster.writes)
        .filteredOn(write -> write.partition() == cluster.writes.get(0).partition())
        .hasSizeGreaterThan(1)
        .allMatch(write -> write.batchId() == cluster.writes.get(0).batchId());
  }

  @Test
  void duplicateDoesNotReportTheTimeOfItsResend() {
    assertThat(writeEvents("a").get(0).sourceTime()).isPositive();
    assertThat(writeEvents("a").get(0).sourceTime()).isZero();
  }

  @Test
  void redirectedBatchDoesNotClaimARecentCopy() {
    writeEvents("recent");
    cluster.leaderId = 2;
    assertThat(writeEvents("recent").get(0).addedKeyCount()).isZero();
  }

  private List<WriteResult> writeEvents(String... eventIds) {
    List<EncodedEvent> events =
        Stream.of(eventIds)
            .map(id -> cluster.core.getEncoder().encode("payments", createEvent(id)))
            .toList();
    return cluster.awaitResult(
        5000, callback -> cluster.core.writeBackfill(events, WriteOptions.DEFAULT, callback));
  }
}

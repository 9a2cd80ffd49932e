package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every event has two keys, in different partitions. */
class StalledPartitionTest {
  private static final int EVENT_COUNT = 100;
  private static final int HALF_BUFFER_EVENT_COUNT = 40;

  private final FakeCluster cluster = new FakeCluster();
  private final List<WriteResult> results = new ArrayList<>();
  private final int stalledPartition = encodeEvent().getRecords().get(0).partition();
  private final int healthyPartition = encodeEvent().getRecords().get(1).partition();
  private int submittedCount;

  @BeforeEach
  void monitorBuffer() {
    cluster.core.setBufferMonitor(() -> submittedCount - results.size() >= HALF_BUFFER_EVENT_COUNT);
  }

  @Test
  void stalledPartitionTakesAtMostHalfOfTheBuffer() {
    cluster.getNode(1).writeErrorByPartition =
        partition -> partition == stalledPartition ? ErrorCode.UNAVAILABLE : null;
    writeEvents();

    assertThat(cluster.logs.get(healthyPartition)).hasSize(EVENT_COUNT);
    assertThat(results)
        .hasSize(EVENT_COUNT - HALF_BUFFER_EVENT_COUNT)
        .allMatch(
            result -> result.status() == WriteStatus.UNKNOWN && result.error().contains("stalled"));
    endFault();
    assertThat(results).filteredOn(WriteResult::isAcknowledged).hasSize(HALF_BUFFER_EVENT_COUNT);
  }

  @Test
  void outageOfAllPartitionsFailsNoWrite() {
    cluster.getNode(1).writeErrorByPartition = partition -> ErrorCode.UNAVAILABLE;
    writeEvents();
    endFault();

    assertThat(results).hasSize(EVENT_COUNT).allMatch(WriteResult::isAcknowledged);
  }

  @Test
  void partitionThatResumesASecondAfterAnotherFailsNoWrite() {
    cluster.getNode(1).writeErrorByPartition = partition -> ErrorCode.UNAVAILABLE;
    writeEvents();
    cluster.getNode(1).writeErrorByPartition =
        partition -> partition == stalledPartition ? ErrorCode.UNAVAILABLE : null;
    for (int index = 0; index < 10; index++, submittedCount++) {
      cluster.core.write(List.of(encodeEvent()), WriteOptions.DEFAULT, results::addAll);
      cluster.core.evictStalledRecords(Set.of(healthyPartition));
      cluster.runFor(100);
    }
    endFault();

    assertThat(results).hasSize(submittedCount).allMatch(WriteResult::isAcknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void writesWithAShortTimeoutLeaveASilentLeader(int intervalMillis) {
    WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(45));
    cluster.core.write(List.of(encodeEvent()), options, written -> {});
    cluster.runFor(100);
    cluster.getNode(1).isPaused = true;
    cluster.leaderId = 2;
    cluster.term++;
    for (submittedCount = 1; submittedCount <= 20; submittedCount++) {
      cluster.core.write(List.of(encodeEvent()), options, results::addAll);
      cluster.runFor(intervalMillis);
    }

    assertThat(results.get(results.size() - 1).status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @Test
  void writeThatExpiredDuringAPauseIsNotSent() {
    cluster.core.write(List.of(encodeEvent()), WriteOptions.DEFAULT, results::addAll);
    cluster.runFor(100);
    cluster.writes.clear();
    cluster.core.write(List.of(encodeEvent()), WriteOptions.DEFAULT, results::addAll);
    cluster.now += 130 * Scheduler.SECOND;
    cluster.runFor(1000);

    assertThat(results.get(1).status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(cluster.writes).isEmpty();
  }

  private void writeEvents() {
    for (; submittedCount < EVENT_COUNT; submittedCount++) {
      cluster.core.write(List.of(encodeEvent()), WriteOptions.DEFAULT, results::addAll);
      cluster.runFor(100);
    }
  }

  private void endFault() {
    cluster.getNode(1).writeErrorByPartition = partition -> null;
    cluster.runFor(500);
  }

  private EncodedEvent encodeEvent() {
    return cluster
        .core
        .getEncoder()
        .encode("payments", createEvent("e-" + submittedCount, "device_id", 4L));
  }
}

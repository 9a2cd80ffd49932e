package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which later writes a write that cannot proceed holds back. */
class WriteOrderTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void eventThatIsShedIsNotOvertakenByLaterEventsOfItsKeys() {
    // The partition of device 4 takes two records, 1.5 s apart, and has another queued.
    int devicePartition =
        encode("a", "card_id", null, "device_id", 4).getRecords().get(0).partition();
    int[] acceptedCount = {0};
    cluster.writeValidator =
        write -> {
          if (write.partition() != devicePartition) {
            return null;
          }
          if (acceptedCount[0] < 2 && cluster.now >= (acceptedCount[0] + 1) * 1500L * MILLISECOND) {
            acceptedCount[0]++;
            return null;
          }
          return cluster.now < 100 * MILLISECOND ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE;
        };
    for (String eventId : List.of("w", "x", "y", "z", "zz")) {
      startWrite(WriteOptions.DEFAULT, encode(eventId, "card_id", null, "device_id", 4));
      cluster.runFor(1000);
    }
    EncodedEvent otherKey =
        IntStream.range(2, 100)
            .mapToObj(i -> encode("c", "card_id", "c-" + i))
            .filter(event -> event.getRecords().get(0).partition() != devicePartition)
            .findFirst()
            .orElseThrow();

    List<WriteResult> results =
        startWrite(
            WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)),
            encode("a", "device_id", 4),
            encode("b"),
            otherKey);
    cluster.runFor(100);

    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.UNKNOWN, WriteStatus.UNKNOWN, WriteStatus.ACCEPTED);
    assertThat(results.get(1).error()).contains("overtake", "overloaded");
  }

  @Test
  void endOfAnOutageShedsNoEvent() {
    cluster.writeValidator =
        write -> cluster.now < 13_000 * MILLISECOND ? ErrorCode.OVERLOADED : null;
    List<List<WriteResult>> results = new ArrayList<>();
    for (int i = 0; i < 15_000; i++) {
      results.add(startWrite(WriteOptions.DEFAULT, encode("e-" + i)));
      cluster.runFor(1);
    }
    cluster.runFor(1000);

    assertThat(results.stream().filter(result -> result.get(0).isAcknowledged()).count())
        .isEqualTo(15_000);
  }

  @Test
  void unknownStreamBlocksNoOtherWriteWithoutAMetadataLeader() {
    cluster.hasMetadataLeader = false;
    List<WriteResult> first =
        startWrite(
            WriteOptions.DEFAULT, cluster.core.getEncoder().encode("refunds", createEvent("a")));
    List<WriteResult> second = startWrite(WriteOptions.DEFAULT, encode("b"));
    cluster.runFor(100);

    assertThat(first).extracting(WriteResult::status).containsExactly(WriteStatus.UNKNOWN);
    assertThat(second).extracting(WriteResult::status).containsExactly(WriteStatus.ACCEPTED);
  }

  @Test
  void isolatedCandidatesTermDoesNotHideTheLeader() {
    cluster.getNode(3).candidateTerm = 5L;
    cluster.writeValidator =
        write -> cluster.now < 500 * MILLISECOND ? ErrorCode.UNAVAILABLE : null;
    List<WriteResult> results = startWrite(WriteOptions.DEFAULT, encode("a"));
    cluster.runFor(700);

    assertThat(results).extracting(WriteResult::status).containsExactly(WriteStatus.ACCEPTED);
  }

  private EncodedEvent encode(String eventId, Object... overrides) {
    return cluster.core.getEncoder().encode("payments", createEvent(eventId, overrides));
  }

  private List<WriteResult> startWrite(WriteOptions options, EncodedEvent... events) {
    List<WriteResult> results = new ArrayList<>();
    cluster.core.write(List.of(events), options, results::addAll);
    return results;
  }
}

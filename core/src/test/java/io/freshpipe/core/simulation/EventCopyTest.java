package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of one event, live and imported. The first stored one wins, with its time. */
class EventCopyTest {
  private static final String PIPELINE =
      """
      streams: {accounts: {retention: 1h, fields: {step: long, card: string}, keys: {card: card}}}
      views:
        account:
          version: %d
          entity: card
          features:
            newest: {stream: accounts, function: last, value: step}
            steps: {stream: accounts, function: last_n, n: 1000, window: 1h, value: step}
            oldest: {stream: accounts, function: first, window: 1h, value: step}
            total: {stream: accounts, function: count, window: 1h}
      """;

  @AutoClose private DirectedCluster nodes;
  private SimulatedClient client;
  private long secondStart;

  @ParameterizedTest
  @ValueSource(ints = {0, 140})
  void resendsRestartsAndRebuildsKeepOneCopyAtTheRowsTime(int delaySeconds) {
    startCluster();
    writeSteps(List.of(100L));
    importSteps(List.of(900L));
    nodes.timeline.runFor(delaySeconds * SECOND);

    List<WriteResult> results = writeSteps(List.of(500L, 900L, 900L));

    assertThat(results)
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.ACCEPTED, WriteStatus.DUPLICATE, WriteStatus.DUPLICATE);
    assertThat(results.getFirst().offsets()).containsEntry("card", 3L);
    assertSteps(List.of(500L, 100L, 900L));

    nodes.timeline.runFor(delaySeconds * SECOND);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(5 * SECOND);
    writeSteps(List.of(900L));
    assertSteps(List.of(500L, 100L, 900L));

    assertRebuildIsEqual();
  }

  @ParameterizedTest
  @CsvSource({
    "live 100, live 1300, 0, row 1300",
    "live 100, live 1300, 140, row 1300",
    "live 100, live 1300, 140, live 1300",
    "row 0, live 300, 0, row 300",
    "row 0, row 0, 0, row 307",
    "row 0, row 307, 140, row 307",
    "row 307, row 0, 140, row 0",
    "row 307, row 307, 0, live 0",
    "row 307, row 307, 140, live 0",
    "live 0, row 307, 140, live 307",
    "live 100, live 1990, 0, row 1000",
    "live 100, live 1990, 140, live 1000",
    "row 300, live 300, 0, live 1300",
    "row 300, live 300, 80, live 1300"
  })
  void resendOfADuplicateCountsOnce(String first, String second, int delaySeconds, String third) {
    startCluster();
    writeSteps(List.of(500L));
    sendCopy(first);
    sendCopy(second);
    nodes.timeline.runFor(delaySeconds * SECOND);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(5 * SECOND);

    sendCopy(third);

    assertSteps(List.of(500L, 1L));
    int recordCount = nodes.cluster.getObserver().getRecords(0).size();
    sendCopy(third);
    assertThat(nodes.cluster.getObserver().getRecords(0)).hasSize(recordCount);
    assertRebuildIsEqual();
  }

  @Test
  void everyRetryOfARepeatedIdStaysADuplicate() {
    startCluster();
    sendRepeatedId(3000);
    sendRepeatedId(3000);
    nodes.timeline.runFor(140 * SECOND);

    sendRepeatedId(3000);

    assertThat(nodes.cluster.getObserver().getRecords(0)).hasSize(3000);
    assertSteps(List.of(1L));
  }

  @ParameterizedTest
  @CsvSource({"100, false", "20, true", "100, true"})
  void retryDoesNotExtendTheResendWindow(int secondsAfterRetry, boolean restartsNodes) {
    startCluster();
    sendCopy("live 0");
    nodes.timeline.runFor((135 - secondsAfterRetry) * SECOND);
    sendCopy("live 1000");
    nodes.timeline.runFor(secondsAfterRetry * SECOND);
    if (restartsNodes) {
      nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
      nodes.timeline.runFor(5 * SECOND);
    }

    sendCopy("live 1000");
    assertSteps(List.of(1L));
    sendCopy("live 135000");
    assertSteps(List.of(1L, 1L));
  }

  @Test
  void importOfTheNinthRetryCountsOnce() {
    startCluster();
    sendRepeatedId(10);
    sendCopy("row 9");

    if (readValues().get("total").equals(2L)) {
      throw new InvariantViolation("a resent event counts once", "the count is 2");
    }
  }

  @Test
  void lateLiveResendOfADuplicateRowCountsOnce() {
    startCluster();
    sendCopy("live 300");
    sendCopy("row 0");
    nodes.timeline.runFor(140 * SECOND);
    sendCopy("live 0");

    if (readValues().get("total").equals(2L)) {
      throw new InvariantViolation("a resent event counts once", "the count is 2");
    }
  }

  @ParameterizedTest
  @CsvSource({"live 100, 0", "live 100, 140", "row 1000, 0", "row 1000, 140"})
  void conflictWithAnotherTimeStaysAConflict(String storedCopy, int delaySeconds) {
    startCluster();
    sendCopy(storedCopy);
    sendConflict(1300);
    sendConflict(1300);
    nodes.timeline.runFor(delaySeconds * SECOND);
    nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    nodes.timeline.runFor(5 * SECOND);

    sendConflict(1300);
    sendCopy("row 1300");

    assertSteps(List.of(1L));
    assertThat(nodes.cluster.getObserver().getRecords(0)).hasSize(2);
    assertRebuildIsEqual();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 140})
  void rowKeepsItsTimeAfterAConflictAndALiveCopy(int delaySeconds) {
    startCluster();
    writeSteps(List.of(100L));
    sendCopy("row 0");
    sendConflict(900);
    nodes.timeline.runFor(delaySeconds * SECOND);

    sendCopy("live 900");

    assertSteps(List.of(100L, 1L));
  }

  @ParameterizedTest
  @CsvSource({"row 0, false", "row 500, false", "row 0, true"})
  void conflictWithARowStartsTheResendWindow(String row, boolean restartsNodes) {
    startCluster();
    sendCopy(row);
    sendConflict(500);
    if (restartsNodes) {
      nodes.timeline.runFor(80 * SECOND);
      nodes.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      nodes.cluster.getMachines().forEach(SimulatedMachine::startProcess);
      nodes.timeline.runFor(5 * SECOND);
    }

    sendConflict(1700);

    assertSteps(List.of(1L));
  }

  @Test
  void aliasesOfOneWriteCanExceedALogEntry() {
    startCluster();
    List<Long> steps = IntStream.range(1, 600).mapToObj(step -> (long) step).toList();
    importSteps(steps.reversed());

    writeSteps(steps);

    assertSteps(steps);
  }

  @Test
  void conflictingEventLeavesTheRow() {
    startCluster();
    importSteps(List.of(900L));
    Map<String, Object> event =
        Map.of("event_id", "e-900", "event_time", secondStart + 900, "card", "c", "step", 1L);

    assertThat(nodes.writeEvents(client, "accounts", List.of(event)))
        .allMatch(WriteResult::conflict);

    assertSteps(List.of(900L));
  }

  private void startCluster() {
    nodes = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);
    nodes.applyPipeline(1, PIPELINE.formatted(1));
    nodes.waitUntilReady("account", 1);
    client = nodes.connectClient();
    secondStart = nodes.timeline.getWallMillis() / 1000 * 1000 - 2000;
  }

  /** A step is an event's value, and its millisecond. */
  private List<WriteResult> writeSteps(List<Long> steps) {
    List<WriteResult> results =
        nodes.writeEvents(
            client,
            "accounts",
            steps.stream().map(step -> createEvent(step, secondStart + step)).toList());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return results;
  }

  private void assertRebuildIsEqual() {
    nodes.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(2), 0, true, false));
    nodes.waitUntilReady("account", 2);
    assertThat(
            nodes
                .readKey(nodes.connectClient(), new KeyRead("account", 2, "c"))
                .features()
                .getValues())
        .isEqualTo(readValues());
  }

  private void sendConflict(long millisecond) {
    Map<String, Object> event =
        Map.of("event_id", "e-1", "event_time", secondStart + millisecond, "card", "c", "step", 7L);
    assertThat(nodes.writeEvents(client, "accounts", List.of(event)))
        .allMatch(WriteResult::conflict);
  }

  /** Sends step 1 live, at each millisecond from 0 to {@code copyCount - 1}. */
  private void sendRepeatedId(int copyCount) {
    var events =
        IntStream.range(0, copyCount).mapToObj(i -> createEvent(1, secondStart + i)).toList();
    assertThat(nodes.writeEvents(client, "accounts", events)).allMatch(WriteResult::isAcknowledged);
  }

  /** Sends step 1. {@code copy} is "live" or "row", and the millisecond. */
  private void sendCopy(String copy) {
    long eventTime = secondStart + Long.parseLong(copy.substring(copy.indexOf(' ') + 1));
    if (copy.startsWith("row")) {
      importSteps(List.of(1L), eventTime);
    } else {
      assertThat(nodes.writeEvents(client, "accounts", List.of(createEvent(1, eventTime))))
          .allMatch(WriteResult::isAcknowledged);
    }
  }

  private void importSteps(List<Long> steps) {
    importSteps(steps, secondStart);
  }

  private void importSteps(List<Long> steps, long eventTime) {
    List<WriteResult> results = new ArrayList<>();
    var rows =
        steps.stream()
            .map(
                step ->
                    client.getCore().getEncoder().encode("accounts", createEvent(step, eventTime)))
            .toList();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
  }

  private void assertSteps(List<Long> expected) {
    assertThat(readValues())
        .containsEntry("newest", expected.getFirst())
        .containsEntry("steps", expected)
        .containsEntry("oldest", expected.getLast())
        .containsEntry("total", (long) expected.size());
  }

  private Map<String, Object> readValues() {
    return nodes.readKey(client, new KeyRead("account", "c")).features().getValues();
  }

  private static Map<String, Object> createEvent(long step, long eventTime) {
    return Map.of("event_id", "e-" + step, "event_time", eventTime, "card", "c", "step", step);
  }
}

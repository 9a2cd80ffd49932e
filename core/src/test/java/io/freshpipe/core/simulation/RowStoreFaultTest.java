package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.UnreadableFileException;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.ValueTag;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of bases whose rows are over four times {@code memory_limit}. */
@ParameterizedClass
@ValueSource(ints = {0, 2})
class RowStoreFaultTest {
  private static final int MEMORY_LIMIT_BYTES = 32 << 10;
  private static final int CARD_COUNT = 200;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string, note: string}, keys: {card: card}}
      views:
        card:
          version: %d
          entity: card
          features:
            payment_count: {stream: payments, function: count, window: 1h}
            last_note: {stream: payments, function: last, value: note}
      """;

  private final DirectedCluster directed;
  private final SimulatedClient client;
  private final SimulatedMachine machine;
  private int roundCount;

  RowStoreFaultTest(int indexNodeCount) {
    directed =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                3,
                indexNodeCount,
                1,
                MILLISECOND,
                MEMORY_LIMIT_BYTES,
                8 << 20,
                3_600_000,
                new LogTuning(50_000, SECOND, 100)));
    machine = directed.cluster.getMachines().getLast();
    directed.applyPipeline(1, PIPELINE.formatted(1));
    directed.waitUntilReady("card", 1);
    client = directed.connectClient();
    writeRound();
    directed.timeline.runFor(3 * SECOND);
    assertThat(getStatistics().baseBytes()).isGreaterThan(4L * MEMORY_LIMIT_BYTES);
  }

  @AfterEach
  void closeCluster() {
    directed.close();
  }

  @Test
  void writesReadsAndAReplaySucceed() {
    directed.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(2), 0, true, false));
    writeRound();
    directed.waitUntilReady("card", 2);
    writeRound();

    requireCurrentRows(1);
    requireCurrentRows(2);
    directed.timeline.runFor(3 * SECOND);
    assertThat(NodeInspector.getRowMemory(getNode()).getUsedBytes()).isLessThan(MEMORY_LIMIT_BYTES);
    assertThat(listBases()).hasSize(2);
    assertThat(getStatistics().rebuildCount()).isZero();
  }

  @Test
  void crashInAMergeLosesNothing() {
    for (int delayMillis = 0; delayMillis < 40; delayMillis += 5) {
      machine.setExtraDiskNanos(10 * MILLISECOND);
      writeRound();
      directed.waitUntil(() -> getStatistics().mergeCount() > 0);
      directed.timeline.runFor(delayMillis * MILLISECOND);
      restartNode();
      requireCurrentRows(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lostBaseIsRebuilt(boolean isDeleted, boolean restarts) {
    for (FileStore.FileInfo base : listBases()) {
      if (isDeleted) {
        getFiles().deletePath(base.name());
      } else {
        getFiles().corruptByte(base.name(), base.sizeBytes() / 2);
      }
    }
    if (restarts) {
      restartNode();
    }
    writeRound();
    directed.timeline.runFor(5 * SECOND);

    requireCurrentRows(1);
    if (!restarts) {
      assertThat(getStatistics().rebuildCount()).isEqualTo(1);
    }
  }

  @Test
  void baseThatCannotBeOpenedIsReplaced() {
    for (FileStore.FileInfo base : listBases()) {
      getFiles()
          .setOpenFailure(
              base.name(), new UnreadableFileException(new IOException("Input/output error")));
    }
    restartNode();

    requireCurrentRows(1);
  }

  @Test
  void fullDiskKeepsChainsBoundedAndRefusesNoWrite() {
    // History still fits, but no base does.
    getFiles().setCapacityBytes(200 << 20);
    writeRound();
    requireCurrentRows(1);
    while (getStatistics().rebuildCount() == 0) {
      writeRound();
      directed.timeline.runFor(300 * MILLISECOND);
      assertThat(getStatistics().chainBytes()).isLessThan(3 << 20);
    }
    writeRound();

    getFiles().setCapacityBytes(1L << 40);
    directed.timeline.runFor(5 * SECOND);
    requireCurrentRows(1);
  }

  @Test
  void replayLeavesTheLastDiskSpaceToTheLog() {
    for (int round = 0; round < 20; round++) {
      writeRound();
    }
    List<MemoryFileStore> disks =
        directed.cluster.getMachines().stream().map(each -> each.getDisk().getFiles()).toList();
    disks.forEach(disk -> disk.setCapacityBytes(1 << 30));
    directed.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(2), 0, true, false));
    directed.timeline.runFor(10 * SECOND);
    assertThat(disks.stream().flatMap(disk -> disk.listAllFiles().stream()))
        .noneMatch(file -> file.name().contains("/bases/2-"));

    disks.forEach(disk -> disk.setCapacityBytes(1L << 40));
    directed.waitUntilReady("card", 2);
    assertThat(listBases()).anyMatch(file -> file.name().contains("/bases/2-"));
    requireCurrentRows(2);
  }

  private void restartNode() {
    machine.killProcess();
    machine.setExtraDiskNanos(0);
    machine.startProcess();
    directed.waitUntil(() -> getNode().findUnreadyReason() == null);
  }

  /** Writes one event for each card. */
  private void writeRound() {
    roundCount++;
    List<Map<String, Object>> events =
        IntStream.range(0, CARD_COUNT)
            .mapToObj(
                card ->
                    Map.<String, Object>of(
                        "event_id",
                        roundCount + "-" + card,
                        "event_time",
                        directed.timeline.getWallMillis(),
                        "card",
                        "c" + card,
                        "note",
                        formatNote(card)))
            .toList();
    assertThat(directed.writeEvents(client, "payments", events))
        .allMatch(WriteResult::isAcknowledged);
  }

  private String formatNote(int card) {
    return "%05d%05d".formatted(roundCount, card).repeat(100);
  }

  private void requireCurrentRows(int version) {
    for (int card = 0; card < CARD_COUNT; card++) {
      byte[] key = ("c" + card).getBytes(StandardCharsets.UTF_8);
      Request read =
          new Request.Read(1, 0, "card", version, key, (long) roundCount * CARD_COUNT, false, 2000);
      ByteWriter expected = new ByteWriter();
      expected.writeByte(ValueTag.LONG);
      expected.writeSignedVarLong(roundCount);
      expected.writeByte(ValueTag.STRING);
      expected.writeString(formatNote(card));
      assertThat(directed.sendRequest(machine.getId(), read))
          .isInstanceOfSatisfying(
              Response.Context.class,
              context -> assertThat(context.features()).isEqualTo(expected.toByteArray()));
    }
  }

  private List<FileStore.FileInfo> listBases() {
    return getFiles().listAllFiles().stream()
        .filter(file -> file.name().endsWith(".base"))
        .toList();
  }

  private RowStoreManager.Statistics getStatistics() {
    return NodeInspector.getRowStores(getNode()).collectStatistics();
  }

  private MemoryFileStore getFiles() {
    return machine.getDisk().getFiles();
  }

  private SimulatedNode getNode() {
    return machine.getProcess().getNode();
  }
}

package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.ErasureFixture.CARD;
import static io.freshpipe.core.simulation.ErasureFixture.OTHER_CARD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.operations.backup.StoredInvalidRecords;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erases keys in the invalid records that releases before 0.3.0 stored in the metadata group. */
class EarlierInvalidRecordErasureTest {
  private static final String MASK = "*".repeat(CARD.length());

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void recordsAndFilesLoseOnlyTheErasedKey(int seed) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(seed, 0, null, null)) {
      runCommand(cluster, createAddition(listValues(CARD)));
      assertThat(cluster.findCopies(CARD)).isNotEmpty();

      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();

      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(readValues(cluster)).isEqualTo(listValues(MASK));
      cluster.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      cluster.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
      cluster.runSeconds(10);
      assertThat(readValues(cluster)).isEqualTo(listValues(MASK));
    }
  }

  @Test
  void logLosesTheKeyOfAClearedRecord() throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(0, 0, null, null)) {
      runCommand(cluster, createAddition(List.of(CARD)));
      runCommand(cluster, new RejectedCommand.ClearEntries(1, Long.MAX_VALUE));

      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();

      assertThat(cluster.findCopies(CARD)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodeThatWasDownDuringTheBatchLosesTheKey(int machineIndex) throws IOException {
    try (ErasureFixture cluster = new ErasureFixture(machineIndex, 0, null, null)) {
      runCommand(cluster, createAddition(List.of(CARD)));
      cluster.eraseKey("card", CARD, true);
      SimulatedMachine machine = cluster.test.cluster.getMachines().get(machineIndex);
      machine.killProcess();
      cluster.runSeconds(60);
      machine.startProcess();
      cluster.waitUntilComplete();

      assertThat(cluster.findCopies(CARD)).isEmpty();
      assertThat(readValues(cluster)).containsExactly(MASK);
    }
  }

  @Test
  void copyInTheObjectStoreLosesTheKey() throws IOException {
    try (ErasureFixture cluster =
        new ErasureFixture(0, 0, StoreFixture.createStorage(false), null)) {
      RejectedCommand addition = createAddition(List.of(CARD, OTHER_CARD));
      runCommand(cluster, addition);
      RejectedStore records = new RejectedStore();
      records.applyCommand(addition, 1);
      ObjectStore store = cluster.test.cluster.getStore().objects;
      ClusterHistory history = cluster.test.cluster.getNewestMetadata().history();
      StoredInvalidRecords.replaceRecords(store, history, records, 1);
      ClusterKey formerKey = StoredInvalidRecords.findNewestKey(store, history);

      cluster.eraseKey("card", CARD, true);
      cluster.waitUntilComplete();

      assertThat(ClusterKey.listKeys(store, formerKey.kind()))
          .singleElement()
          .satisfies(
              key ->
                  assertThat(new String(store.readObject(key.format()), ISO_8859_1))
                      .contains(OTHER_CARD, MASK)
                      .doesNotContain(CARD));
    }
  }

  private static List<String> listValues(String card) {
    return List.of(
        "{\"card\":\"%s\",\"amount\":\"x\"}".formatted(card),
        "{\"card\":\"%s0\",\"amount\":\"x\"}".formatted(OTHER_CARD),
        "",
        " ".repeat(RejectedFormat.CHUNK_BYTES - 5) + card + " end");
  }

  private static RejectedCommand createAddition(List<String> values) {
    List<RejectedRecord> records =
        IntStream.range(0, values.size())
            .mapToObj(
                index ->
                    new RejectedRecord(
                        index,
                        "client",
                        "cannot read " + values.get(index).strip(),
                        values.get(index).getBytes(UTF_8)))
            .toList();
    return new RejectedCommand.AddBatches(List.of(new RejectedCommand.Batch(1, records)));
  }

  private static List<String> readValues(ErasureFixture cluster) {
    RejectedResult.Page page =
        (RejectedResult.Page) runCommand(cluster, new RejectedCommand.ListEntries(1, 0));
    return page.entries().stream().map(entry -> new String(entry.record().value(), UTF_8)).toList();
  }

  private static RejectedResult runCommand(ErasureFixture cluster, RejectedCommand command) {
    List<RejectedResult> results = new ArrayList<>();
    SimulatedProcess process = cluster.test.cluster.findProcess(1);
    process.runOnLoop(() -> process.getNode().handleRejectedCommand(command, results::add));
    cluster.test.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}

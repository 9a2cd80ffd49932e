package io.freshpipe.core.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.runtime.ManualTaskExecutor;
import io.freshpipe.core.runtime.MemoryFileStore;
import io.freshpipe.protocol.message.ProducerSequence;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClockLeadFileTest {
  private static final ProducerSequence LEAD = ProducerSequence.createClockLead(-7, 1);

  private final MemoryFileStore files = new MemoryFileStore();
  private final ManualTaskExecutor executor = new ManualTaskExecutor();
  private final SequenceTable table = new SequenceTable();
  private final ClockLeadFile file = new ClockLeadFile(table, files, executor);

  @Test
  void writesOnlyAfterAChangeOfALead() {
    table.advanceSequence(new ProducerSequence(7, 0, 1, 0), 5);
    storeLeads(0);
    assertThat(executor.getSubmittedClasses()).isEmpty();

    for (int second = 1; second < 4; second++) {
      table.advanceSequence(LEAD, 100);
      storeLeads(second);
    }
    assertThat(executor.getSubmittedClasses()).hasSize(1);
  }

  @Test
  void storesAChangeFromDuringAWrite() {
    table.advanceSequence(LEAD, 100);
    file.storeChangedLeads(0);
    table.advanceSequence(LEAD, 200);
    storeLeads(1);
    storeLeads(2);

    assertThat(loadLeads(files)).isEqualTo(Map.of(LEAD, 200));
  }

  @Test
  void repeatsAFailedWrite() {
    table.advanceSequence(LEAD, 100);
    files.setCapacityBytes(0);
    storeLeads(0);
    assertThat(loadLeads(files)).isEmpty();

    files.setCapacityBytes(1 << 20);
    storeLeads(1);
    assertThat(loadLeads(files)).isEqualTo(Map.of(LEAD, 100));
  }

  @Test
  void ignoresAFileWithAnyDamagedByte() {
    table.advanceSequence(LEAD, 100);
    storeLeads(0);
    assertThat(loadLeads(files)).hasSize(1);

    for (long position = 0; position < files.getUsedBytes(); position++) {
      MemoryFileStore damagedFiles = files.copy();
      damagedFiles.corruptByte(ClockLeadFile.FILE_NAME, position);
      assertThat(loadLeads(damagedFiles)).isEmpty();
    }
  }

  private void storeLeads(long nowSeconds) {
    file.storeChangedLeads(SECONDS.toNanos(nowSeconds));
    executor.runUntilIdle();
  }

  private Map<ProducerSequence, Integer> loadLeads(MemoryFileStore storedFiles) {
    SequenceTable restoredTable = new SequenceTable();
    new ClockLeadFile(restoredTable, storedFiles, executor).loadLeads();
    return restoredTable.listClockLeads();
  }
}

package io.freshpipe.core.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class BatchSnapshotTest {
  private static final int BASE_INDEX = 7;

  @Test
  void holdsExactlyTheBatchesThatEndAfterTheOffset() {
    RandomGenerator random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      List<LogEntry> entries = new ArrayList<>();
      List<Long> expectedLastOffsets = new ArrayList<>();
      long afterOffset = random.nextInt(30);
      long lastOffset = 0;
      for (int count = random.nextInt(20); count > 0; count--) {
        long index = BASE_INDEX + 1L + entries.size();
        if (random.nextBoolean()) {
          entries.add(new LogEntry(index, 1, LogEntry.Kind.EMPTY, new byte[0]));
          continue;
        }
        RecordBatch batch =
            RecordBatch.create(lastOffset + 1, random.nextInt(1, 5), 0, false, new ByteWriter());
        entries.add(new LogEntry(index, 1, LogEntry.Kind.DATA, batch.payload()));
        lastOffset = batch.getLastOffset();
        if (lastOffset > afterOffset) {
          expectedLastOffsets.add(lastOffset);
        }
      }

      List<RecordBatch> snapshot = new BatchSnapshot(entries, afterOffset);

      assertThat(snapshot.isEmpty()).isEqualTo(expectedLastOffsets.isEmpty());
      if (!expectedLastOffsets.isEmpty()) {
        assertThat(snapshot.getFirst().getLastOffset()).isEqualTo(expectedLastOffsets.getFirst());
        assertThat(snapshot.getLast().getLastOffset()).isEqualTo(expectedLastOffsets.getLast());
      }
      assertThat(snapshot).extracting(RecordBatch::getLastOffset).isEqualTo(expectedLastOffsets);
    }
  }
}

package io.freshpipe.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RefusedWritesTest {
  private static final long NOW_MILLIS = 1_000_000;

  @Test
  void currentWriteIsBehindALateOneOnlyWithACommonKeyAndTime() throws IOException {
    StreamModel payments =
        new Workload(WorkloadFile.loadBundled("kestrel.yaml"), new Scale(1, 1, 0, 1, "", 1, 0))
            .getStreams()
            .getFirst();
    RefusedWrites writes = new RefusedWrites();

    writes.addRefusal(createEvent(payments, 30_000, 1, 8, 9), 11, 41, NOW_MILLIS);
    writes.addRefusal(createEvent(payments, 120_000, 1, 2, 3), 10, 40, NOW_MILLIS);
    writes.addRefusal(createEvent(payments, 30_000, 2, 3, 1), 11, 41, NOW_MILLIS);
    writes.addRefusal(createEvent(payments, 119_999, 1, 2, 3), 41, 71, NOW_MILLIS);

    assertThat(writes.getLateCount()).isEqualTo(1);
    assertThat(writes.countBehindLate()).isEqualTo(1);
  }

  private static GeneratedEvent createEvent(StreamModel stream, long ageMillis, int... keyIndexes) {
    return new GeneratedEvent(
        stream, "id", NOW_MILLIS - ageMillis, false, keyIndexes, new Object[0]);
  }
}

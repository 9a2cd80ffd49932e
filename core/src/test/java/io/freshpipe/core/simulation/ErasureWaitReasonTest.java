package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.protocol.catalog.ErasureProgress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The status of an urgent erasure beside writes, whose log tails await the next seal. */
class ErasureWaitReasonTest {
  @AutoClose
  private final ErasureFixture cluster =
      new ErasureFixture(
          0,
          3,
          0,
          3_600_000,
          1 << 20,
          new ObjectStorage(new MemoryObjectStore(), 900_000, true),
          null,
          _ -> {});

  @Test
  void statusHasAReasonThroughoutThePurge() {
    cluster.writePayments(1);
    cluster.eraseKey("card", ErasureFixture.CARD, true);
    List<String> reasons = new ArrayList<>();

    for (int step = 0; step < 3000 && !cluster.isComplete(); step++) {
      ErasureProgress progress = cluster.getErasures().progress();
      String reason = cluster.test.readStatus(1).erasureWaitReason();
      if (progress.rebuiltId() > 0) {
        reasons.add(reason);
      }
      cluster.writePayments(1);
    }

    assertThat(cluster.isComplete()).isTrue();
    // The last report precedes the commit of the batch's end.
    assertThat(reasons.subList(0, reasons.size() - 2))
        .doesNotContainNull()
        .anyMatch(reason -> reason.contains("log tails") && reason.contains("next seal"));
    cluster.runSeconds(1);
    assertThat(cluster.test.readStatus(1).erasureWaitReason()).isNull();
  }
}

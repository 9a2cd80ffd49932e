package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.storage.history.HistoryResources;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SmallReceiverTest {
  @Test
  void noMoveGoesToANodeThatWouldRefuseTheCopy() {
    List<Placement> partitions = List.of(new Placement(List.of(1, 2, 3), List.of(1, 2, 3), 1));
    IndexedReport source =
        TestReports.createReport(List.of(TestReports.createReplica(0, 100 << 20, 0)), 0);
    IndexedReport receiver =
        TestReports.createReport(List.of(), HistoryResources.DEFAULT_MIN_FREE_BYTES);

    assertThat(new DiskSpace(partitions, Map.of(1, source, 4, receiver)).hasSpaceFor(0, 4))
        .isFalse();
  }
}

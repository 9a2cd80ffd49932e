package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import java.util.Map;

/** Node reports with only what placement depends on. */
final class TestReports {
  private TestReports() {}

  static NodeReport.Replica createReplica(int partition, long historyBytes, long offset) {
    return createReplica(partition, historyBytes, offset, 0);
  }

  static NodeReport.Replica createReplica(
      int partition, long historyBytes, long offset, long readsPerSecond) {
    return new NodeReport.Replica(
        partition,
        1,
        1,
        false,
        0,
        true,
        null,
        0,
        Stage.LOG,
        historyBytes,
        offset,
        readsPerSecond,
        Map.of(),
        List.of(),
        List.of(),
        false,
        null,
        0,
        0,
        0,
        List.of());
  }

  static IndexedReport createReport(List<NodeReport.Replica> replicas, long freeDiskBytes) {
    return new IndexedReport(
        new NodeReport(replicas, List.of(), 0, 0, freeDiskBytes, NodeHealth.HEALTHY));
  }
}

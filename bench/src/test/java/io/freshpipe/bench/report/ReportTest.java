package io.freshpipe.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class ReportTest {
  private static final long MILLI = 1_000_000;
  private static final Schedule SCHEDULE = new Schedule(0, 1000 * MILLI, 61_000 * MILLI);

  private final Measurements measurements =
      new Measurements(SCHEDULE, 4, Measurements.DECISION_DEADLINE_NANOS);

  private void recordDecision(
      long dueMillis, long latencyMillis, int partition, long bound, String failure) {
    measurements.recordDecision(
        "0/0",
        dueMillis * MILLI,
        (dueMillis + latencyMillis) * MILLI,
        List.of(new Measurements.KeyResult(partition, partition + 1, bound, failure)));
  }

  private static RunResult exportResult(Measurements source, int index, int count) {
    RunResult result = RunResult.createEmpty("run", index, count);
    source.exportTo(result);
    return result;
  }

  @Test
  void lateAndStaleDecisionsAreInfiniteAndTheWarmUpIsNotMeasured() {
    recordDecision(999, 500, 0, 10, null);
    recordDecision(1000, 50, 0, 10, null);
    recordDecision(1001, 51, 0, 10, null);
    recordDecision(1002, 1, 0, 2500, "stale");
    Report report = new Report(exportResult(measurements, 0, 1));

    assertThat(report.getFigure("decision_count")).isEqualTo(3L);
    assertThat(report.getFigure("not_fresh_count")).isEqualTo(2L);
    assertThat(
            JsonMapper.shared()
                .readTree(report.formatJson())
                .get("context_age_p50_ms")
                .doubleValue())
        .isInfinite();
    assertThat(report.getFigure("ack_p999_ms")).isNull();
  }

  @Test
  void findsTheWorstWindowAndPartitionThatTheOverallPercentileHides() {
    for (int millis = 1000; millis < 61_000; millis++) {
      boolean slow = millis >= 30_990 && millis < 31_010;
      recordDecision(millis, 1, slow ? 2 : millis % 4, slow ? 400 : 10, null);
    }
    Report report = new Report(exportResult(measurements, 0, 1));

    assertThat(report.getFigure("context_age_p999_ms")).isEqualTo(10.0);
    assertThat(report.getFigure("worst_window_context_age_p999_ms")).isEqualTo(400.0);
    assertThat(report.getFigure("worst_partition")).isEqualTo(2);
  }

  @Test
  void anAcknowledgmentGapIsPerPartitionAndExcludesIdleTime() {
    measurements.recordAcknowledgment(1000 * MILLI, 1010 * MILLI, 0, false);
    measurements.recordAcknowledgment(5100 * MILLI, 5110 * MILLI, 1, false);
    measurements.recordAcknowledgment(5000 * MILLI, 5700 * MILLI, 0, false);
    assertThat(new Report(exportResult(measurements, 0, 1)).getFigure("longest_ack_gap_ms"))
        .isEqualTo(700.0);
  }

  @Test
  void attributesLateDecisionsToTheirNodeAndClient() {
    recordDecision(1000, 1, 0, 10, null);
    recordDecision(3000, 60, 2, 10, null);
    recordDecision(3001, 60, 2, 10, null);
    Report report = new Report(exportResult(measurements, 0, 1));

    assertThat(report.getFigure("not_fresh_by_node")).isEqualTo(Map.of(3, 2L));
    assertThat(report.getFigure("not_fresh_by_client")).isEqualTo(Map.of("0/0", 2L));
    assertThat(report.getFigure("not_fresh_by_second")).isEqualTo(Map.of(2, 2L));
  }

  @Test
  void acknowledgmentsThatArriveAfterTheRunInvalidateIt() {
    measurements.recordAcknowledgment(1000 * MILLI, 1010 * MILLI, 0, false);
    assertThat(new Report(exportResult(measurements, 0, 1)).getFigure("valid")).isEqualTo(true);

    measurements.recordAcknowledgment(60_000 * MILLI, 62_000 * MILLI, 0, false);
    assertThat(new Report(exportResult(measurements, 0, 1)).getFigure("valid")).isEqualTo(false);
  }

  @Test
  void slowOrUnpromotedReplaysInvalidateTheRun() {
    RunResult result = exportResult(measurements, 0, 1);
    result.facts().put(Validity.REQUIRED_REPLAY_MULTIPLE, 5.0);
    result.facts().put(Validity.REPLAY_MULTIPLE, 4.9);
    result.facts().put(Validity.UNPROMOTED_VIEWS, List.of("cards"));

    assertThat(new Report(result).getFigure("invalid_reasons"))
        .isEqualTo(
            List.of(
                "the slowest replay reached 4.90x, expected 5.00x",
                "no version of [cards] was promoted"));
  }

  @Test
  void mergesResultFilesAndRefusesAnIncompleteSet(@TempDir Path directory) throws IOException {
    recordDecision(2000, 1, 0, 10, null);
    Measurements other = new Measurements(SCHEDULE, 4, Measurements.DECISION_DEADLINE_NANOS);
    other.recordDecision(
        "1/0", 2000 * MILLI, 2001 * MILLI, List.of(new Measurements.KeyResult(3, 4, 90, null)));
    exportResult(measurements, 0, 2).writeFile(directory.resolve("0"));
    exportResult(other, 1, 2).writeFile(directory.resolve("1"));
    RunResult first = RunResult.readFile(directory.resolve("0"));
    Report report =
        new Report(
            RunResult.mergeResults(List.of(RunResult.readFile(directory.resolve("1")), first)));

    assertThat(report.getFigure("decision_count")).isEqualTo(2L);
    assertThat(report.getFigure("context_age_p50_ms")).isEqualTo(10.0);
    assertThat(report.getFigure("worst_partition_context_age_p999_ms")).isEqualTo(90.0);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunResult.mergeResults(List.of(first, first)))
        .withMessageContaining("run/1");
  }
}

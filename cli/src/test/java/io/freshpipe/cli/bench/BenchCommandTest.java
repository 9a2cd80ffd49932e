package io.freshpipe.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  private int runBench(String arguments) {
    return runCommand("bench --workload ../bench/workloads/kestrel.yaml " + arguments);
  }

  private int runCommand(String arguments) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.split(" ", -1));
  }

  @Test
  void checksAShortRunWithAKilledNode(@TempDir Path directory) throws IOException {
    Path timeline = directory.resolve("timeline.csv");
    int exitCode =
        runBench(
            "--partitions 6 --history-events 5000 --load-factor 0.05 --warm-up 1s --duration 4s --replay-rate max --fault kill@1s+1s --json --timeline "
                + timeline);

    assertThat(exitCode).as(errors.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(output.toString());
    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("decision_count").asLong()).isBetween(300L, 420L);
    assertThat(report.get("due_event_count").asLong()).isBetween(1670L, 1930L);
    assertThat(report.get("acknowledged_event_count").asLong())
        .isEqualTo(report.get("due_event_count").asLong());
    assertThat(report.get("checked_value_count").asLong()).isPositive();
    assertThat(report.at("/faults/0/restart_to_ready_ms").asLong()).isPositive();
    assertThat(Files.readAllLines(timeline)).hasSize(51);
  }

  @ParameterizedTest
  @CsvSource({"java", "http"})
  void checksThePositionOfEachDecisionBesideAKilledNode(String loadInterface) {
    int exitCode =
        runCommand(
            "bench --workload ../bench/workloads/scoring.yaml --decide --partitions 6 --history-events 5000 --load-factor 0.05 --warm-up 1s --duration 4s --replay-rate max --fault kill@1s+1s --json --interface "
                + loadInterface);

    assertThat(exitCode).as(errors.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(output.toString());
    assertThat(report.get("due_event_count").asLong())
        .isBetween(1600L, 2000L)
        .isEqualTo(report.get("acknowledged_event_count").asLong());
    assertThat(report.get("checked_position_count").asLong()).isPositive();
  }

  @Test
  void readsBackKafkaWritesAfterAKilledNode() {
    int exitCode =
        runBench(
            "--interface kafka --partitions 6 --history-events 5000 --load-factor 0.05 --warm-up 1s --duration 4s --replay-rate 0 --fault kill@1s+1s --json");

    assertThat(exitCode).as(errors.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(output.toString());
    assertThat(report.get("acknowledged_event_count").asLong())
        .isPositive()
        .isEqualTo(report.get("due_event_count").asLong());
    assertThat(report.get("checked_value_count").asLong()).isPositive();
  }

  @Test
  void secondGeneratorSendsOnlyDecisions(@TempDir Path directory) throws IOException {
    try (ManagedCluster cluster = new ManagedCluster(null, new PrintWriter(errors, true))) {
      LocalClusterOptions local = new LocalClusterOptions();
      local.partitionCount = 3;
      cluster.startCluster(
          local.createClusterOptions(WorkloadFile.loadBundled("kestrel.yaml")),
          LocalCluster::formatEmptyNodes);
      String arguments =
          "--history-events 1000 --load-factor 0.05 --warm-up 1s --duration 4s --replay-rate 0 --run-id a --generator-count 2 --writer-count 1 --url "
              + cluster.getHttpUrl(1)
              + " --result-file ";
      CompletableFuture<Integer> readerExitCode =
          CompletableFuture.supplyAsync(
              () -> runBench(arguments + directory.resolve("1") + " --generator-index 1"),
              Thread.ofPlatform()::start);

      assertThat(runBench(arguments + directory.resolve("0"))).as(errors::toString).isZero();
      assertThat(readerExitCode.join()).as(errors::toString).isZero();
    }
    output.getBuffer().setLength(0);

    assertThat(
            runCommand(
                "bench --json --merge " + directory.resolve("0") + " " + directory.resolve("1")))
        .isZero();
    JsonNode report = JsonMapper.shared().readTree(output.toString());
    assertThat(report.get("decision_count").asLong()).isBetween(300L, 420L);
    assertThat(report.get("due_event_count").asLong()).isBetween(1670L, 1930L);
    assertThat(report.get("checked_value_count").asLong()).isPositive();
  }

  /**
   * Without replays the read-back checks the seeded rows, and with them the seeded history. A slow
   * next replay leaves it the version that was seeded in all partitions.
   */
  @ParameterizedTest
  @CsvSource({"0, 8s, 0", "max, 40s, 1", "5 --replayed-percent 100, 8s, 3"})
  void checksAnswersOnASeededHistory(
      String replayRate, String duration, int minPromotionCount, @TempDir Path directory)
      throws IOException {
    Path workload = directory.resolve("workload.yaml");
    Files.writeString(
        workload,
        WorkloadFile.formatYaml(WorkloadFile.loadBundled("kestrel.yaml").divideKeys(100))
            .replace("events_per_second_per_node: 3000.0", "events_per_second_per_node: 5.0"));
    Path template = directory.resolve("template");
    assertThat(
            runCommand(
                "bench seed --density-percent 4 --uuid-churn-percent 2 --workload "
                    + workload
                    + " --output-dir "
                    + template))
        .as(errors::toString)
        .isZero();
    output.getBuffer().setLength(0);

    int exitCode =
        runCommand(
            "bench --partitions 3 --history-events 2000 --load-factor 0.1 --warm-up 1s --json --replay-rate "
                + replayRate
                + " --duration "
                + duration
                + " --seeded-history "
                + template);

    assertThat(exitCode).as(errors.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(output.toString());
    assertThat(report.get("read_back_key_count").asLong()).isGreaterThan(1000);
    assertThat(report.get("promoted_version_count").asInt())
        .isGreaterThanOrEqualTo(minPromotionCount);
  }

  @ParameterizedTest
  @CsvSource({
    "--fault crash@1s+1s, KIND one of",
    "--fault kill:4@1s+1s, names node 4",
    "--fault kill@40s+1s, before the end",
    "--duration 30, followed by ms",
    "--replay-rate fast, or max",
    "--writer-count 2, a divisor",
    "--load-factor 0, above 0",
    "--generator-count 2, needs --url"
  })
  void refusesABadOptionBeforeStartingACluster(String arguments, String expectedMessage) {
    assertThat(runBench(arguments)).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
  }
}

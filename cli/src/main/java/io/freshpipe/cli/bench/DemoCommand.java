package io.freshpipe.cli.bench;

import io.freshpipe.bench.cluster.AdminClient;
import io.freshpipe.bench.report.Report;
import io.freshpipe.bench.report.RunResult;
import io.freshpipe.bench.run.BenchRun;
import io.freshpipe.bench.run.Burst;
import io.freshpipe.bench.run.Generator;
import io.freshpipe.bench.run.LoadInterface;
import io.freshpipe.bench.run.RunOptions;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.SeededReplays;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.Credentials;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code demo} command: a short, checked run of the Kestrel workload, sized for two cores. */
@Command(
    name = "demo",
    description =
        "Starts a local cluster, history, live load and replays, and shows freshness as they run.",
    footer = {"%nExample:", "  freshpipe demo"})
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class DemoCommand implements Callable<Integer> {
  private static final int CLUSTER_SIZE = 3;
  private static final int PARTITION_COUNT = 12;
  private static final int KEY_DIVISOR = 20;
  private static final int SAMPLE_KEY_COUNT = 1024;
  private static final double LOAD_FACTOR = 0.1;
  private static final long HISTORY_EVENT_COUNT = 120_000;
  private static final double REPLAY_MULTIPLE = 10;
  private static final Duration WARM_UP = Duration.ofSeconds(6);
  private static final Duration DURATION = Duration.ofSeconds(30);
  private static final int PLAIN_INTERVAL_SECONDS = 2;

  @Spec CommandSpec spec;

  @Override
  @SuppressWarnings("SystemConsoleNull") // Without a terminal, Java 25 has no console.
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    Console console = System.console();
    boolean live = console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
    ConsoleProgress progress = new ConsoleProgress(output, live, PLAIN_INTERVAL_SECONDS);
    progress.onMessage("starting " + CLUSTER_SIZE + " nodes in a temporary directory");
    try (ManagedCluster cluster = new ManagedCluster(null, spec.commandLine().getErr())) {
      cluster.startCluster(
          ClusterOptions.createDefault(
              CLUSTER_SIZE, PARTITION_COUNT, LocalCluster.findFreeBasePort(CLUSTER_SIZE)),
          LocalCluster::formatEmptyNodes);
      String url = cluster.getHttpUrl(1);
      progress.onMessage("dashboard: " + url);
      RunOptions options =
          new RunOptions(
              url,
              Credentials.NONE,
              null,
              LoadInterface.JAVA,
              /* decides= */ true,
              null,
              Consistency.LATEST,
              null,
              "",
              Generator.SINGLE,
              WARM_UP,
              DURATION,
              HISTORY_EVENT_COUNT,
              null,
              SeededReplays.NONE,
              REPLAY_MULTIPLE,
              0,
              2,
              2,
              Burst.NONE,
              List.of(),
              null);
      RunResult result;
      try (AdminClient admin = new AdminClient(url, Credentials.NONE)) {
        result = BenchRun.runWorkload(createWorkload(), options, admin, cluster, progress);
      } finally {
        progress.clearBlock();
        cluster.reportExitedNodes();
      }
      printSummary(new Report(result), output);
      return result.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private static Workload createWorkload() throws IOException {
    WorkloadFile file = WorkloadFile.loadBundled("kestrel.yaml").divideKeys(KEY_DIVISOR);
    return new Workload(file, new Scale(CLUSTER_SIZE, LOAD_FACTOR, 0, 1, "", SAMPLE_KEY_COUNT, 1));
  }

  private static void printSummary(Report report, PrintWriter output) {
    output.printf(
        "%nContext age during replay: p50 %s, p99.9 %s, against a budget of 2,000 ms.%n",
        ConsoleProgress.formatMillis(report.getFigure("context_age_p50_ms")),
        ConsoleProgress.formatMillis(report.getFigure("context_age_p999_ms")));
    output.printf(
        "Decisions, each with its payment: %s, of which %s were stale, refused or answered after 100 ms.%n",
        report.getFigure("decision_count"), report.getFigure("not_fresh_count"));
    output.printf(
        "Replays: %s versions rebuilt and promoted; the slowest view ran at %.1fx its live rate.%n",
        report.getFigure("promoted_version_count"), (Double) report.getFigure("replay_multiple"));
    output.printf(
        "Checker: %s answers and %s feature values checked, %s violations.%n",
        report.getFigure("checked_answer_count"),
        report.getFigure("checked_value_count"),
        report.getFigure("violation_count"));
    output.flush();
  }
}

package io.freshpipe.cli.bench;

import io.freshpipe.bench.cluster.AdminClient;
import io.freshpipe.bench.cluster.Fault;
import io.freshpipe.bench.cluster.NodeControl;
import io.freshpipe.bench.report.Report;
import io.freshpipe.bench.report.RunResult;
import io.freshpipe.bench.run.BenchRun;
import io.freshpipe.bench.run.Burst;
import io.freshpipe.bench.run.Generator;
import io.freshpipe.bench.run.LoadInterface;
import io.freshpipe.bench.run.RunListener;
import io.freshpipe.bench.run.RunOptions;
import io.freshpipe.bench.run.TopicOptions;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.admin.CredentialOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.cli.seed.ReplayedPercentOption;
import io.freshpipe.cli.seed.SeedCommand;
import io.freshpipe.cli.seed.SeedTemplate;
import io.freshpipe.cli.seed.SeededFormatCommand;
import io.freshpipe.cli.seed.SeededFormatter;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The {@code bench} command. Progress goes to standard error, and the report to standard output.
 */
@Command(
    name = "bench",
    description = "Runs a checked, open-loop workload. Exits 1 if a promise was broken.",
    footer = {
      "%nExamples:",
      "  freshpipe bench --workload bench/workloads/kestrel.yaml --duration 30s",
      "  freshpipe bench --workload bench/workloads/kestrel.yaml --fault kill@5s+3s"
    },
    subcommands = {SeedCommand.class, SeededFormatCommand.class},
    sortOptions = false,
    abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class BenchCommand implements Callable<Integer> {
  static final int DEFAULT_SAMPLE_KEY_COUNT = 8192;

  private static final int PROGRESS_INTERVAL_SECONDS = 5;
  private static final int MIN_CLIENT_COUNT = 3;
  private static final double PRODUCERS_PER_NODE = 0.2;
  private static final double DECISION_CLIENTS_PER_NODE = 0.8;
  private static final double MAX_EVENT_RATE_PER_PRODUCER = 80_000;
  private static final double MAX_DECISION_RATE_PER_CLIENT = 15_000;

  @Spec CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description = "The workload, such as bench/workloads/kestrel.yaml.")
  @Nullable Path workloadFile;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "Uses a running cluster, in place of a local one.")
  @Nullable String url;

  @Mixin CredentialOptions credentialOptions;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone whose replicas the Java clients prefer for reads. Default: none.")
  @Nullable String zone;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "30s",
      converter = BenchConverters.DurationConverter.class,
      description = "The measured time. Default: 30s.")
  Duration duration;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      defaultValue = "15s",
      converter = BenchConverters.DurationConverter.class,
      description = "The checked but unmeasured time before it. Default: 15s.")
  Duration warmUp;

  @Option(
      names = "--load-factor",
      paramLabel = "X",
      description = "Scales the rates, not the keys. Default: 1.")
  double loadFactor = 1;

  @Option(
      names = "--burst",
      paramLabel = "X@START+DURATION",
      converter = BenchConverters.BurstConverter.class,
      description = "Multiplies the live rates for a time, such as 3@10s+5s.")
  Burst burst = Burst.NONE;

  @Option(
      names = "--replay-rate",
      paramLabel = "X|max",
      converter = BenchConverters.MultipleConverter.class,
      description = "Each replay's multiple of the live rate; 0 for no replays. Default: 5.")
  double replayMultiple = 5;

  @Option(
      names = "--backfill-rate",
      paramLabel = "X|max",
      converter = BenchConverters.MultipleConverter.class,
      description = "Runs a backfill at this multiple of the live rate. Default: 0.")
  double backfillMultiple;

  @Option(
      names = "--history-events",
      paramLabel = "N",
      description = "The events in the 30 days of history. Default: the workload's for each node.")
  @Nullable Long historyEventCount;

  @Option(
      names = "--seeded-history",
      paramLabel = "DIR",
      description = "Runs on the day-35 rows and history from 'bench seed', with its workload.")
  @Nullable Path templateDirectory;

  @Mixin ReplayedPercentOption replayedPercent = new ReplayedPercentOption();

  @Option(
      names = "--interface",
      paramLabel = "java|http|sidecar|kafka",
      description = "What carries the live events and the decisions. Default: java.")
  LoadInterface loadInterface = LoadInterface.JAVA;

  @Option(
      names = "--decide",
      description =
          "Sends each decision with its payment as write. The read figures then time the whole call.")
  boolean decides;

  @Option(
      names = "--decision-timeout",
      paramLabel = "TIME",
      converter = BenchConverters.DurationConverter.class,
      description =
          "Ends each decision's call this long after it was due. Default: 1s after the call.")
  @Nullable Duration decisionTimeout;

  @Option(
      names = "--decision-fallback",
      paramLabel = "latest|session",
      description = "The consistency of the reads that replace late positions. Default: latest.")
  Consistency decisionFallback = Consistency.LATEST;

  @Option(
      names = "--topics",
      paramLabel = "CLUSTER=SERVERS",
      description =
          "Sends the live events through topics of one of the nodes' kafka_clusters. Needs --url.")
  @Nullable String topics;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "This generator's producers. Default: by cluster size and rate.")
  @Nullable Integer producerCount;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "This generator's decision clients. Default: by cluster size and rate.")
  @Nullable Integer clientCount;

  @Option(
      names = "--sample-keys",
      paramLabel = "N",
      description = "The keys of each entity whose feature values are all checked. Default: 8192.")
  int sampleKeyCount = DEFAULT_SAMPLE_KEY_COUNT;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seeds the keys and values. Default: 1.")
  long seed = 1;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Writes a CSV row for each 100 ms.")
  @Nullable Path timelineFile;

  @Option(names = "--json", description = "Prints the report as one line of JSON.")
  boolean json;

  @Option(
      names = "--generator-count",
      paramLabel = "N",
      description = "The number of generators that share the run. Needs --url and --run-id.")
  int generatorCount = 1;

  @Option(
      names = "--generator-index",
      paramLabel = "I",
      description = "This generator, from 0. Generator 0 drives the pipeline and the replays.")
  int generatorIndex;

  @Option(
      names = "--writer-count",
      paramLabel = "W",
      description = "Only the first W generators send events. All send decisions. Default: all.")
  @Nullable Integer writerCount;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "A short name that is new to the cluster. It is part of every key.")
  @Nullable String runId;

  @Option(
      names = "--result-file",
      paramLabel = "FILE",
      description = "Writes this generator's histograms and counts, for --merge.")
  @Nullable Path resultFile;

  @Option(
      names = "--merge",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Prints one report from every generator's result file, and runs nothing.")
  List<Path> mergedFiles = new ArrayList<>();

  @ArgGroup(exclusive = false, heading = "Local cluster:%n")
  @Nullable LocalClusterOptions localOptions;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (!mergedFiles.isEmpty()) {
      List<RunResult> results = new ArrayList<>();
      for (Path file : mergedFiles) {
        results.add(RunResult.readFile(file));
      }
      return printReport(RunResult.mergeResults(results));
    }
    LocalClusterOptions local =
        Objects.requireNonNullElseGet(localOptions, LocalClusterOptions::new);
    validateOptions(local);
    SeedTemplate template = templateDirectory == null ? null : SeedTemplate.open(templateDirectory);
    WorkloadFile file =
        template != null
            ? template.file()
            : WorkloadFile.parse(Files.readString(Objects.requireNonNull(workloadFile)));
    BenchRun.validateWorkload(file);
    for (Path output : Stream.of(timelineFile, resultFile).filter(Objects::nonNull).toList()) {
      Files.writeString(output, ""); // An unwritable path must fail before the run.
    }
    if (url != null) {
      String randomId =
          Integer.toString(new SplittableRandom().nextInt(1 << 25), Character.MAX_RADIX);
      return printReport(
          runWorkload(
              file,
              template,
              url,
              credentialOptions.readCredentials(),
              Objects.requireNonNullElse(runId, randomId),
              null,
              List.of()));
    }
    try (ManagedCluster cluster =
        new ManagedCluster(local.dataDirectory, spec.commandLine().getErr())) {
      cluster.startCluster(
          local.createClusterOptions(file),
          template == null
              ? LocalCluster::formatEmptyNodes
              : new SeededFormatter(template, replayedPercent.toReplays()));
      if (local.cpuList != null) {
        CpuAffinity.avoidCpus(local.cpuList);
      }
      RunResult result;
      int exitedCount;
      try {
        result =
            runWorkload(
                file,
                template,
                cluster.getHttpUrl(1),
                cluster.readAdminCredentials(),
                Objects.requireNonNullElse(runId, ""),
                cluster,
                local.faults);
      } finally {
        exitedCount = cluster.reportExitedNodes();
      }
      int exitCode = printReport(result);
      if (exitedCount > 0) {
        throw new CommandException(exitedCount + " of the nodes exited during the run");
      }
      return exitCode;
    }
  }

  private void validateOptions(LocalClusterOptions local) {
    requireOption(
        (workloadFile == null) != (templateDirectory == null),
        "exactly one of --workload FILE and --seeded-history DIR is required");
    requireOption(
        templateDirectory != null || replayedPercent.toReplays().percents().isEmpty(),
        "--replayed-percent needs --seeded-history");
    requireOption(
        url == null || localOptions == null,
        "--url excludes the options of a local cluster, such as --nodes and --fault");
    requireOption(
        duration.toSeconds() >= 1 && duration.plus(warmUp).toDays() < 7,
        "--duration must be at least 1s and, with --warm-up, under 7d");
    requireOption(
        loadFactor > 0 && loadFactor <= 1000, "--load-factor must be above 0 and at most 1000");
    requireOption(
        historyEventCount == null || historyEventCount >= 0,
        "--history-events must not be negative");
    requireOption(
        topics == null || (url != null && !loadInterface.usesHttp()),
        "--topics needs --url, and excludes --interface http");
    requireOption(
        url == null || loadInterface != LoadInterface.SIDECAR,
        "--interface sidecar needs a local cluster, so it excludes --url");
    requireOption(sampleKeyCount >= 1, "--sample-keys must be at least 1");
    for (Integer count : Arrays.asList(producerCount, clientCount)) {
      requireOption(
          count == null || (count >= 1 && count <= 1000),
          "--producers and --clients must be from 1 to 1000");
    }
    requireOption(
        generatorIndex >= 0 && generatorIndex < generatorCount,
        "--generator-index must be from 0 to --generator-count minus 1");
    requireOption(
        writerCount == null || (writerCount >= 1 && generatorCount % writerCount == 0),
        "--writer-count must be a divisor of --generator-count");
    requireOption(
        generatorCount == 1 || (url != null && runId != null),
        "--generator-count needs --url and --run-id");
    requireOption(
        runId == null || runId.matches("\\w{1,16}"),
        "--run-id must be 1 to 16 letters, digits or underscores");
    for (Fault fault : local.faults) {
      requireOption(
          fault.nodeId() <= local.nodeCount + local.indexNodeCount,
          "--fault names node "
              + fault.nodeId()
              + ", but the last node is "
              + (local.nodeCount + local.indexNodeCount));
      requireOption(
          fault.start().compareTo(duration) < 0, "--fault must start before the end of --duration");
    }
  }

  private void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private RunResult runWorkload(
      WorkloadFile file,
      @Nullable SeedTemplate template,
      String clusterUrl,
      Credentials credentials,
      String id,
      @Nullable NodeControl nodes,
      List<Fault> faults)
      throws IOException, InterruptedException, ExecutionException {
    try (AdminClient admin = new AdminClient(clusterUrl, credentials)) {
      int nodeCount = admin.getNodeCount();
      Generator generator =
          new Generator(
              generatorIndex,
              generatorCount,
              Objects.requireNonNullElse(writerCount, generatorCount));
      Workload workload =
          new Workload(
              file,
              new Scale(
                  nodeCount,
                  loadFactor,
                  generator.getWriterIndex(),
                  generator.writerCount(),
                  template == null ? id : "",
                  sampleKeyCount,
                  seed,
                  template != null));
      RunOptions options =
          new RunOptions(
              clusterUrl,
              credentials,
              zone,
              topics == null ? loadInterface : LoadInterface.KAFKA,
              decides,
              decisionTimeout,
              decisionFallback,
              topics == null ? null : TopicOptions.parse(topics),
              id,
              generator,
              warmUp,
              duration,
              Objects.requireNonNullElse(
                  historyEventCount,
                  template == null ? nodeCount * file.load().historyEventsPerNode() : 0),
              template == null ? null : template.history(),
              replayedPercent.toReplays(),
              replayMultiple,
              backfillMultiple,
              Objects.requireNonNullElse(
                  producerCount,
                  computeClientCount(
                      nodeCount * PRODUCERS_PER_NODE,
                      generator.writerCount(),
                      workload.getEventRate() / MAX_EVENT_RATE_PER_PRODUCER)),
              Objects.requireNonNullElse(
                  clientCount,
                  computeClientCount(
                      nodeCount * DECISION_CLIENTS_PER_NODE,
                      generatorCount,
                      workload.getDecisionRate()
                          * generator.getDecisionShare()
                          / MAX_DECISION_RATE_PER_CLIENT)),
              burst,
              faults,
              timelineFile);
      HeapSizing.setSoftLimit(workload, options);
      RunListener progress =
          new ConsoleProgress(spec.commandLine().getErr(), false, PROGRESS_INTERVAL_SECONDS);
      RunResult result = BenchRun.runWorkload(workload, options, admin, nodes, progress);
      if (resultFile != null) {
        result.writeFile(resultFile);
      }
      return result;
    }
  }

  /** Returns this generator's share of the clients: at least 2, so that keys have several. */
  private static int computeClientCount(
      double countForCluster, int generatorCount, double countForRate) {
    double share = Math.max(MIN_CLIENT_COUNT, countForCluster) / generatorCount;
    return (int) Math.ceil(Math.max(2, Math.max(share, countForRate)));
  }

  private int printReport(RunResult result) {
    Report report = new Report(result);
    spec.commandLine().getOut().println(json ? report.formatJson() : report.formatText());
    spec.commandLine().getOut().flush();
    return result.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}

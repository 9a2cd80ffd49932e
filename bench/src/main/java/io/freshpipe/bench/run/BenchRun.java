package io.freshpipe.bench.run;

import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.Shard;
import io.freshpipe.bench.cluster.AdminClient;
import io.freshpipe.bench.cluster.Fault;
import io.freshpipe.bench.cluster.FaultInjector;
import io.freshpipe.bench.cluster.NodeControl;
import io.freshpipe.bench.cluster.ServerUsage;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.report.RunResult;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.report.Timeline;
import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.SeededCounts;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.ClientMetrics;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One generator's run: pipeline, history, warm-up, measured load, and the read-back. */
public final class BenchRun {
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RunContext context;
  private final RunOptions options;
  private final Generator generator;
  private final Workload workload;
  private final @Nullable NodeControl nodes;
  private final RunResult result;
  private final List<FreshpipeClient> clients = new ArrayList<>();
  private final List<HttpConnections> httpClients = new ArrayList<>();
  private final Map<Integer, KafkaEventSender> kafkaSenders = new HashMap<>();
  private final Map<String, Double> usageFigures = new ConcurrentHashMap<>();
  private final List<TableDriver> tables = new ArrayList<>();
  private final AtomicLong backfillRate = new AtomicLong();
  private final Map<Integer, Map<String, Object>> faultEntries = new ConcurrentSkipListMap<>();

  private BenchRun(RunContext context, @Nullable NodeControl nodes) {
    this.context = context;
    this.nodes = nodes;
    options = context.options();
    workload = context.workload();
    generator = options.generator();
    result = RunResult.createEmpty(options.runId(), generator.index(), generator.count());
  }

  /**
   * Throws {@link IllegalArgumentException} if the generator or the checker cannot use the
   * workload.
   */
  public static void validateWorkload(WorkloadFile file) {
    Workload workload = new Workload(file, new Scale(1, 1, 0, 1, "", 1, 0));
    var _ = new EventGenerator(workload, "validation");
    var _ = new HistoryChecker(workload, new Shard(0, 1), 0, _ -> {});
  }

  /** Runs the workload. {@code nodes} is null unless the cluster is local. */
  public static RunResult runWorkload(
      Workload workload,
      RunOptions options,
      AdminClient admin,
      @Nullable NodeControl nodes,
      RunListener listener)
      throws InterruptedException, ExecutionException {
    if (workload.getFile().sources() != null && options.loadInterface() != LoadInterface.JAVA) {
      throw new IllegalArgumentException("a workload with sources needs --interface java");
    }
    if (options.loadInterface() == LoadInterface.KAFKA
        && options.topics() == null
        && options.url().startsWith("https:")) {
      throw new IllegalArgumentException("--interface kafka needs a cluster without TLS");
    }
    if (options.topics() != null && workload.getFile().load().expiryWindow() != null) {
      throw new IllegalArgumentException("--topics needs a workload without expiry_window");
    }
    checkDecisionOptions(workload, options);
    RunClock clock = new RunClock();
    Recorder recorder = new Recorder(workload, options.decisionClientCount() + 1, listener);
    try (TaskGroup tasks = new TaskGroup()) {
      BenchRun run =
          new BenchRun(
              new RunContext(workload, options, clock, recorder, tasks, admin, listener), nodes);
      recorder.startThreads(tasks, clock);
      // The phases have their own thread, so that a failure of any other thread ends the wait.
      tasks.awaitTasks(List.of(tasks.startTask("phases", run::runPhases)));
      return run.result;
    }
  }

  private static void checkDecisionOptions(Workload workload, RunOptions options) {
    boolean hasGroups = workload.getViews().stream().anyMatch(view -> view.spec().hasGroups());
    if (hasGroups && (!options.decides() || options.seededHistory() != null)) {
      throw new IllegalArgumentException(
          "a workload with group_by needs --decide, and cannot use --seeded-history");
    }
    if (!options.decides()) {
      return;
    }
    if (options.loadInterface() == LoadInterface.KAFKA
        || workload.getFile().sources() != null
        || options.generator().writerCount() < options.generator().count()) {
      throw new IllegalArgumentException(
          "--decide cannot be combined with Kafka, sources or --writer-count");
    }
    if (workload.getDecidedShare() > 1
        || !workload.getViews().stream()
            .allMatch(
                view -> workload.getStreams().getFirst().keySpaces().contains(view.keySpace()))) {
      throw new IllegalArgumentException(
          "--decide needs a first stream with an event for each decision, and a key for each view");
    }
  }

  private void runPhases() throws IOException, InterruptedException, ExecutionException {
    try {
      ClusterSetup.preparePipeline(context);
      FreshpipeClient observer = connectClient();
      addSettings();
      if (options.topics() != null) {
        context.recorder().visitCheckers(HistoryChecker::enableCountChecks).get();
        if (generator.index() == 0) {
          TopicSetup.attachTopics(context, options.topics());
        }
      }
      if (generator.isWriter()) {
        loadTables(observer);
        loadHistory(observer);
      } else {
        context.recorder().visitCheckers(HistoryChecker::skipValueChecks).get();
      }
      if (options.seededHistory() != null) {
        expectSeededRows(options.seededHistory(), observer);
      }
      runLoad(observer);
      context.listener().onMessage("reading back every written key");
      Recorder recorder = context.recorder();
      for (ViewModel view : workload.getViews()) {
        BitSet keys = new BitSet();
        recorder.visitCheckers(checker -> checker.collectWrittenKeys(view.keySpace(), keys)).get();
        new KeyVerifier(
                context, observer, view, Catalog.ACTIVE_VERSION, HistoryChecker::checkReadBack)
            .verifyKeys(keys.stream());
      }
      if (options.decides() && options.loadInterface() == LoadInterface.JAVA && !tables.isEmpty()) {
        context.listener().onMessage("comparing decisions with their training rows");
        result
            .counts()
            .put(
                "checked_training_row_count",
                recorder.getTrainingVerifier().verifyRows(context, observer));
      }
      tables.forEach(
          table ->
              result.counts().merge("checked_table_row_count", table.getCheckedCount(), Long::sum));
      result.counts().putAll(recorder.finishChecks());
      if (nodes != null) {
        ServerUsage usage = new ServerUsage(nodes);
        long recordCount = result.counts().getOrDefault("stored_record_count", 0L);
        result
            .facts()
            .put("disk_bytes_per_record", usage.measureBytesPerRecord(recordCount, _ -> true));
        result
            .facts()
            .put(
                "history_bytes_per_record",
                usage.measureBytesPerRecord(
                    recordCount, file -> file.toString().endsWith(".segment")));
      }
    } finally {
      clients.forEach(FreshpipeClient::close);
      httpClients.forEach(HttpConnections::close);
      kafkaSenders.values().forEach(KafkaEventSender::close);
    }
  }

  private FreshpipeClient connectClient() {
    var builder =
        FreshpipeClient.builder().bootstrap(options.url()).credentials(options.credentials());
    if (options.zone() != null) {
      builder.zone(options.zone());
    }
    clients.add(builder.connect());
    return clients.getLast();
  }

  private HttpConnections connectHttpClient() {
    List<String> urls =
        nodes != null && options.loadInterface() == LoadInterface.SIDECAR
            ? List.of(nodes.startSidecar())
            : context.admin().getNodeUrls();
    httpClients.add(new HttpConnections(urls, options.credentials()));
    return httpClients.getLast();
  }

  private EventSender createSender(FreshpipeClient client, int producerIndex) {
    return switch (options.loadInterface()) {
      case HTTP, SIDECAR -> new HttpEventSender(connectHttpClient(), context.tasks());
      case KAFKA ->
          kafkaSenders.computeIfAbsent(
              producerIndex,
              index ->
                  new KafkaEventSender(
                      options.topics() == null
                          ? client.getRoutingTable().nodes().stream()
                              .map(NodeAddress::kafkaAddress)
                              .collect(Collectors.joining(","))
                          : options.topics().bootstrapServers(),
                      "producer-" + generator.index() + "-" + index,
                      options.topics() != null));
      case JAVA -> {
        EventEncoder encoder = new EventEncoder(workload, client::newEventBuilder);
        yield writes ->
            client
                .write(encoder.encodeWrites(writes), EventSender.WRITE_OPTIONS)
                .thenApply(results -> EventEncoder.convertResults(writes, results));
      }
    };
  }

  private DecisionReader createReader(FreshpipeClient client) {
    EventEncoder encoder = new EventEncoder(workload, client::newEventBuilder);
    return options.loadInterface().usesHttp()
        ? new HttpDecisionReader(
            connectHttpClient(),
            options.loadInterface() == LoadInterface.SIDECAR,
            options.decisionFallback())
        : (reads, write, timeout) -> {
          ReadOptions readOptions =
              DecisionDriver.READ_OPTIONS
                  .withTimeout(timeout)
                  .withFallback(options.decisionFallback());
          return write == null
              ? client.read(reads, readOptions)
              : client.decide(encoder.encodeWrites(List.of(write)).getFirst(), reads, readOptions);
        };
  }

  /** Adds counts that include the warm-up. Over HTTP, the nodes hedge instead. */
  private void exportClientCounts(List<FreshpipeClient> deciders, List<DecisionDriver> drivers) {
    if (options.loadInterface().usesHttp()) {
      return;
    }
    result
        .counts()
        .put("sent_decision_count", drivers.stream().mapToLong(DecisionDriver::getSentCount).sum());
    for (FreshpipeClient client : deciders) {
      ClientMetrics metrics = client.getMetrics();
      result.counts().merge("client_frame_count", metrics.sentFrameCount(), Long::sum);
      result.counts().merge("hedge_sent_count", metrics.hedgedReadCount(), Long::sum);
      result.counts().merge("hedge_won_count", metrics.wonHedgeCount(), Long::sum);
      result.counts().merge("hedge_refused_count", metrics.refusedHedgeCount(), Long::sum);
    }
  }

  private void addSettings() {
    Map<String, Object> facts = result.facts();
    facts.put(
        "interface",
        options.topics() != null
            ? "topic"
            : options.loadInterface().name().toLowerCase(Locale.ROOT));
    facts.put("decide", options.decides());
    if (options.decisionTimeout() != null) {
      facts.put("decision_timeout_ms", options.decisionTimeout().toMillis());
    }
    if (options.decides()) {
      facts.put("decision_fallback", options.decisionFallback().name().toLowerCase(Locale.ROOT));
    }
    facts.put("node_count", workload.getScale().nodeCount());
    facts.put("partition_count", context.admin().getPartitionCount());
    facts.put("duration_s", options.duration().toMillis() / 1000.0);
    facts.put("load_factor", workload.getScale().loadFactor());
    facts.put("offered_events_per_second", Math.round(workload.getClusterEventRate()));
    facts.put("history_event_count", options.historyEventCount());
    facts.put(
        "history_density_percent",
        100
            * options.historyEventCount()
            / (workload.getClusterEventRate()
                * workload.getFile().load().computeHistoryLength().toSeconds()));
    facts.put("seed", workload.getScale().seed());
  }

  private void loadTables(FreshpipeClient observer) throws IOException {
    for (Map.Entry<String, WorkloadFile.TableRows> entry :
        workload.getFile().getTableRows().entrySet()) {
      tables.add(
          new TableDriver(context, entry.getKey(), entry.getValue(), connectClient(), observer));
      tables.getLast().loadRows();
    }
  }

  private void loadHistory(FreshpipeClient client) throws InterruptedException {
    long eventCount =
        Math.round(
            options.historyEventCount() * workload.getEventRate() / workload.getClusterEventRate());
    context.listener().onMessage("loading history: %,d events".formatted(eventCount));
    long startNanos = context.clock().getNanos();
    new HistoryLoader(context, client, "history").loadHistory(eventCount);
    result.maxima().put("history_load_s", (context.clock().getNanos() - startNanos) / 1e9);
  }

  private void expectSeededRows(SeededHistory history, FreshpipeClient client)
      throws InterruptedException, ExecutionException {
    SeededCounts counts =
        new SeededCounts(
            workload,
            history,
            options.seededReplays(),
            client.getRoutingTable().catalog(),
            context.admin().getPartitionCount());
    context.recorder().visitCheckers(checker -> checker.setSeededCounts(counts)).get();
    result.facts().put("seeded_density_percent", history.densityPercent());
    result
        .facts()
        .put("seeded_history_age_s", (client.getClusterTimeMillis() - history.endMillis()) / 1000);
  }

  private void runLoad(FreshpipeClient observer)
      throws IOException, InterruptedException, ExecutionException {
    List<FreshpipeClient> producers =
        Stream.generate(this::connectClient)
            .limit(generator.isWriter() ? options.producerCount() : 0)
            .toList();
    List<FreshpipeClient> deciders =
        Stream.generate(this::connectClient).limit(options.decisionClientCount()).toList();
    FaultInjector injector = nodes == null ? null : new FaultInjector(nodes, context.admin());
    if (injector != null) {
      injector.prepareFaults(options.faults());
    }
    if (generator.count() > 1) {
      context.listener().onMessage("waiting for the other generators");
      ClusterSetup.awaitGenerators(context, observer);
    }
    List<@Nullable ProducerSources> sources = openSources(producers);
    Schedule schedule = createSchedule();
    Measurements measurements =
        new Measurements(
            schedule,
            context.admin().getPartitionCount(),
            options.decides()
                ? Measurements.WRITE_DECISION_DEADLINE_NANOS
                : Measurements.DECISION_DEADLINE_NANOS);
    ProbeReader probes = new ProbeReader(context, measurements, observer);
    List<TaskGroup.Task> drivers = new ArrayList<>();
    for (int index = 0; index < producers.size(); index++) {
      drivers.add(
          new ProducerDriver(
                  context,
                  schedule,
                  measurements,
                  probes,
                  observer.getRoutingTable(),
                  producer -> createSender(producers.get(producer), producer),
                  index,
                  sources.get(index))
              ::sendEvents);
    }
    List<DecisionDriver> decisionDrivers = new ArrayList<>();
    for (int index = 0; index < deciders.size(); index++) {
      FreshpipeClient client = deciders.get(index);
      DecisionWrites writes =
          options.decides()
              ? new DecisionWrites(
                  context,
                  measurements,
                  createSender(client, index),
                  ProducerDriver.createPartitioner(workload, observer.getRoutingTable()))
              : null;
      decisionDrivers.add(
          new DecisionDriver(context, schedule, measurements, createReader(client), writes, index));
      drivers.add(decisionDrivers.getLast()::sendDecisions);
    }
    ReplayDriver replays =
        new ReplayDriver(context, schedule, measurements.getTimeline(), observer);
    addBackgroundWork(drivers, schedule, replays);
    addMonitoring(drivers, new RunMonitor(context, schedule, measurements), replays, observer);
    for (int index = 0; injector != null && index < options.faults().size(); index++) {
      drivers.add(createFaultTask(injector, schedule, index));
    }
    context
        .listener()
        .onMessage(
            "sending %,.0f events and %,.0f decisions a second: %d s of warm-up, then %d s measured"
                .formatted(
                    workload.getEventRate(),
                    workload.getDecisionRate(),
                    options.warmUp().toSeconds(),
                    options.duration().toSeconds()));
    TaskGroup tasks = context.tasks();
    tasks.awaitTasks(drivers.stream().map(driver -> tasks.startTask("driver", driver)).toList());
    probes.awaitProbes();
    exportClientCounts(deciders, decisionDrivers);
    exportFigures(context.recorder().queryState(() -> measurements), replays);
  }

  /** Returns each producer's declared sources, or nulls if the workload has none. */
  private List<@Nullable ProducerSources> openSources(List<FreshpipeClient> producers)
      throws IOException, InterruptedException {
    WorkloadFile.Sources settings = workload.getFile().sources();
    List<@Nullable ProducerSources> sources = new ArrayList<>();
    for (FreshpipeClient producer : producers) {
      sources.add(
          settings == null
              ? null
              : new ProducerSources(context, settings, producer, sources.size()));
    }
    return sources;
  }

  private Schedule createSchedule() {
    long warmUpStart =
        Math.ceilDiv(context.clock().getNanos() + START_DELAY_NANOS, Timeline.INTERVAL_NANOS)
            * Timeline.INTERVAL_NANOS;
    long start = warmUpStart + options.warmUp().toNanos();
    return new Schedule(warmUpStart, start, start + options.duration().toNanos());
  }

  private void addBackgroundWork(
      List<TaskGroup.Task> drivers, Schedule schedule, ReplayDriver replays) {
    tables.forEach(table -> drivers.add(() -> table.updateRows(schedule)));
    if (generator.index() == 0) {
      drivers.add(replays::pollProgress);
      if (options.replayMultiple() > 0) {
        workload.getViews().forEach(view -> drivers.add(() -> replays.cycleVersions(view)));
      }
    }
    if (options.backfillMultiple() > 0 && generator.isWriter()) {
      HistoryLoader loader = new HistoryLoader(context, connectClient(), "concurrent backfill");
      double rate = options.backfillMultiple() * workload.getEventRate();
      drivers.add(() -> backfillRate.set(Math.round(loader.streamHistory(schedule, rate))));
    }
  }

  private void addMonitoring(
      List<TaskGroup.Task> drivers,
      RunMonitor monitor,
      ReplayDriver replays,
      FreshpipeClient observer) {
    drivers.add(
        () ->
            usageFigures.putAll(
                monitor.measureUsage(nodes == null ? null : new ServerUsage(nodes))));
    drivers.add(() -> monitor.reportProgress(replays::getViews));
    // Each sampler sends 480 requests a second, so one for each generator would add to the load.
    if (options.timelineFile() != null && generator.index() == 0) {
      drivers.add(() -> monitor.sampleWatermarks(observer));
    }
  }

  private TaskGroup.Task createFaultTask(FaultInjector injector, Schedule schedule, int index) {
    Fault fault = options.faults().get(index);
    return () -> {
      context.clock().sleepUntil(schedule.startNanos() + fault.start().toNanos());
      faultEntries.put(index, injector.runFault(fault, context.listener()::onMessage));
    };
  }

  private void exportFigures(Measurements measurements, ReplayDriver replays) throws IOException {
    measurements.exportTo(result);
    result.maxima().putAll(new TreeMap<>(usageFigures));
    if (generator.index() == 0) {
      replays.exportFacts(result.facts());
    }
    if (options.backfillMultiple() > 0) {
      result.counts().put("backfill_events_per_second", backfillRate.get());
    }
    if (!faultEntries.isEmpty()) {
      result.facts().put("faults", List.copyOf(faultEntries.values()));
    }
    if (options.timelineFile() != null) {
      measurements.getTimeline().writeCsv(options.timelineFile());
    }
  }
}

package io.freshpipe.server.http;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.log.write.HotKeyTracker;
import io.freshpipe.core.log.write.IngestStatistics;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.Response;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Converts one sample of a node to Prometheus metrics. No label holds a key or a field value. */
final class NodeMetricsEncoder {
  /**
   * A node with more replicas than this exports only the aggregates, which bounds its series count.
   */
  static final int MAX_LABELED_PARTITIONS = 128;

  private static final String PREFIX = "freshpipe_";
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MILLIS_PER_SECOND = 1e3;

  private final NodeMetrics sample;
  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  private NodeMetricsEncoder(NodeMetrics sample) {
    this.sample = sample;
  }

  static List<MetricSnapshot> encodeSample(NodeMetrics sample, Catalog catalog) {
    NodeMetricsEncoder encoder = new NodeMetricsEncoder(sample);
    encoder.addWatermarks();
    encoder.addReplays(catalog);
    encoder.addStreams(catalog);
    encoder.addSources();
    encoder.addTopics();
    encoder.addBlockedProducers();
    encoder.addRejectedRecords(catalog);
    encoder.addGauge(
        "split_replicas",
        "Replicas of the new partitions of a running split.",
        sample.report().replicas().stream()
            .filter(replica -> replica.childState() != null)
            .count());
    encoder.addGauge(
        "incomplete_erasures",
        "Erasures whose keys a file or a current object may still have.",
        catalog.getErasures().listErasuresAfter(catalog.getErasureProgress().purgedId()).size());
    encoder.addRekeys(catalog);
    encoder.addHottestKey();
    encoder.addViewStates(catalog);
    encoder.addFailedEvents(catalog);
    encoder.addResources();
    return encoder.snapshots;
  }

  private void addWatermarks() {
    List<NodeMetrics.Partition> partitions = sample.partitions();
    Map<Labels, Double> greatestAges = new HashMap<>();
    Map<Labels, Double> partitionAges = new HashMap<>();
    for (NodeMetrics.Partition partition : partitions) {
      StatusEncoder.mapStages(partition.watermarks())
          .forEach(
              (stage, watermark) -> {
                Labels labels = Labels.of("stage", StatusEncoder.formatStage(stage));
                greatestAges.merge(labels, getAgeSeconds(watermark), Math::max);
                if (partitions.size() <= MAX_LABELED_PARTITIONS) {
                  partitionAges.put(
                      labels.add("partition", Integer.toString(partition.partition())),
                      getAgeSeconds(watermark));
                }
              });
    }
    addGauges(
        "watermark_age_seconds",
        "The greatest watermark age of this node's replicas; +Inf if one has no proof yet.",
        greatestAges);
    addGauges("partition_watermark_age_seconds", "Each replica's watermark age.", partitionAges);
    ToDoubleFunction<NodeMetrics.Partition> getIndexAge =
        partition -> getAgeSeconds(partition.watermarks().getLast());
    partitions.stream()
        .max(Comparator.comparingDouble(getIndexAge))
        .ifPresent(
            slowest ->
                addGauge(
                    "slowest_partition",
                    "The id of the partition with the oldest index watermark.",
                    slowest.partition()));
    addGauge("replicas", "Partition replicas on this node.", partitions.size());
    addGauge(
        "leader_replicas",
        "Replicas that lead their partition.",
        partitions.stream().filter(NodeMetrics.Partition::isLeader).count());
    addGauge(
        "stale_replicas",
        "Replicas whose index watermark is so old that a bound can exceed the budget.",
        partitions.stream()
            .filter(
                partition ->
                    getIndexAge.applyAsDouble(partition)
                        > FreshnessBudget.MAX_PROOF_AGE_MILLIS / 1000.0)
            .count());
    addGauge(
        "blocked_replicas",
        "Replicas that do not serve reads.",
        sample.report().replicas().stream().filter(replica -> !replica.serving()).count());
  }

  private void addReplays(Catalog catalog) {
    addGauge(
        "slack_seconds",
        "What is left of the freshness budget for background work.",
        (double) sample.slackNanos() / NANOS_PER_SECOND);
    addGauge(
        "replay_permit_workers",
        "The mean number of workers that replay may keep busy.",
        sample.allowedWorkers());
    Map<Labels, Double> workerSeconds = new HashMap<>();
    sample
        .backgroundNanos()
        .forEach(
            (workClass, nanos) ->
                workerSeconds.put(
                    Labels.of("class", workClass.name().toLowerCase(Locale.ROOT)),
                    (double) nanos / NANOS_PER_SECOND));
    addCounters(
        "background_seconds", "Worker time used by each class of background work.", workerSeconds);

    Map<Labels, Double> replayedCounts = new HashMap<>();
    Map<Labels, Double> totalCounts = new HashMap<>();
    Map<Labels, Double> pendingCounts = new HashMap<>();
    for (NodeReport.View view : sample.report().views()) {
      ViewEntry entry = catalog.findView(view.viewId());
      if (entry != null) {
        Labels labels = createViewLabels(entry);
        replayedCounts.put(
            labels,
            view.partitions().stream()
                .mapToDouble(NodeReport.ViewPartition::replayedRecordCount)
                .sum());
        totalCounts.put(
            labels,
            view.partitions().stream()
                .mapToDouble(NodeReport.ViewPartition::totalRecordCount)
                .sum());
        pendingCounts.put(
            labels,
            (double) view.partitions().stream().filter(partition -> !partition.serving()).count());
      }
    }
    addGauges(
        "replay_done_records",
        "Records that this node has replayed for a view version.",
        replayedCounts);
    addGauges(
        "replay_planned_records",
        "Records that this node has to replay in all for a view version.",
        totalCounts);
    addGauges(
        "replay_pending_replicas",
        "Replicas on which a view version has not joined the live path.",
        pendingCounts);
  }

  private void addFailedEvents(Catalog catalog) {
    Map<Integer, Long> countsByGroupId = new HashMap<>();
    for (NodeReport.Replica replica : sample.report().replicas()) {
      replica
          .failedEventCounts()
          .forEach((id, count) -> countsByGroupId.merge(id, count, Long::sum));
    }
    Map<Labels, Double> eventCounts = new HashMap<>();
    for (ViewEntry view : catalog.views()) {
      eventCounts.put(
          createViewLabels(view),
          view.listGroupIds().stream()
              .mapToDouble(id -> countsByGroupId.getOrDefault(id, 0L).doubleValue())
              .sum());
    }
    addCounters(
        "view_failed_events",
        "Events that this node left out of a feature because its value or where failed.",
        eventCounts);
  }

  private void addViewStates(Catalog catalog) {
    Map<Labels, Double> states = new HashMap<>();
    catalog
        .views()
        .forEach(view -> states.put(createViewLabels(view).add("state", view.state().name()), 1.0));
    addGauges("view_state", "1 for the current state of each view version.", states);
  }

  private void addRekeys(Catalog catalog) {
    Map<Labels, Double> ratios = new HashMap<>();
    Map<Labels, Double> eventCounts = new HashMap<>();
    Map<Labels, Double> holds = new HashMap<>();
    for (StreamSchema stream : catalog.streams()) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        if (key.isRekeying()) {
          Labels labels = Labels.of("stream", stream.name(), "entity", key.entity());
          RekeyProgress progress = key.progress();
          ratios.put(labels, progress == null ? 0 : progress.computeFraction());
          eventCounts.put(labels, progress == null ? 0 : (double) progress.countEvents());
          holds.put(labels, progress != null && progress.holdsWrites() ? 1.0 : 0.0);
        }
      }
    }
    addGauges(
        "rekey_progress_ratio", "The share of history that a running rekey has copied.", ratios);
    addGauges("rekey_copied_events", "The events that a running rekey has copied.", eventCounts);
    addGauges(
        "rekey_holds_writes", "1 while the stream's writes wait for a rekey's last copies.", holds);
  }

  private static Labels createViewLabels(ViewEntry view) {
    return Labels.of(
        "view", view.definition().name(), "version", Integer.toString(view.definition().version()));
  }

  private void addStreams(Catalog catalog) {
    Map<Labels, Double> recordCounts = new HashMap<>();
    Map<Labels, Double> delaySums = new HashMap<>();
    Map<Labels, Double> conflictCounts = new HashMap<>();
    Map<Labels, Double> idleTimes = new HashMap<>();
    catalog
        .streams()
        .forEach(
            stream -> idleTimes.put(Labels.of("stream", stream.name()), Double.POSITIVE_INFINITY));
    long clusterMillis = System.currentTimeMillis() - sample.clockErrorMillis();
    for (IngestStatistics.Sample totals : sample.streams()) {
      StreamSchema stream = catalog.findStream(totals.streamId());
      if (stream != null) {
        Labels labels = Labels.of("stream", stream.name());
        recordCounts.put(labels, (double) totals.recordCount());
        delaySums.put(labels, (double) totals.delaySumMillis() / MILLIS_PER_SECOND);
        conflictCounts.put(labels, (double) totals.conflictCount());
        if (totals.recordCount() > 0) {
          idleTimes.put(
              labels,
              (double) Math.max(0, clusterMillis - totals.lastLogAppendTime()) / MILLIS_PER_SECOND);
        }
      }
    }
    addCounters(
        "stream_conflicts",
        "Duplicate records that were discarded although their fields differ from the stored copy.",
        conflictCounts);
    addCounters(
        "stream_records",
        "Live records, one for each key of an event, appended as leader.",
        recordCounts);
    addCounters(
        "stream_ingest_delay_seconds",
        "The sum of source_time minus event_time over those records.",
        delaySums);
    addGauges(
        "stream_last_event_age_seconds",
        "Time since this node last appended a live record; +Inf if it has not.",
        idleTimes);
  }

  private void addTopics() {
    addTopicGauges(
        "topic_lag_records",
        "Kafka offsets that this node's readers have not yet read.",
        TopicReaderStatus::lagRecordCount);
    addTopicGauges(
        "topic_initial_records",
        "Kafka offsets in the initial load of this node's readers.",
        TopicReaderStatus::loadRecordCount);
    addTopicGauges(
        "topic_loaded_records",
        "Those offsets of the initial load that are read.",
        TopicReaderStatus::loadedRecordCount);
    addTopicGauges(
        "topic_expired_records",
        "Records of these readers' Kafka partitions that were past the stream's retention.",
        TopicReaderStatus::expiredRecordCount);
    addTopicGauges(
        "topic_reader_problems",
        "This node's readers that have a problem in the status.",
        reader -> reader.problem() == null ? 0 : 1);
  }

  private void addTopicGauges(
      String name, String help, ToLongFunction<TopicReaderStatus> getCount) {
    Map<Labels, Double> counts = new HashMap<>();
    for (TopicSummary topic : TopicSummary.listSummaries(sample.report().health().topicReaders())) {
      counts.put(Labels.of("stream", topic.stream()), (double) topic.sumCounts(getCount));
    }
    addGauges(name, help, counts);
  }

  private void addSources() {
    Map<Labels, Double> ages = new HashMap<>();
    Map<Labels, Double> laggingSources = new HashMap<>();
    for (SourceWatermarks.Status source : sample.sources()) {
      Labels labels = Labels.of("stream", source.stream(), "source", source.source());
      Long ageMillis = source.ageMillis();
      ages.put(
          labels,
          ageMillis == null ? Double.POSITIVE_INFINITY : (double) ageMillis / MILLIS_PER_SECOND);
      laggingSources.put(labels, source.isLagging() ? 1.0 : 0.0);
    }
    addGauges(
        "source_over_budget",
        "1 if the source takes any partition's bound over the budget.",
        laggingSources);
    addGauges(
        "source_watermark_age_seconds",
        "Each declared source's watermark age; +Inf before its first report.",
        ages);
  }

  private void addRejectedRecords(Catalog catalog) {
    Map<Labels, Double> recordCounts = new HashMap<>();
    for (StreamSchema stream : catalog.streams()) {
      recordCounts.put(
          Labels.of("stream", stream.name()),
          (double) sample.rejectedRecordCounts().getOrDefault(stream.name(), 0));
    }
    addGauges(
        "rejected_records",
        "Stored invalid Kafka records in the partitions that this node leads.",
        recordCounts);
  }

  private void addBlockedProducers() {
    Map<Labels, Double> blockedSeconds = new HashMap<>();
    for (BlockedProducer.Protocol protocol : BlockedProducer.Protocol.values()) {
      blockedSeconds.put(
          Labels.of("protocol", protocol.name().toLowerCase(Locale.ROOT)),
          sample.report().health().blockedProducers().stream()
                  .filter(producer -> producer.protocol() == protocol)
                  .mapToDouble(BlockedProducer::blockedMillis)
                  .max()
                  .orElse(0)
              / MILLIS_PER_SECOND);
    }
    addGauges(
        "producer_blocked_seconds",
        "The longest time for which a producer's live writes have failed or waited; 0 if none have lately.",
        blockedSeconds);
  }

  private void addHottestKey() {
    HotKeyTracker.Estimate estimate = sample.hottestKey();
    if (estimate != null) {
      addGauge(
          "hottest_key_ratio",
          "The busiest key's share of the records that this node leads.",
          estimate.share());
      addGauge(
          "hottest_key_records_per_second", "The busiest key's rate.", estimate.recordsPerSecond());
      addGauge(
          "hottest_key_partition", "The id of the busiest key's partition.", estimate.partition());
    }
  }

  private void addResources() {
    NodeReport report = sample.report();
    addGauge("row_memory_bytes", "Memory that holds view rows.", report.usedMemoryBytes());
    addGauge(
        "row_memory_limit_bytes", "The limit on memory for view rows.", report.memoryLimitBytes());
    RowStoreManager.Statistics rows = sample.rows();
    addGauge("row_base_bytes", "The size of all base files of view rows.", rows.baseBytes());
    addGauge(
        "row_resident_base_bytes",
        "The part of the bases that is in memory.",
        rows.residentBaseBytes());
    addGauge("row_chain_bytes", "Memory that holds unmerged row updates.", rows.chainBytes());
    addGauge("row_cache_bytes", "Memory that holds cached single rows.", rows.cachedRowBytes());
    addGauge("row_merges", "The merges of rows that are running.", rows.mergeCount());
    addCounter("row_loads", "Rows that a read had to wait for.", rows.rowLoadCount());
    addCounter("row_merged_bytes", "The size of the bases that merges wrote.", rows.mergedBytes());
    addCounter(
        "row_rebuilds",
        "Times that a partition's rows were discarded and recomputed.",
        rows.rebuildCount());
    addGauge(
        "log_tail_bytes",
        "Memory that holds records which are not yet sealed into history.",
        sample.logTailBytes());
    addGauge(
        "recent_id_bytes",
        "Memory that holds recent event ids for deduplication.",
        sample.recentIdBytes());
    addGauge(
        "heap_used_bytes",
        "Java heap in use.",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    addGauge(
        "disk_free_bytes",
        "Free space in the data directory's file system.",
        report.freeDiskBytes());
    addGauge(
        "history_bytes",
        "The size of this node's history segments.",
        sumPartitions(NodeMetrics.Partition::historyBytes));
    addGauge(
        "history_records",
        "Records in this node's history segments.",
        sumPartitions(NodeMetrics.Partition::historyRecordCount));
    addGauge(
        "object_store_bytes",
        "The size of the stored segments of the partitions that this node leads.",
        sumPartitions(partition -> partition.objects().storedBytes()));
    addGauge(
        "object_store_pending_offsets",
        "Sealed offsets of those partitions that are still to be uploaded.",
        sumPartitions(partition -> partition.objects().unstoredOffsetCount()));
    addGauge(
        "object_store_damaged_objects",
        "Stored segments of those partitions that are missing or corrupt.",
        sumPartitions(partition -> partition.objects().damagedObjectCount()));
    addGauge(
        "object_store_failure_seconds",
        "For how long this node's uploads of new log entries have failed.",
        sample.partitions().stream()
            .mapToLong(
                partition -> TimeUnit.NANOSECONDS.toSeconds(partition.objects().failureNanos()))
            .max()
            .orElse(0));
    long missingOffsetCount = sumPartitions(NodeMetrics.Partition::missingOffsetCount);
    addGauge(
        "history_missing_offsets",
        "Log offsets whose history is still to be copied from peers; NaN while a starting node knows of none.",
        missingOffsetCount == 0 && report.health().startingReason() != null
            ? Double.NaN
            : (double) missingOffsetCount);
    addGauge(
        "clock_error_seconds",
        "How far this node's wall clock is ahead of cluster time.",
        (double) sample.clockErrorMillis() / MILLIS_PER_SECOND);
    Map<Labels, Double> transferCounts = new HashMap<>();
    for (TransferReason reason : TransferReason.values()) {
      transferCounts.put(
          Labels.of("reason", reason.name().toLowerCase(Locale.ROOT)),
          (double) sample.transferCounts().getOrDefault(reason, 0L));
    }
    addCounters(
        "leadership_transfers", "Leadership transfers that this node started.", transferCounts);
    addCounter("peer_sent_frames", "Frames sent to peers.", sample.sentFrameCount());
    addCounter("peer_sent_bytes", "Bytes sent to peers.", sample.sentFrameBytes());
  }

  private long sumPartitions(ToLongFunction<NodeMetrics.Partition> getValue) {
    return sample.partitions().stream().mapToLong(getValue).sum();
  }

  private static double getAgeSeconds(Response.StageWatermark watermark) {
    return watermark.ageMillis() < 0
        ? Double.POSITIVE_INFINITY
        : (double) watermark.ageMillis() / MILLIS_PER_SECOND;
  }

  private void addGauge(String name, String help, Number value) {
    addGauges(name, help, Map.of(Labels.EMPTY, value.doubleValue()));
  }

  private void addGauges(String name, String help, Map<Labels, Double> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    snapshots.add(gauge.build());
  }

  private void addCounter(String name, String help, long value) {
    addCounters(name, help, Map.of(Labels.EMPTY, (double) value));
  }

  private void addCounters(String name, String help, Map<Labels, Double> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    snapshots.add(counter.build());
  }
}

package io.freshpipe.server.http;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.metadata.cluster.MachineNames;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.ReadCounts;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives from a status everything that needs attention, for the dashboard and the command line.
 */
final class StatusProblems {
  private static final int MAX_LISTED_IDS = 8;
  private static final int MIN_REFUSED_COUNT = 3;
  private static final int MIN_REFUSED_HTTP_PERCENT = 1;

  /** Above the share of one replica in three, whose refusals a client hides by asking another. */
  private static final int MIN_REFUSED_REPLICA_PERCENT = 40;

  private final List<Problem> problems = new ArrayList<>();

  /** {@code CRITICAL} if reads or writes may fail now, and otherwise {@code WARNING}. */
  enum Severity {
    CRITICAL,
    WARNING
  }

  record Problem(Severity severity, String message) {}

  private StatusProblems() {}

  /** Returns the problems, the critical ones first. */
  static List<Problem> listProblems(ClusterStatus status, List<SourceWatermarks.Status> sources) {
    StatusProblems collector = new StatusProblems();
    if (status.warning() != null) {
      collector.addProblem(Severity.CRITICAL, "The status is incomplete: " + status.warning());
    }
    if (status.controlProblem() != null) {
      collector.addProblem(Severity.CRITICAL, "Control plane: " + status.controlProblem());
    }
    if (status.erasureWaitReason() != null) {
      collector.addProblem(Severity.WARNING, "Erasures are waiting: " + status.erasureWaitReason());
    }
    if (status.placementProblem() != null) {
      collector.addProblem(Severity.WARNING, status.placementProblem());
    }
    ClusterStatus.Split split = status.split();
    if (split != null && split.problem() != null) {
      collector.addProblem(Severity.WARNING, "The split is waiting for " + split.problem());
    }
    collector.addRefusedReads(status.nodes());
    collector.addNodes(status.nodes());
    collector.addPartitions(status.partitions());
    status.views().forEach(collector::addView);
    collector.addTopics(status);
    sources.forEach(collector::addSource);
    if (!sources.isEmpty()) {
      collector.addMissingSecondClock(status.nodes());
    }
    collector.problems.sort(Comparator.comparing(Problem::severity));
    return collector.problems;
  }

  /**
   * Returns a node's state. The metadata can say {@code UP} only as long as it has a leader to
   * change it.
   */
  static String describeState(ClusterStatus.Node node) {
    NodeHealth health = node.health();
    if (health == null) {
      return node.state() == NodeState.UP ? "UNKNOWN" : node.state().name();
    }
    return switch (node.state()) {
      case UP, DOWN -> health.startingReason() == null ? "UP" : "STARTING";
      case DRAINING, REMOVED -> node.state().name();
    };
  }

  private void addNodes(List<ClusterStatus.Node> nodes) {
    addGroups("Node", nodes, ClusterStatus.Node::id, StatusProblems::findNodeProblem);
    addGroups("Node", nodes, ClusterStatus.Node::id, StatusProblems::findStoreProblem);
    Map<String, Long> rejectedCounts = new TreeMap<>();
    for (ClusterStatus.Node node : nodes) {
      NodeHealth health = Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY);
      health.blockedProducers().forEach(producer -> addProducer(node.id(), producer));
      health
          .rejectedRecordCounts()
          .forEach((stream, count) -> rejectedCounts.merge(stream, (long) count, Long::sum));
    }
    rejectedCounts.forEach(
        (stream, count) ->
            addProblem(
                Severity.WARNING,
                "Invalid Kafka records of stream %s: %d; see 'freshpipe rejected %s'"
                    .formatted(stream, count, stream)));
  }

  private static @Nullable Problem findNodeProblem(ClusterStatus.Node node) {
    NodeHealth health = node.health();
    if (node.state() == NodeState.REMOVED) {
      return null;
    }
    if (health == null) {
      return new Problem(
          Severity.WARNING, node.state() == NodeState.DOWN ? "down" : "no current report");
    }
    if (health.clockProblem() != null && health.startingReason() == null) {
      return new Problem(Severity.CRITICAL, health.clockProblem());
    }
    return health.startingReason() == null
        ? null
        : new Problem(Severity.WARNING, "starting; " + health.startingReason());
  }

  private static @Nullable Problem findStoreProblem(ClusterStatus.Node node) {
    String problem = Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY).storeProblem();
    return problem == null ? null : new Problem(Severity.WARNING, problem);
  }

  private void addProducer(int nodeId, BlockedProducer producer) {
    String subject =
        switch (producer.protocol()) {
          case JAVA -> "Writes";
          case HTTP -> "HTTP writes to " + producer.stream();
          case KAFKA -> "Kafka writes to " + producer.stream();
        };
    addProblem(
        Severity.CRITICAL,
        "%s%s have been blocked for %d s on node %d: %s%s"
            .formatted(
                subject,
                producer.name().isEmpty() ? "" : " from " + producer.name(),
                Math.ceilDiv(producer.blockedMillis(), 1000),
                nodeId,
                producer.reason(),
                producer.unusableSchemaId() == null
                    ? ""
                    : "; correct the registry or the topic's format, or store the records with schema id %d as invalid with 'freshpipe accept-loss %s'"
                        .formatted(producer.unusableSchemaId(), producer.stream())));
  }

  private void addPartitions(List<ClusterStatus.Partition> partitions) {
    addGroups(
        "Partition", partitions, ClusterStatus.Partition::id, StatusProblems::findPartitionProblem);
    addGroups(
        "Partition",
        partitions,
        ClusterStatus.Partition::id,
        partition ->
            partition.blockedReason() == null
                ? null
                : new Problem(Severity.WARNING, partition.blockedReason()));
  }

  private static @Nullable Problem findPartitionProblem(ClusterStatus.Partition partition) {
    Stage stage = partition.slowestStage();
    if (partition.leaderId() == NodeAddress.NO_NODE) {
      return new Problem(Severity.CRITICAL, "no leader is known, so writes wait");
    }
    if (stage == null) {
      return new Problem(Severity.CRITICAL, "no replica is known to serve reads");
    }
    if (partition.watermarkAgeMillis() <= FreshnessBudget.MAX_PROOF_AGE_MILLIS) {
      return null;
    }
    List<Integer> staleIds = partition.staleNodeIds();
    return new Problem(
        Severity.CRITICAL,
        "over budget in the "
            + StatusEncoder.formatStage(stage)
            + " of "
            + formatIds("node", staleIds.isEmpty() ? List.of(partition.slowestNodeId()) : staleIds)
            + (staleIds.size() == partition.servingReplicaCount()
                ? "; no replica is within it"
                : ""));
  }

  /** Reads can time out while every age is within the budget. */
  private void addRefusedReads(List<ClusterStatus.Node> nodes) {
    addRefusedReads(
        nodes, NodeActivity::httpReads, MIN_REFUSED_HTTP_PERCENT, "HTTP reads were refused");
    addRefusedReads(
        nodes,
        NodeActivity::replicaReads,
        MIN_REFUSED_REPLICA_PERCENT,
        "clients' requests for a read were refused by their replica");
  }

  private void addRefusedReads(
      List<ClusterStatus.Node> nodes,
      Function<NodeActivity, @Nullable ReadCounts> getCounts,
      int minPercent,
      String description) {
    ReadCounts total = ReadCounts.NONE;
    List<Integer> refusingIds = new ArrayList<>();
    for (ClusterStatus.Node node : nodes) {
      ReadCounts counts =
          getCounts.apply(Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY).activity());
      if (counts != null) {
        total = total.addCounts(counts);
        if (counts.refusedCount() > 0) {
          refusingIds.add(node.id());
        }
      }
    }
    long percent = 100 * total.refusedCount() / Math.max(1, total.readCount());
    if (total.refusedCount() >= MIN_REFUSED_COUNT && percent >= minPercent) {
      addProblem(
          Severity.CRITICAL,
          "%d%% of the %s in the last %d s, on %s; one reason: %s"
              .formatted(
                  percent,
                  description,
                  ReadCounts.WINDOW_SECONDS,
                  formatIds("node", refusingIds),
                  total.reason()));
    }
  }

  private void addView(ClusterStatus.View view) {
    if (view.state() == ViewState.FAILED || (view.active() && view.state() != ViewState.READY)) {
      addProblem(
          view.active() && view.state() == ViewState.FAILED ? Severity.CRITICAL : Severity.WARNING,
          "View %s version %d is %s%s%s"
              .formatted(
                  view.name(),
                  view.version(),
                  view.state(),
                  view.active() ? ", so the view's reads are refused" : "",
                  view.failure() == null ? "" : ": " + view.failure()));
    }
  }

  private void addKeyProblems(TopicSummary topic) {
    long tombstoneCount = topic.sumCounts(TopicReaderStatus::tombstoneCount);
    if (tombstoneCount > 0) {
      addProblem(
          Severity.WARNING,
          "Topic %s of stream %s has tombstones (%d so far), which a stream ignores; to keep each key's newest row, define it under 'tables'"
              .formatted(topic.topic(), topic.stream(), tombstoneCount));
    }
    long otherKeyCount = topic.sumCounts(TopicReaderStatus::otherKeyCount);
    if (otherKeyCount > 0) {
      addProblem(
          Severity.WARNING,
          "Topic %s of table %s has records whose key is not their row's key field (%d so far), so their tombstones would not delete them"
              .formatted(topic.topic(), topic.stream(), otherKeyCount));
    }
  }

  private void addTopics(ClusterStatus status) {
    Map<String, List<Integer>> nodeIdsByMessage = new TreeMap<>();
    for (ClusterStatus.Node node : status.nodes()) {
      Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY).topicReaders().stream()
          .filter(reader -> reader.problem() != null)
          .map(
              reader ->
                  "Topic %s of stream %s: %s"
                      .formatted(reader.topic(), reader.stream(), reader.problem()))
          .distinct()
          .forEach(
              message ->
                  nodeIdsByMessage.computeIfAbsent(message, _ -> new ArrayList<>()).add(node.id()));
    }
    nodeIdsByMessage.forEach(
        (message, ids) ->
            addProblem(Severity.CRITICAL, message + " (" + formatIds("node", ids) + ")"));
    for (TopicSummary topic : TopicSummary.listSummaries(status)) {
      addKeyProblems(topic);
      long loadedCount = topic.sumCounts(TopicReaderStatus::loadedRecordCount);
      long initialCount = topic.sumCounts(TopicReaderStatus::loadRecordCount);
      if (loadedCount < initialCount) {
        addProblem(
            Severity.WARNING,
            "Topic %s of stream %s has loaded %d of its %d initial records; the stream's views are stale until it has all"
                .formatted(topic.topic(), topic.stream(), loadedCount, initialCount));
      }
    }
  }

  /** A source's age needs the clocks of two machines that have a replica node. */
  private void addMissingSecondClock(List<ClusterStatus.Node> nodes) {
    MachineNames names =
        new MachineNames(
            nodes.stream().map(node -> new NodeEntry(node.info(), node.state())).toList());
    Set<String> replicaMachines =
        nodes.stream()
            .filter(node -> node.info().role() == NodeRole.REPLICA)
            .map(node -> names.getName(node.info()))
            .collect(Collectors.toSet());
    Map<String, List<Integer>> runningIdsByMachine = new TreeMap<>();
    for (ClusterStatus.Node node : nodes) {
      String machine = names.getName(node.info());
      boolean isStopped =
          node.state() == NodeState.REMOVED
              || (node.state() == NodeState.DOWN && node.health() == null);
      if (!isStopped && replicaMachines.contains(machine)) {
        runningIdsByMachine.computeIfAbsent(machine, _ -> new ArrayList<>()).add(node.id());
      }
    }
    if (replicaMachines.size() > 1 && runningIdsByMachine.size() == 1) {
      addProblem(
          Severity.CRITICAL,
          "Views of topics and declared sources are stale, since only one machine or kernel runs, with %s; start a replica node on another"
              .formatted(formatIds("node", runningIdsByMachine.values().iterator().next())));
    }
  }

  private void addSource(SourceWatermarks.Status source) {
    String subject = "Source " + source.stream() + "/" + source.source();
    Long ageMillis = source.ageMillis();
    if (PostBackupChanges.isSourceName(source.source())) {
      addProblem(
          Severity.CRITICAL,
          "The views of stream %s are stale, since its topic was added, replaced or removed after the restored backup, and records may be missing; apply those changes in order, each once the source of the former topic is on time, backfill what was skipped or deleted, then run 'freshpipe accept-loss %s'"
              .formatted(source.stream(), source.stream()));
    } else if (ageMillis == null) {
      addProblem(
          Severity.CRITICAL,
          subject
              + (source.laggingPartitions().isEmpty()
                  ? " has not reported, so its stream's views are stale"
                  : " has not reported in time for "
                      + formatIds("partition", source.laggingPartitions())));
    } else if (source.isLagging()) {
      addProblem(
          Severity.CRITICAL,
          subject
              + " is "
              + Math.ceilDiv(ageMillis, 1000)
              + " s behind in "
              + (source.laggingPartitions().isEmpty()
                  ? "all partitions"
                  : formatIds("partition", source.laggingPartitions())));
    }
  }

  /** Adds one problem for all items that have the same one. */
  private <T> void addGroups(
      String noun,
      List<T> items,
      ToIntFunction<T> getId,
      Function<T, @Nullable Problem> findProblem) {
    Map<Problem, List<Integer>> idsByProblem = new LinkedHashMap<>();
    for (T item : items) {
      Problem problem = findProblem.apply(item);
      if (problem != null) {
        idsByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(getId.applyAsInt(item));
      }
    }
    idsByProblem.forEach(
        (problem, ids) ->
            addProblem(problem.severity(), formatIds(noun, ids) + ": " + problem.message()));
  }

  private static String formatIds(String noun, List<Integer> ids) {
    return noun
        + (ids.size() > 1 ? "s " : " ")
        + ids.stream().limit(MAX_LISTED_IDS).map(String::valueOf).collect(Collectors.joining(", "))
        + (ids.size() > MAX_LISTED_IDS ? " and " + (ids.size() - MAX_LISTED_IDS) + " more" : "");
  }

  private void addProblem(Severity severity, String message) {
    problems.add(new Problem(severity, message));
  }
}

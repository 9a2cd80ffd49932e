package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.VersionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The metadata leader's knowledge of the nodes. It lasts for one term and is not replicated. */
final class NodeTracker {
  /** One start may end a long outage, and one more may correct its configuration. */
  private static final int CRASH_LOOP_START_COUNT = 3;

  private final Map<Integer, Contact> contacts = new HashMap<>();
  // Sorted by node id. Holds the latest report of each node that is running.
  private final Map<Integer, IndexedReport> reports = new TreeMap<>();
  // By node id: how long each down node had been down when the term began.
  private final Map<Integer, Long> priorDowntimeNanos;
  private long startNanos;
  private long silenceTimeoutNanos;

  private static final class Contact {
    long receivedNanos;
    long metadataVersion;
    long storedVersion;
    long reportRound;
    long reportVersion;
    long clusterTimeMillis;
    long clusterTimeNanos;
    @Nullable VersionRange featureLevels;
    long featureLevelsNanos;
    // The starts since the node was last ready, and the time from its failure to the last of them.
    int startCount;
    long failureNanos;
    long restartingNanos;
  }

  NodeTracker(ClusterMetadata metadata, Map<Integer, Long> priorDowntimeNanos, long nowNanos) {
    this.priorDowntimeNanos = priorDowntimeNanos;
    startNanos = nowNanos;
    removeExpiredReports(metadata, nowNanos);
  }

  void recordMessage(int nodeId, long metadataVersion, long nowNanos) {
    Contact contact = getContact(nodeId);
    contact.receivedNanos = nowNanos;
    contact.metadataVersion = metadataVersion;
    // A node that has lost its disk registers with a lower version.
    contact.storedVersion = Math.min(contact.storedVersion, metadataVersion);
  }

  /**
   * Must precede {@link #recordMessage}. A registration after a missed report counts as a start.
   */
  void recordRegistration(int nodeId, ClusterMetadata metadata, long nowNanos) {
    Contact contact = contacts.get(nodeId);
    if (contact != null
        && nowNanos - contact.receivedNanos
            > 2 * NodeReporter.computeReportIntervalNanos(metadata)) {
      if (contact.startCount++ == 0) {
        contact.failureNanos = contact.receivedNanos;
      }
      contact.restartingNanos = nowNanos - contact.failureNanos;
    }
  }

  /**
   * Returns whether a node has kept restarting for over {@code durationNanos}, and never become
   * ready.
   */
  boolean isInCrashLoop(int nodeId, long durationNanos) {
    Contact contact = contacts.get(nodeId);
    return contact != null
        && contact.startCount >= CRASH_LOOP_START_COUNT
        && contact.restartingNanos > durationNanos;
  }

  void recordStoredVersion(int nodeId, long storedVersion) {
    getContact(nodeId).storedVersion = storedVersion;
  }

  void recordRelease(int nodeId, VersionRange featureLevels, long nowNanos) {
    Contact contact = getContact(nodeId);
    contact.featureLevels = featureLevels;
    contact.featureLevelsNanos = nowNanos;
  }

  /**
   * Returns whether a node's last report followed {@code sinceNanos}, and had its registered
   * release.
   */
  boolean hasConfirmedRelease(NodeEntry node, long sinceNanos) {
    Contact contact = contacts.get(node.id());
    return contact != null
        && contact.featureLevelsNanos > sinceNanos
        && node.info().featureLevels().equals(contact.featureLevels);
  }

  /** Stores a report that was collected after the heartbeat of {@code round}. */
  void recordReport(int nodeId, long round, NodeReport report) {
    getContact(nodeId).reportRound = round;
    getContact(nodeId).reportVersion = getContact(nodeId).metadataVersion;
    if (report.health().startingReason() == null) {
      getContact(nodeId).startCount = 0;
    }
    reports.put(nodeId, new IndexedReport(report));
  }

  /** Stores the time of a report, or 0 if the node has no trusted time. */
  void recordClusterTime(int nodeId, long timeMillis, long nowNanos) {
    getContact(nodeId).clusterTimeMillis = timeMillis;
    getContact(nodeId).clusterTimeNanos = nowNanos;
  }

  /** Excludes from every node's silence a period in which this leader could not listen. */
  void skipPeriod(long durationNanos, long nowNanos) {
    startNanos += durationNanos;
    for (Contact contact : contacts.values()) {
      contact.receivedNanos = Math.min(nowNanos, contact.receivedNanos + durationNanos);
    }
  }

  void removeExpiredReports(ClusterMetadata metadata, long nowNanos) {
    silenceTimeoutNanos = ControlPlane.computeSilenceTimeoutNanos(metadata);
    reports.keySet().removeIf(nodeId -> getSilenceNanos(nodeId, nowNanos) > silenceTimeoutNanos);
  }

  Map<Integer, IndexedReport> getReports() {
    return reports;
  }

  /** Returns the time since the node's last message, or since the term began. */
  long getSilenceNanos(int nodeId, long nowNanos) {
    Contact contact = contacts.get(nodeId);
    return nowNanos - (contact == null ? startNanos : contact.receivedNanos);
  }

  /**
   * Returns the node's silence, plus its downtime before this term if it has sent nothing since.
   * The latter counts only after the silence timeout, so a node that has returned can report first.
   */
  long getAbsenceNanos(int nodeId, long nowNanos) {
    long silenceNanos = getSilenceNanos(nodeId, nowNanos);
    return contacts.containsKey(nodeId) || silenceNanos <= silenceTimeoutNanos
        ? silenceNanos
        : silenceNanos + priorDowntimeNanos.getOrDefault(nodeId, 0L);
  }

  /** Returns whether a node must be assumed to run. A new leader starts from the stored state. */
  boolean isRunning(NodeEntry node, long nowNanos) {
    return node.state() != NodeState.REMOVED
        && (node.state() != NodeState.DOWN || contacts.containsKey(node.id()))
        && getSilenceNanos(node.id(), nowNanos) <= silenceTimeoutNanos;
  }

  boolean hasStoredVersion(int nodeId, long version) {
    Contact contact = contacts.get(nodeId);
    return contact != null && contact.storedVersion >= version;
  }

  /**
   * Returns whether a node that lacks {@code version} may lead the partition without a new
   * election. In an election, it would learn of that version from a voter.
   */
  boolean mayHaveOutdatedLeader(ClusterMetadata metadata, int partition, long version) {
    List<Integer> hostIds = metadata.getPlacement(partition).hosts();
    return !hostIds.stream().allMatch(nodeId -> hasVersion(nodeId, version))
        && hostIds.stream()
            .anyMatch(
                nodeId ->
                    hasVersion(nodeId, version)
                        && !followsLeaderWithVersion(nodeId, partition, version));
  }

  private boolean followsLeaderWithVersion(int nodeId, int partition, long version) {
    IndexedReport report = reports.get(nodeId);
    NodeReport.Replica replica = report == null ? null : report.findReplica(partition);
    return replica != null
        && getContact(nodeId).reportVersion >= version
        && hasVersion(replica.leaderId(), version);
  }

  private boolean hasVersion(int nodeId, long version) {
    Contact contact = contacts.get(nodeId);
    return contact != null && contact.metadataVersion >= version;
  }

  List<Integer> findHostsBelowStoredVersion(ClusterMetadata metadata, int partition, long version) {
    return metadata.getPlacement(partition).hosts().stream()
        .filter(nodeId -> !hasStoredVersion(nodeId, version))
        .toList();
  }

  /** Returns the running nodes that have not confirmed {@code version}. */
  List<Integer> findNodesBelowVersion(ClusterMetadata metadata, long version, long nowNanos) {
    return findRunningNodes(metadata, contact -> contact.metadataVersion < version, nowNanos);
  }

  /** Returns the running nodes that have not confirmed that {@code version} is on their disk. */
  List<Integer> findNodesBelowStoredVersion(ClusterMetadata metadata, long version, long nowNanos) {
    return findRunningNodes(metadata, contact -> contact.storedVersion < version, nowNanos);
  }

  /** Returns the running nodes that have not answered {@code round} with a report. */
  List<Integer> findNodesBelowRound(ClusterMetadata metadata, long round, long nowNanos) {
    return findRunningNodes(metadata, contact -> contact.reportRound < round, nowNanos);
  }

  /** Returns the running nodes whose cluster time may be before {@code timeMillis}. */
  List<Integer> findNodesBeforeTime(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    return findRunningNodes(
        metadata,
        contact ->
            contact.reportRound == 0
                || (contact.clusterTimeMillis != 0
                    && contact.clusterTimeMillis
                            + TimeUnit.NANOSECONDS.toMillis(nowNanos - contact.clusterTimeNanos)
                        < timeMillis),
        nowNanos);
  }

  /** Returns whether every running node has reported in this term. */
  boolean hasAllReports(ClusterMetadata metadata, long nowNanos) {
    return findNodesBelowRound(metadata, Controller.FIRST_ROUND, nowNanos).isEmpty();
  }

  private List<Integer> findRunningNodes(
      ClusterMetadata metadata, Predicate<Contact> isBehind, long nowNanos) {
    List<Integer> nodeIds = new ArrayList<>();
    for (NodeEntry node : metadata.nodes()) {
      Contact contact = contacts.get(node.id());
      if ((contact == null || isBehind.test(contact)) && isRunning(node, nowNanos)) {
        nodeIds.add(node.id());
      }
    }
    return nodeIds;
  }

  private Contact getContact(int nodeId) {
    return contacts.computeIfAbsent(nodeId, _ -> new Contact());
  }
}

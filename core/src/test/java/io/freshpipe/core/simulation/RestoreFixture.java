package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.NodeInspector;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A simulated cluster with one counting view, for tests that back it up and restore it. */
final class RestoreFixture implements AutoCloseable {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}
      views:
        totals:
          version: 1
          entity: card
          features: {total: {stream: payments, function: count, window: 1h}}
      """;

  final DirectedCluster test;
  private Instant restoreTime = Instant.parse("2030-01-02T03:04:00Z");
  private int sentEventCount;

  /** The disks by node, and by group the actions that make the observer forget later entries. */
  record Backup(List<SimulatedDisk> disks, List<Runnable> observerRollbacks) {}

  RestoreFixture(int nodeCount, int indexNodeCount, int partitionCount) {
    test =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                nodeCount,
                indexNodeCount,
                partitionCount,
                Timeline.MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT));
    test.applyPipeline(1, PIPELINE);
    test.waitUntilReady("totals", 1);
  }

  List<Integer> listNodeIds() {
    return test.listNodesExcept(List.of());
  }

  List<Integer> listHostIds(int groupId) {
    return test.cluster.getNewestMetadata().getPlacement(groupId).hosts();
  }

  SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }

  void stopNodes(Collection<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> getMachine(nodeId).killProcess());
    test.timeline.runFor(Timeline.SECOND);
  }

  void startNodes(Collection<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> getMachine(nodeId).startProcess());
    test.timeline.runFor(3 * Timeline.SECOND);
  }

  RaftGroup getGroup(int nodeId, int groupId) {
    return NodeInspector.getGroups(getMachine(nodeId).getProcess().getNode()).stream()
        .filter(group -> group.getGroupId() == groupId)
        .findFirst()
        .orElseThrow();
  }

  void recoverNode(int nodeId) {
    test.cluster.getObserver().trustDisk(getMachine(nodeId).getProcess());
    test.timeline.runFor(3 * Timeline.SECOND);
  }

  void restartAllNodes() {
    stopNodes(listNodeIds());
    startNodes(listNodeIds());
  }

  Backup takeBackup() {
    return takeBackup(listNodeIds());
  }

  /** Stops {@code stoppedIds}, and copies the disks of all nodes. */
  Backup takeBackup(List<Integer> stoppedIds) {
    stopNodes(stoppedIds);
    return new Backup(
        test.cluster.getMachines().stream().map(machine -> machine.getDisk().copy()).toList(),
        prepareRollbacks());
  }

  /** Returns, by group, the actions that make the observer forget all later entries. */
  List<Runnable> prepareRollbacks() {
    return IntStream.range(
            ClusterMetadata.METADATA_GROUP, test.cluster.getNewestMetadata().getPartitionCount())
        .mapToObj(test.cluster.getObserver()::prepareRollback)
        .toList();
  }

  /** Replaces the disks of stopped nodes, and forgets what any group has committed since. */
  void restoreDisks(Backup backup, Collection<Integer> nodeIds) {
    backup.observerRollbacks().forEach(Runnable::run);
    replaceDisks(backup, nodeIds);
  }

  /** Replaces the disks of one partition's stopped nodes. */
  void restorePartition(Backup backup, int partition) {
    List<Integer> nodeIds = listHostIds(partition);
    for (int index = 0; index < backup.observerRollbacks().size(); index++) {
      if (nodeIds.containsAll(listHostIds(index + ClusterMetadata.METADATA_GROUP))) {
        backup.observerRollbacks().get(index).run();
      }
    }
    replaceDisks(backup, nodeIds);
  }

  /** Runs {@code restore} on stopped nodes, with a time {@code minuteCount} after the last one. */
  void markRestored(Collection<Integer> nodeIds, int minuteCount) throws IOException {
    restoreTime = restoreTime.plus(Duration.ofMinutes(minuteCount));
    for (int nodeId : nodeIds) {
      ControlPlane.markRestored(getMachine(nodeId).getDisk().getFiles(), restoreTime);
    }
  }

  List<WriteResult> tryWriteEvents(
      SimulatedClient client, Session session, String key, int eventCount) {
    List<WriteResult> results =
        test.startWrite(
            client,
            "payments",
            IntStream.range(0, eventCount)
                .mapToObj(
                    _ ->
                        Map.of(
                            "event_id",
                            "e-" + sentEventCount++,
                            "event_time",
                            test.timeline.getWallMillis(),
                            "card",
                            key))
                .toList(),
            WriteOptions.DEFAULT.withSession(session).withTimeout(Duration.ofSeconds(20)));
    test.waitUntil(() -> !results.isEmpty());
    return results;
  }

  void writeEvents(Session session, String key, int eventCount) {
    assertThat(tryWriteEvents(test.connectClient(), session, key, eventCount))
        .allMatch(WriteResult::isAcknowledged);
  }

  ReadResult readKey(SimulatedClient client, Session session, String key) {
    List<ReadResult> results = new ArrayList<>();
    ReadOptions options =
        ReadOptions.DEFAULT.withSession(session).withTimeout(Duration.ofSeconds(10));
    client.runOnLoop(
        () ->
            client
                .getCore()
                .read(
                    List.of(new KeyRead("totals", key)),
                    options,
                    context -> results.addAll(context.results())));
    test.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Returns the answer that follows the one refusal. */
  ReadResult assertRefusedOnce(SimulatedClient client, Session session, String key) {
    ReadResult refusal = readKey(client, session, key);
    assertThat(refusal.cause()).as(refusal.toString()).isEqualTo(ReadCause.CLUSTER_RESTORED);
    ReadResult answer = readKey(client, session, key);
    assertThat(answer.status()).as(answer.toString()).isEqualTo(ReadStatus.FRESH);
    return answer;
  }

  @Override
  public void close() {
    test.close();
  }

  private void replaceDisks(Backup backup, Collection<Integer> nodeIds) {
    nodeIds.forEach(
        nodeId -> getMachine(nodeId).replaceDisk(backup.disks().get(nodeId - 1).copy()));
  }
}

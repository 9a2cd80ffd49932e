package io.freshpipe.server.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Describes each stream as a topic with one partition, so that a producer's events have one order.
 *
 * <p>Any node can take any event, so the leader is chosen for each producer by rendezvous hashing.
 * That spreads producers over the nodes, and every node gives a producer the same answer. The
 * choice is probed first, because the cluster metadata marks a node {@code DOWN} only after
 * seconds.
 *
 * <p>When a leader's broker id changes, librdkafka sends to the new broker without waiting for its
 * request to the old one, which reorders a producer that is not idempotent. When only the broker's
 * address changes, it closes the connection and resends in order. So the leader can be given a
 * broker id that is fixed for the producer.
 */
final class MetadataHandler {
  private static final int MAX_PROBED_NODES = 3;
  private static final int MAX_PROBED_REPLICA_SETS = 16;
  // Nodes that join later have higher ids, as a rule, and then change no fixed broker id.
  private static final int FIXED_BROKER_ID_COUNT = 3;

  private final KafkaBackend backend;

  MetadataHandler(KafkaBackend backend) {
    this.backend = backend;
  }

  CompletableFuture<MetadataResponseData> describeCluster(
      MetadataRequestData request, short version, String producerName, boolean hasFixedLeaderId) {
    ClusterMetadata metadata = requireMetadata();
    List<NodeAddress> rankedNodes =
        metadata.nodes().stream()
            .filter(node -> node.state() != NodeState.REMOVED)
            .sorted(
                Comparator.comparing((NodeEntry node) -> node.state() != NodeState.UP)
                    .thenComparingLong(node -> computeRank(producerName, node.id())))
            .map(node -> node.info().address())
            .filter(address -> !address.kafkaAddress().isEmpty())
            .toList();
    List<String> topics = listTopics(request, version, metadata.catalog());
    List<String> unknownTopics =
        topics.stream().filter(topic -> metadata.catalog().findStream(topic) == null).toList();
    return findLeaderId(metadata, rankedNodes, 0)
        .thenCombine(
            unknownTopics.isEmpty()
                ? CompletableFuture.completedFuture(Set.<String>of())
                : backend.findAbsentStreams(unknownTopics),
            (leaderId, absentTopics) -> {
              int brokerId =
                  hasFixedLeaderId ? selectFixedBrokerId(metadata, producerName) : leaderId;
              MetadataResponseData response = describeBrokers(metadata, leaderId, brokerId);
              for (String topic : topics) {
                response
                    .topics()
                    .add(describeTopic(topic, metadata.catalog(), absentTopics, brokerId));
              }
              return response;
            });
  }

  /** Describes this node as a broker. */
  MetadataResponseBroker describeLocalBroker() {
    return requireMetadata().nodes().stream()
        .filter(node -> node.id() == backend.getNodeId())
        .map(node -> describeBroker(node.info().address()).setNodeId(node.id()))
        .findFirst()
        .orElseThrow(
            () -> new ProtocolViolationException("this node is not a member of the cluster yet"));
  }

  private ClusterMetadata requireMetadata() {
    ClusterMetadata metadata = backend.getMetadata();
    // A node withholds its routing table while the metadata has the addresses of a backup.
    if (metadata == null || backend.getCatalogVersion() == 0) {
      throw new ProtocolViolationException("this node has no cluster metadata for clients yet");
    }
    return metadata;
  }

  private static long computeRank(String producerName, int nodeId) {
    return Hashing.komihash5_0().hashStream().putString(producerName).putInt(nodeId).getAsLong();
  }

  /** In a healthy cluster of three nodes, the result is the node id of the producer's leader. */
  private static int selectFixedBrokerId(ClusterMetadata metadata, String producerName) {
    return metadata.nodes().stream()
        .limit(FIXED_BROKER_ID_COUNT)
        .map(NodeEntry::id)
        .min(Comparator.comparingLong(id -> computeRank(producerName, id)))
        .orElseThrow();
  }

  /**
   * Exchanges the ids of the nodes {@code leaderId} and {@code brokerId}. The leader comes first,
   * since librdkafka gives a new id to whichever broker has its address at that moment.
   */
  private static MetadataResponseData describeBrokers(
      ClusterMetadata metadata, int leaderId, int brokerId) {
    MetadataResponseData response =
        new MetadataResponseData().setClusterId(metadata.clusterId()).setControllerId(brokerId);
    metadata.nodes().stream()
        .filter(node -> node.state() == NodeState.UP || node.id() == leaderId)
        .filter(node -> !node.info().address().kafkaAddress().isEmpty())
        .sorted(Comparator.comparing(node -> node.id() != leaderId))
        .forEachOrdered(
            node -> {
              int id =
                  node.id() == leaderId ? brokerId : node.id() == brokerId ? leaderId : node.id();
              response.brokers().add(describeBroker(node.info().address()).setNodeId(id));
            });
    return response;
  }

  private CompletableFuture<Integer> findLeaderId(
      ClusterMetadata metadata, List<NodeAddress> rankedNodes, int rank) {
    if (rank == Math.min(MAX_PROBED_NODES, rankedNodes.size())) {
      return rankedNodes.size() > MAX_PROBED_NODES
          ? findLeaderIdAmongPeers(metadata, rankedNodes)
          : CompletableFuture.completedFuture(selectUnprobedLeaderId(rankedNodes));
    }
    int nodeId = rankedNodes.get(rank).id();
    return probeNode(metadata, nodeId)
        .thenCompose(
            isUsable ->
                isUsable
                    ? CompletableFuture.completedFuture(nodeId)
                    : findLeaderId(metadata, rankedNodes, rank + 1));
  }

  /** Several failed nodes can fail the probes of healthy ones, which use one partition each. */
  private CompletableFuture<Integer> findLeaderIdAmongPeers(
      ClusterMetadata metadata, List<NodeAddress> rankedNodes) {
    Set<Set<Integer>> replicaSets = new HashSet<>();
    List<Integer> partitions = new ArrayList<>();
    for (int partition = 0;
        partition < metadata.getPartitionCount() && partitions.size() < MAX_PROBED_REPLICA_SETS;
        partition++) {
      List<Integer> hostIds = metadata.getPlacement(partition).hosts();
      if (hostIds.contains(backend.getNodeId()) && replicaSets.add(Set.copyOf(hostIds))) {
        partitions.add(partition);
      }
    }
    List<CompletableFuture<List<Integer>>> probes =
        partitions.stream()
            .map(
                partition -> backend.findReachableReplicas(partition).exceptionally(_ -> List.of()))
            .toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                rankedNodes.stream()
                    .map(NodeAddress::id)
                    .filter(
                        id -> probes.stream().anyMatch(probe -> isUsable(id, probe.resultNow())))
                    .findFirst()
                    .orElseGet(() -> selectUnprobedLeaderId(rankedNodes)));
  }

  private static boolean isUsable(int nodeId, List<Integer> reachableIds) {
    return reachableIds.contains(nodeId) && reachableIds.size() > 1;
  }

  /**
   * If every probe fails, this node is probably the one that is cut off, so it names another. It
   * cannot tell which of them run, and a producer keeps asking the node that it is connected to, so
   * the choice is random.
   */
  private int selectUnprobedLeaderId(List<NodeAddress> rankedNodes) {
    List<Integer> otherIds =
        rankedNodes.stream().map(NodeAddress::id).filter(id -> id != backend.getNodeId()).toList();
    return otherIds.isEmpty()
        ? backend.getNodeId()
        : otherIds.get(ThreadLocalRandom.current().nextInt(otherIds.size()));
  }

  /** Returns whether the node and another replica of one of its partitions answer. */
  private CompletableFuture<Boolean> probeNode(ClusterMetadata metadata, int nodeId) {
    for (int partition = 0; partition < metadata.getPartitionCount(); partition++) {
      if (metadata.getPlacement(partition).hosts().contains(nodeId)) {
        return backend
            .findReachableReplicas(partition)
            .thenApply(ids -> isUsable(nodeId, ids))
            .exceptionally(_ -> false);
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  private static List<String> listTopics(
      MetadataRequestData request, short version, Catalog catalog) {
    // Version 0 has no null array, and asks for all topics with an empty one.
    if (request.topics() == null || (version == 0 && request.topics().isEmpty())) {
      return catalog.listStreamNames();
    }
    if (request.topics().stream().anyMatch(topic -> topic.name() == null)) {
      throw new ProtocolViolationException(
          "a Metadata request names a topic by id, but streams have no topic ids");
    }
    return request.topics().stream()
        .map(MetadataRequestData.MetadataRequestTopic::name)
        .distinct()
        .toList();
  }

  private static MetadataResponseBroker describeBroker(NodeAddress node) {
    String address = node.kafkaAddress();
    int separator = address.lastIndexOf(':');
    return new MetadataResponseBroker()
        .setHost(address.substring(0, separator).replace("[", "").replace("]", ""))
        .setPort(Integer.parseInt(address.substring(separator + 1)));
  }

  private static MetadataResponseTopic describeTopic(
      String name, Catalog catalog, Set<String> absentTopics, int leaderId) {
    MetadataResponseTopic topic = new MetadataResponseTopic().setName(name);
    if (catalog.findTable(name) != null) {
      return topic.setErrorCode(Errors.INVALID_TOPIC_EXCEPTION.code());
    }
    if (catalog.findStream(name) == null) {
      // librdkafka fails the messages of an unknown topic, and this node's catalog may be outdated.
      Errors error =
          absentTopics.contains(name)
              ? Errors.UNKNOWN_TOPIC_OR_PARTITION
              : Errors.LEADER_NOT_AVAILABLE;
      return topic.setErrorCode(error.code());
    }
    return topic.setPartitions(
        List.of(
            new MetadataResponsePartition()
                .setLeaderId(leaderId)
                .setReplicaNodes(List.of(leaderId))
                .setIsrNodes(List.of(leaderId))));
  }
}

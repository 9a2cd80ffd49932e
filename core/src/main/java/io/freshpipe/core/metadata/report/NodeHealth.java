package io.freshpipe.core.metadata.report;

import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of its own faults, beyond those of single replicas.
 *
 * @param startingReason why the node has not yet been ready since its start, or cannot apply its
 *     metadata, or null
 * @param rejectedRecordCounts by stream name, in the groups that the node leads
 * @param clockProblem why wrong clocks make the node refuse reads, or null
 * @param hasWrongClock whether the node's wall clock is not known to agree with cluster time
 * @param oversizedGroupIds the groups in which a read has met an oversized row
 * @param storeProblem why the object store lacks data of the partitions that the node leads, or
 *     null
 * @param maxLogAppendTime the highest of the node's replicas
 * @param clusterTimeMillis 0 unless it is trusted
 * @param earlierClients one for each token; null from a node of 0.4.0
 */
public record NodeHealth(
    @Nullable String startingReason,
    List<BlockedProducer> blockedProducers,
    Map<String, Integer> rejectedRecordCounts,
    @Nullable String clockProblem,
    boolean hasWrongClock,
    List<Integer> oversizedGroupIds,
    List<TopicReaderStatus> topicReaders,
    NodeActivity activity,
    List<RekeyReport> rekeys,
    @Nullable String storeProblem,
    @Nullable PurgeReport purge,
    long maxLogAppendTime,
    long clusterTimeMillis,
    @Nullable List<EarlierClient> earlierClients) {
  /** Creates the health of a node that reports nothing on its unused files. */
  public NodeHealth(
      @Nullable String startingReason,
      List<BlockedProducer> blockedProducers,
      Map<String, Integer> rejectedRecordCounts,
      @Nullable String clockProblem,
      boolean hasWrongClock,
      List<Integer> oversizedGroupIds,
      List<TopicReaderStatus> topicReaders,
      NodeActivity activity,
      List<RekeyReport> rekeys,
      @Nullable String storeProblem) {
    this(
        startingReason,
        blockedProducers,
        rejectedRecordCounts,
        clockProblem,
        hasWrongClock,
        oversizedGroupIds,
        topicReaders,
        activity,
        rekeys,
        storeProblem,
        null,
        0,
        0,
        List.of());
  }

  public List<EarlierClient> getEarlierClients() {
    return Objects.requireNonNullElse(earlierClients, List.of());
  }

  public static final NodeHealth HEALTHY =
      new NodeHealth(
          null,
          List.of(),
          Map.of(),
          null,
          false,
          List.of(),
          List.of(),
          NodeActivity.NONE,
          List.of(),
          null);
}

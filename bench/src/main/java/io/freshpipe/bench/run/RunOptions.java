package io.freshpipe.bench.run;

import io.freshpipe.bench.cluster.Fault;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.SeededReplays;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run, beyond its {@link Workload}.
 *
 * @param zone the zone of the Java clients, if any
 * @param decides whether each decision writes an event of the first stream
 * @param decisionTimeout the time from when a decision is due to the end of its call, or null for
 *     the client's default timeout
 * @param topics where Kafka producers send, or null for the nodes' Kafka ports
 * @param runId the name that the generators of one run share
 * @param generator this process among them
 * @param historyEventCount the events of history that all generators load together
 * @param seededHistory the history with which the nodes were formatted, if any
 * @param replayMultiple each replay's cap as a multiple of the live rate: 0 for no replays, and
 *     infinity for no cap
 * @param backfillMultiple the offered rate of a concurrent backfill, in the same form
 * @param producerCount this generator's producers
 * @param decisionClientCount this generator's decision clients
 */
public record RunOptions(
    String url,
    Credentials credentials,
    @Nullable String zone,
    LoadInterface loadInterface,
    boolean decides,
    @Nullable Duration decisionTimeout,
    Consistency decisionFallback,
    @Nullable TopicOptions topics,
    String runId,
    Generator generator,
    Duration warmUp,
    Duration duration,
    long historyEventCount,
    @Nullable SeededHistory seededHistory,
    SeededReplays seededReplays,
    double replayMultiple,
    double backfillMultiple,
    int producerCount,
    int decisionClientCount,
    Burst burst,
    List<Fault> faults,
    @Nullable Path timelineFile) {
  public RunOptions {
    if (decisionTimeout != null && (decisionTimeout.isZero() || decisionTimeout.toMinutes() > 0)) {
      throw new IllegalArgumentException(
          "--decision-timeout must be positive and under 1m, but is "
              + decisionTimeout.toMillis()
              + "ms");
    }
  }

  /**
   * Returns whether a {@code latest} read has every acknowledged event. With topics, only its bound
   * says which it has.
   */
  boolean isLatestComplete() {
    return topics == null;
  }
}

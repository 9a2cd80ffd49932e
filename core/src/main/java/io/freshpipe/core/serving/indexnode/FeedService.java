package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.admission.PermitBucket;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.serving.view.ErasedRowFolder;
import io.freshpipe.core.serving.view.PartitionStages;
import io.freshpipe.core.serving.view.ViewManager;
import io.freshpipe.core.serving.view.ViewPrograms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replica's end of the hop: it feeds the index nodes that subscribe to a node's replicas. */
public final class FeedService {
  /** A silent index node stops replay and backfill on its feeders for this long. */
  private static final long SUBSCRIBER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int CATCH_UP_RECORDS_PER_TICK = 2048;

  private final ServingHost host;
  private final ViewPrograms programs;
  private final BaseExporter exporter;
  private final ErasedRowFolder erasedRows;
  private final InactiveGroupBudget inactiveBudget;
  private final Map<Integer, Source> sources = new HashMap<>();
  private final Map<Integer, Subscriber> subscribers = new TreeMap<>();

  private record Source(PartitionStages stages, Runnable scheduleStages) {}

  public FeedService(ServingHost host, ViewManager views) {
    this.host = host;
    programs = views.getPrograms();
    erasedRows = views.getErasedRows();
    exporter = new BaseExporter(views, host.getRuntime().files());
    inactiveBudget = new InactiveGroupBudget(host.getRuntime().clock());
  }

  /** Returns the inactive groups' permits, in nanoseconds. */
  public PermitBucket getInactivePermits() {
    return inactiveBudget.getPermits();
  }

  /** Adds a replica. {@code scheduleStages} must lead to calls of {@link #sendBatches}. */
  public void addPartition(PartitionStages stages, Runnable scheduleStages) {
    sources.put(stages.partition(), new Source(stages, scheduleStages));
  }

  public void removePartition(int partition) {
    sources.remove(partition);
    subscribers
        .values()
        .forEach(subscriber -> subscriber.removeSubscriptions(each -> each == partition));
  }

  /** Discards an earlier incarnation's state, whose clock readings are invalid in the new one. */
  public void onPeerRestarted(int peerId) {
    removeSubscribers(subscriber -> subscriber.getNodeId() == peerId);
  }

  /** Handles a message. {@code admissionThrottleReason} is why this node throttles replay. */
  public void onMessage(
      FeedMessage.Upstream message, FrameStamp stamp, @Nullable String admissionThrottleReason) {
    Subscriber subscriber =
        subscribers.computeIfAbsent(stamp.senderId(), nodeId -> new Subscriber(nodeId, host));
    subscriber.addClaim(stamp);
    switch (message) {
      case FeedMessage.Subscribe request -> {
        Source source = sources.get(request.partition());
        if (source != null) {
          subscriber.putSubscription(
              request.partition(),
              new Subscription(
                  host,
                  programs,
                  inactiveBudget,
                  subscriber,
                  request,
                  source.stages(),
                  source.scheduleStages()));
          source.scheduleStages().run();
          source.stages().log().getGroup().requestProof();
        }
      }
      case FeedMessage.Progress progress -> onProgress(subscriber, stamp.senderShard(), progress);
      case FeedMessage.ErasedRowRequest request -> {
        Source source = sources.get(request.partition());
        int senderId = stamp.senderId();
        if (source != null) {
          erasedRows.foldRow(
              source.stages().log(),
              request.query(),
              state ->
                  host.sendFeedMessage(
                      senderId,
                      new FeedMessage.ErasedRow(request.partition(), request.requestId(), state)));
        }
      }
      case FeedMessage.ProofRequest request -> {
        Source source = sources.get(request.partition());
        if (source != null) {
          source.stages().log().getGroup().requestProof();
        }
      }
      case FeedMessage.BaseRequest request
          when !host.getShardId().ownsGroup(request.partition()) -> {}
      case FeedMessage.BaseRequest request -> {
        Source source = sources.get(request.partition());
        BaseOffer offer =
            source == null
                ? BaseOffer.NONE
                : exporter.handleRequest(
                    request, source.stages().log(), admissionThrottleReason, host.getNowNanos());
        host.sendFeedMessage(
            stamp.senderId(),
            new FeedMessage.BaseStatus(request.partition(), request.viewId(), offer));
      }
    }
  }

  /**
   * Sends one batch to each of a partition's subscribers, and returns the work done, in records.
   */
  public int sendBatches(int partition, long nowNanos) {
    int recordCount = 0;
    for (Subscriber subscriber : subscribers.values()) {
      Subscription subscription = subscriber.findSubscription(partition);
      recordCount += subscription == null ? 0 : subscription.sendNextBatch(nowNanos);
    }
    return recordCount;
  }

  /** Returns the log index through which no index node needs a partition's entries. */
  public long getConsumedIndex(int partition) {
    long index = exporter.getPinnedIndex(partition);
    for (Subscriber subscriber : subscribers.values()) {
      Subscription subscription = subscriber.findSubscription(partition);
      index = subscription == null ? index : Math.min(index, subscription.getCommittedIndex());
    }
    return index;
  }

  /** Returns the worst delay among the index nodes that this node feeds; 0 if there are none. */
  public long computeWorstDelayNanos(long nowNanos) {
    long worstNanos = 0;
    for (Subscriber subscriber : subscribers.values()) {
      worstNanos = Math.max(worstNanos, subscriber.computeDelayNanos(nowNanos));
    }
    return worstNanos;
  }

  /** Called about every 100 ms. */
  public void runHousekeeping(long nowNanos) {
    removeSubscribers(
        subscriber -> subscriber.getSilenceNanos(nowNanos) > SUBSCRIBER_TIMEOUT_NANOS);
    subscribers
        .values()
        .forEach(
            subscriber -> subscriber.removeShardsSilentSince(nowNanos - SUBSCRIBER_TIMEOUT_NANOS));
    exporter.removeExpiredRequests(nowNanos);
  }

  private void onProgress(
      Subscriber subscriber, ShardId senderShard, FeedMessage.Progress progress) {
    subscriber.setReportedDelay(senderShard, progress.delayNanos());
    Set<Integer> partitions = new HashSet<>();
    // Catch-up is paced by these messages, so an index node that is starved gets none.
    int remainingRecords = CATCH_UP_RECORDS_PER_TICK;
    for (FeedMessage.Acknowledgment acknowledgment : progress.acknowledgments()) {
      Subscription subscription = subscriber.findSubscription(acknowledgment.partition());
      if (subscription != null) {
        partitions.add(acknowledgment.partition());
        subscription.acknowledgeIndex(acknowledgment.committedIndex());
        remainingRecords -= remainingRecords > 0 ? subscription.sendCatchUp() : 0;
        Objects.requireNonNull(sources.get(acknowledgment.partition())).scheduleStages().run();
      }
    }
    subscriber.removeSubscriptions(
        partition -> senderShard.ownsGroup(partition) && !partitions.contains(partition));
    subscriber.getWorkers().startWaitingTasks();
  }

  private void removeSubscribers(Predicate<Subscriber> isSelected) {
    for (Subscriber subscriber : subscribers.values().stream().filter(isSelected).toList()) {
      subscribers.remove(subscriber.getNodeId());
      subscriber.removeSubscriptions(_ -> true);
    }
  }
}

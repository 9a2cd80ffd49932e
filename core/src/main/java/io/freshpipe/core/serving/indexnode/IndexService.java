package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.serving.index.ReadHandler;
import io.freshpipe.core.serving.view.ViewPrograms;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The index node's end of the hop: the copies that the placement gives this node. */
public final class IndexService {

  /** How long a former feeder is told that its subscriptions have ended, in case of a loss. */
  private static final long FORMER_FEEDER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ServingHost host;
  private final Function<IndexCopy, ReadHandler> readHandlerFactory;
  private final ViewPrograms programs;
  private final Map<Integer, IndexCopy> copies = new TreeMap<>();
  private final Map<Integer, Feed> feedsByNodeId = new TreeMap<>();

  // The partitions that have had a copy in this process.
  private final Set<Integer> openedPartitions = new TreeSet<>();
  private @Nullable ClusterMetadata appliedMetadata;
  private long subscriptionCount;

  /** What the next {@link FeedMessage.Progress} tells one feeder. */
  private static final class Feed {
    final List<FeedMessage.Acknowledgment> acknowledgments = new ArrayList<>();
    long worstAgeNanos;
    long usedNanos;
  }

  /** Deletes the bases of an earlier process, which blocks. */
  public IndexService(
      ServingHost host, ViewPrograms programs, Function<IndexCopy, ReadHandler> readHandlerFactory)
      throws IOException {
    this.host = host;
    this.readHandlerFactory = readHandlerFactory;
    this.programs = programs;
    host.getRuntime().files().deletePath(ViewLoad.ROOT_DIRECTORY);
  }

  public Collection<IndexCopy> getCopies() {
    return copies.values();
  }

  /**
   * Returns tasks that delete damaged directories, and the bases of the groups below {@code
   * minGroupId} in partitions whose copies have moved.
   */
  public List<SlicedTask<Boolean>> createUnusedFileDeletions(int minGroupId) {
    List<SlicedTask<Boolean>> tasks = new ArrayList<>();
    FileStore files = host.getRuntime().files();
    for (int partition : openedPartitions) {
      if (!copies.containsKey(partition)) {
        tasks.add(
            ViewLoad.createDirectory(host, partition)
                .createDeletion(file -> file.programId() < minGroupId));
      }
      tasks.add(
          () -> {
            for (String name :
                files.listDamagedDirectories(ViewLoad.ROOT_DIRECTORY + "/" + partition)) {
              files.deletePath(name);
            }
            return true;
          });
    }
    return tasks;
  }

  /** Handles a read or an inspection of one of this node's copies; returns false for all else. */
  public boolean tryHandleRequest(Request request, Consumer<Response> reply) {
    if (request instanceof Request.Read read
        && !read.isBeforeEvent()
        && copies.containsKey(read.partition())) {
      copies.get(read.partition()).getReads().submitRead(read, reply);
      return true;
    }
    if (request instanceof Request.Inspect inspect && copies.containsKey(inspect.partition())) {
      IndexCopy copy = copies.get(inspect.partition());
      reply.accept(
          new Response.ReplicaStatus(
              inspect.requestId(),
              NodeAddress.NO_NODE,
              0,
              copy.getBlockedReason(),
              copy.describeWatermarks(host.getNowNanos())));
      return true;
    }
    return false;
  }

  /**
   * Returns null if every copy serves fresh reads, or else the reason.
   *
   * @param mayBeLoading selects the partitions whose copies count only once they are loaded
   */
  public @Nullable String findUnreadyReason(IntPredicate isIgnored, IntPredicate mayBeLoading) {
    for (IndexCopy copy : copies.values()) {
      String reason = copy.getBlockedReason();
      if (isIgnored.test(copy.partition())
          || (reason != null && mayBeLoading.test(copy.partition()))) {
        continue;
      }
      if (reason == null
          && copy.index().getMark().watermark().computeBoundNanos(host.getNowNanos())
              > FreshnessBudget.MAX_PROOF_AGE_NANOS) {
        reason = "the watermark is older than the budget";
      }
      if (reason != null && copy.partition() < host.getPartitionCount()) {
        return "partition " + copy.partition() + ": " + reason;
      }
    }
    return null;
  }

  /** Creates and deletes copies and view versions to match {@code metadata}. */
  public void applyMetadata(ClusterMetadata metadata) {
    programs.applyCatalog();
    int nodeId = host.getNodeId();
    deleteDiscardedChildren(metadata.getSplit());
    for (int partition = 0; partition < metadata.getSplit().getLogCount(); partition++) {
      Placement placement = metadata.getPlacement(partition);
      int lossCount = metadata.getRecordedStart(partition).lossCount();
      // The copy may have events that the log has lost.
      if (copies.containsKey(partition)
          && appliedMetadata != null
          && appliedMetadata.getRecordedStart(partition).lossCount() != lossCount) {
        copies.remove(partition).delete();
      }
      if (host.getShardId().ownsGroup(partition)
          && placement.indexCopies().getHosts().contains(nodeId)) {
        copies
            .computeIfAbsent(
                partition,
                key ->
                    new IndexCopy(
                        host,
                        programs,
                        key,
                        placement.hosts(),
                        () -> ++subscriptionCount,
                        readHandlerFactory))
            .getFeeder()
            .setReplicaIds(placement.hosts());
      } else if (copies.containsKey(partition)) {
        copies.remove(partition).delete();
      }
    }
    openedPartitions.addAll(copies.keySet());
    appliedMetadata = metadata;
    copies.values().forEach(copy -> copy.setViewIds(programs.getViewIds()));
  }

  private void deleteDiscardedChildren(PartitionSplit split) {
    int keptCount =
        appliedMetadata == null || appliedMetadata.getSplit().id() == split.id()
            ? split.getLogCount()
            : appliedMetadata.getPartitionCount();
    for (int partition : List.copyOf(copies.keySet())) {
      if (partition >= keptCount) {
        Objects.requireNonNull(copies.remove(partition)).delete();
      }
    }
  }

  public void onPeerRestarted(int peerId) {
    copies.values().stream()
        .filter(copy -> copy.getFeeder().getFeederId() == peerId)
        .forEach(IndexCopy::onFeederRestarted);
  }

  public void onMessage(FeedMessage.Downstream message, FrameStamp stamp) {
    IndexCopy copy = copies.get(message.partition());
    if (copy != null) {
      copy.onMessage(stamp.senderId(), message);
    }
  }

  /**
   * Runs the copies' timers, and sends each feeder a claim and this node's delay.
   *
   * @param tickNanos the interval between calls
   * @param latenessNanos how late the event loop has run this tick
   * @return the worst index watermark age on this node
   */
  public long onTick(long nowNanos, long tickNanos, long latenessNanos) {
    if (host.getRowStores().getMemory().hasChainBacklog()) {
      restartLargestCatchUp();
    }
    boolean ignoresStalledLogs = hasMinorityOfStalledLogs(nowNanos);
    for (IndexCopy copy : copies.values()) {
      copy.onTick(nowNanos, tickNanos);
      Feed feed = feedsByNodeId.computeIfAbsent(copy.getFeeder().getFeederId(), _ -> new Feed());
      IndexedWatermark mark = copy.index().getMark();
      feed.acknowledgments.add(new FeedMessage.Acknowledgment(copy.partition(), mark.index()));
      // A split's unlisted child serves nobody, and itself waits for slack.
      if (copy.partition() < host.getPartitionCount()
          && !(ignoresStalledLogs && hasStalledLog(copy, nowNanos))) {
        feed.worstAgeNanos =
            Math.max(feed.worstAgeNanos, mark.watermark().computeBoundNanos(nowNanos));
      }
      feed.usedNanos = nowNanos;
    }
    feedsByNodeId.values().removeIf(feed -> nowNanos - feed.usedNanos > FORMER_FEEDER_NANOS);
    long worstAgeNanos = 0;
    for (Map.Entry<Integer, Feed> entry : feedsByNodeId.entrySet()) {
      Feed feed = entry.getValue();
      // Reporting no slack stops backfill until the merges have caught up.
      long delayNanos =
          host.getRowStores().getMemory().hasChainBacklog()
              ? FreshnessBudget.NANOS
              : Math.min(FreshnessBudget.NANOS, feed.worstAgeNanos) + latenessNanos;
      host.sendFeedMessage(
          entry.getKey(), new FeedMessage.Progress(delayNanos, feed.acknowledgments));
      worstAgeNanos = Math.max(worstAgeNanos, feed.worstAgeNanos);
      feed.acknowledgments.clear();
      feed.worstAgeNanos = 0;
    }
    return worstAgeNanos;
  }

  /**
   * As on a replica, less replay cannot help a stalled log. If most logs look stalled, this node
   * may be the cause.
   */
  private boolean hasMinorityOfStalledLogs(long nowNanos) {
    int balance = 0;
    for (IndexCopy copy : copies.values()) {
      if (copy.partition() < host.getPartitionCount()) {
        balance += hasStalledLog(copy, nowNanos) ? -1 : 1;
      }
    }
    return balance > 0;
  }

  /** A copy tries every replica within the budget, so none of them has a newer watermark. */
  private static boolean hasStalledLog(IndexCopy copy, long nowNanos) {
    return copy.getLogWatermark().computeBoundNanos(nowNanos) > FreshnessBudget.NANOS;
  }

  /** A backlog stops the catch-ups, so it would never end while their own chains cause it. */
  private void restartLargestCatchUp() {
    List<ViewLoad> loads =
        copies.values().stream().flatMap(copy -> copy.getViewLoads().stream()).toList();
    if (host.getRowStores()
        .getMemory()
        .canSustainBacklog(loads.stream().mapToLong(ViewLoad::getReplayChainBytes).sum())) {
      Collections.max(loads, Comparator.comparingLong(ViewLoad::getReplayChainBytes))
          .restartCatchUp();
    }
  }

  /** Describes each version's progress, with the reason for which it is throttled. */
  public List<NodeReport.View> createViewReports(@Nullable String admissionThrottleReason) {
    List<NodeReport.View> reports = new ArrayList<>();
    for (int viewId : programs.getViewIds()) {
      List<ViewLoad> loads =
          copies.values().stream()
              .flatMap(copy -> Stream.ofNullable(copy.findView(viewId)))
              .toList();
      reports.add(
          new NodeReport.View(
              viewId,
              copies.values().stream()
                  .flatMap(
                      copy -> Stream.ofNullable(copy.findView(viewId)).map(copy::createViewReport))
                  .toList(),
              findThrottleReason(loads, admissionThrottleReason),
              programs.findFailure(viewId)));
    }
    return reports;
  }

  private @Nullable String findThrottleReason(
      List<ViewLoad> loads, @Nullable String admissionThrottleReason) {
    if (loads.stream().allMatch(ViewLoad::isAttached)) {
      return null;
    }

    return admissionThrottleReason != null
        ? admissionThrottleReason
        : loads.stream()
            .flatMap(load -> Stream.ofNullable(load.getThrottleReason()))
            .findFirst()
            .orElse(null);
  }
}

package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.consensus.raft.WalMultiplexer;
import io.freshpipe.core.consensus.transport.PeerNetwork;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.log.partition.SplitLinks;
import io.freshpipe.core.log.state.NodeLimits;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.serving.view.RateCaps;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import io.freshpipe.core.storage.rowstore.RowMemory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What all shards of a node share. Any thread may use each part. */
final class NodeServices {
  private final NodeSettings settings;
  private final long historyNonce;
  private final long incarnation;
  private final NetworkFaults faults;
  private final MetadataGuard metadataGuard;
  private final RowMemory rowMemory;
  private final HeapBudget heapBudget;
  private final NodeLimits limits;
  private final RateCaps rateCaps = new RateCaps();
  private final WalMultiplexer wal;
  private final BackgroundScheduler scheduler;
  private final @Nullable IdentifiedStore objectStore;
  private final AtomicInteger partitionCount = new AtomicInteger();
  private final SequenceTable sequences = new SequenceTable();
  private final SplitLinks splitLinks = new SplitLinks();
  private volatile boolean isShuttingDown;
  private volatile IntPredicate isRevokedSinceRestore = _ -> false;

  /** {@code runtime} is that of the control plane's shard. */
  NodeServices(NodeSettings settings, NodeRuntime runtime) {
    this.settings = settings;
    historyNonce = runtime.random().nextLong();
    incarnation = PeerNetwork.drawIncarnation(runtime.random());
    faults = new NetworkFaults(runtime.clock());
    metadataGuard = new MetadataGuard(runtime.clock());
    heapBudget = new HeapBudget(settings.heapBytes());
    rowMemory = new RowMemory(settings.rowMemoryLimitBytes(), heapBudget);
    limits = new NodeLimits(heapBudget, settings.tuning(), settings.workerCount());
    wal = new WalMultiplexer(runtime.wal());
    ObjectStorage storage = runtime.objectStorage();
    objectStore = storage == null ? null : new IdentifiedStore(storage.store(), runtime.clock());
    scheduler =
        new BackgroundScheduler(
            runtime.clock(), runtime.eventLoop(), runtime.workerWakeup(), heapBudget);
  }

  int getNodeId() {
    return settings.self().id();
  }

  NodeSettings getSettings() {
    return settings;
  }

  LocalHistory createLocalHistory() {
    return new LocalHistory(historyNonce);
  }

  ShardWeight createWeight() {
    return new ShardWeight(partitionCount);
  }

  long getIncarnation() {
    return incarnation;
  }

  NetworkFaults getFaults() {
    return faults;
  }

  MetadataGuard getMetadataGuard() {
    return metadataGuard;
  }

  RateCaps getRateCaps() {
    return rateCaps;
  }

  RowMemory getRowMemory() {
    return rowMemory;
  }

  HeapBudget getHeapBudget() {
    return heapBudget;
  }

  NodeLimits getLimits() {
    return limits;
  }

  SequenceTable getSequences() {
    return sequences;
  }

  SplitLinks getSplitLinks() {
    return splitLinks;
  }

  @Nullable IdentifiedStore findObjectStore() {
    return objectStore;
  }

  WalMultiplexer getWal() {
    return wal;
  }

  /** Returns the scheduler of the control plane's shard. */
  BackgroundScheduler getScheduler() {
    return scheduler;
  }

  boolean isRevokedSinceRestore(int peerId) {
    return isRevokedSinceRestore.test(peerId);
  }

  void setRevokedSinceRestore(IntPredicate isRevoked) {
    isRevokedSinceRestore = isRevoked;
  }

  boolean isShuttingDown() {
    return isShuttingDown;
  }

  void beginShutdown() {
    isShuttingDown = true;
  }
}

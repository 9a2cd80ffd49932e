package io.freshpipe.core.node;

import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.rowstore.RowMemory;
import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.NodeRuntime;

/** What all shards of a node share. Any thread may use each part. */
final class NodeServices {
  private final NodeSettings settings;
  private final NetworkFaults faults;
  private final RowMemory rowMemory;
  private final HeapBudget heapBudget;
  private final BackgroundScheduler scheduler;
  private volatile boolean isShuttingDown;

  NodeServices(NodeSettings settings, NodeRuntime runtime) {
    this.settings = settings;
    faults = new NetworkFaults(runtime.clock());
    heapBudget = new HeapBudget(settings.heapBytes());
    rowMemory = new RowMemory(settings.rowMemoryLimitBytes(), heapBudget);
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

  NetworkFaults getFaults() {
    return faults;
  }

  RowMemory getRowMemory() {
    return rowMemory;
  }

  HeapBudget getHeapBudget() {
    return heapBudget;
  }

  BackgroundScheduler getScheduler() {
    return scheduler;
  }

  boolean isShuttingDown() {
    return isShuttingDown;
  }

  void beginShutdown() {
    isShuttingDown = true;
  }
}

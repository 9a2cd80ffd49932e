package io.freshpipe.core.base.runtime;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything through which a node reaches the outside. Production and the simulator each supply
 * one.
 *
 * @param random used only on the event loop; seeded differently at every start
 * @param eventLoop runs a callback from any thread on the node's single event loop
 * @param workerWakeup tells the idle workers of a class that the background scheduler has a
 *     runnable task
 */
public record NodeRuntime(
    NodeClock clock,
    RandomGenerator random,
    Executor eventLoop,
    PeerTransport transport,
    WalDevice wal,
    FileStore files,
    RemoteFiles remoteFiles,
    Consumer<WorkClass> workerWakeup,
    @Nullable ObjectStorage objectStorage) {
  /** Creates a runtime with no object store. */
  public NodeRuntime(
      NodeClock clock,
      RandomGenerator random,
      Executor eventLoop,
      PeerTransport transport,
      WalDevice wal,
      FileStore files,
      RemoteFiles remoteFiles,
      Consumer<WorkClass> workerWakeup) {
    this(clock, random, eventLoop, transport, wal, files, remoteFiles, workerWakeup, null);
  }

  /** Returns this runtime with another view of its object store, if it has one. */
  public NodeRuntime withStore(@Nullable ObjectStore store) {
    return objectStorage == null || store == null
        ? this
        : new NodeRuntime(
            clock,
            random,
            eventLoop,
            transport,
            wal,
            files,
            remoteFiles,
            workerWakeup,
            objectStorage.withStore(store));
  }
}

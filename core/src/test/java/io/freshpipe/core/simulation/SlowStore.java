package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.core.operations.backup.BackupWriter;
import io.freshpipe.core.operations.backup.RequestRunner;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** The store as a blocking command sees it: {@code pause} runs before each listing and write. */
record SlowStore(ObjectStore store, Runnable pause) implements ObjectStore, RequestRunner {
  BackupRepository openRepository() {
    return new BackupRepository(this, this, () -> Long.MAX_VALUE);
  }

  /**
   * Backs up all that {@code cluster} has committed, and returns the id, or null if the attempts
   * fail.
   */
  String tryBackup(SimulatedCluster cluster, List<TopicState> topics, int attemptCount) {
    return tryBackup(cluster, topics, new RejectedStore(), attemptCount);
  }

  String tryBackup(
      SimulatedCluster cluster,
      List<TopicState> topics,
      RejectedStore invalidRecords,
      int attemptCount) {
    BackupWriter.Start start =
        new BackupWriter.Start(
            new HistoryId(1, cluster.getRandom().nextLong()),
            cluster.getTimeline().getWallMillis(),
            cluster.getNewestMetadata(),
            topics,
            listCommittedOffsets(cluster),
            invalidRecords);
    BackupWriter writer = new BackupWriter(this, this, start);
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      try {
        writer.writeBackup();
        return ObjectKey.formatId(start.id());
      } catch (IOException _) {
        cluster.getTimeline().runFor(500 * MILLISECOND);
      }
    }
    return null;
  }

  static List<Long> listCommittedOffsets(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getNewestMetadata().getPartitionCount())
        .mapToObj(partition -> (long) cluster.getObserver().getRecords(partition).size())
        .toList();
  }

  @Override
  public <T, R> List<R> runRequests(Collection<T> inputs, StoreRequest<T, R> request)
      throws IOException {
    List<R> results = new ArrayList<>();
    for (T input : inputs) {
      results.add(request.apply(input));
    }
    return results;
  }

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
    pause.run();
    return store.listObjects(directory);
  }

  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    return store.readRange(key, position, maxLength);
  }

  @Override
  public FileStore.Writer createObject(String key) throws IOException {
    pause.run();
    return store.createObject(key);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    store.deleteObject(key);
  }
}

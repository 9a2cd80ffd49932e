package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The object store as nodes see it. A request may fail before or after its effect, a failed write
 * or deletion may take effect seconds later, and an upload may be corrupted.
 */
final class SimulatedStore implements ObjectStore {
  private static final long MAX_DELAY_NANOS = 5 * SECOND;

  final MemoryObjectStore objects;
  private final SimulatedCluster cluster;
  private final Set<String> deletedKeys = new HashSet<>();
  private final Set<String> readKeys = new HashSet<>();
  private double errorProbability;
  private double corruptionProbability;

  SimulatedStore(SimulatedCluster cluster, MemoryObjectStore objects) {
    this.cluster = cluster;
    this.objects = objects;
  }

  /** With 1, the store is absent, and no request has an effect. */
  void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  void setCorruptionProbability(double probability) {
    corruptionProbability = probability;
  }

  /** Checks that no node has deleted an object of a committed manifest. */
  void checkCommittedObjects() {
    for (int partition = 0;
        partition < cluster.getNewestMetadata().getPartitionCount();
        partition++) {
      for (StoredObject object : cluster.getObserver().getManifest(partition).objects()) {
        if (deletedKeys.contains(object.formatKey(partition))) {
          throw new InvariantViolation(
              "committed objects exist", object.formatKey(partition) + " is deleted");
        }
      }
    }
  }

  /** Returns whether the segments in the store are exactly those of the committed manifests. */
  boolean hasOnlyCommittedSegments() {
    Set<String> expectedKeys = new HashSet<>();
    for (int partition = 0;
        partition < cluster.getNewestMetadata().getPartitionCount();
        partition++) {
      for (StoredObject object : cluster.getObserver().getManifest(partition).objects()) {
        expectedKeys.add(object.formatKey(partition));
      }
    }
    return expectedKeys.equals(Set.copyOf(listSegmentKeys()));
  }

  /** Restricts {@link #checkCommittedObjects} to later deletions. */
  void forgetDeletions() {
    deletedKeys.clear();
  }

  boolean hasBeenRead(String key) {
    return readKeys.contains(key);
  }

  List<String> listSegmentKeys() {
    return objects.listObjects("segments").stream().map(FileStore.FileInfo::name).toList();
  }

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
    injectError();
    return objects.listObjects(directory);
  }

  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    // Checks of the identity surround other requests, and would multiply their error probability.
    if (errorProbability == 1 || !key.startsWith("identity/")) {
      injectError();
    }
    readKeys.add(key);
    return objects.readRange(key, position, maxLength);
  }

  @Override
  public FileStore.Writer createObject(String key) {
    ByteWriter contents = new ByteWriter();
    return new FileStore.Writer() {
      @Override
      public void write(byte[] source, int start, int length) {
        contents.writeRaw(source, start, length);
      }

      @Override
      public void publish() throws IOException {
        byte[] bytes = contents.toByteArray();
        if (key.startsWith("segments/") && drawFault(corruptionProbability)) {
          bytes[cluster.getRandom().nextInt(bytes.length)] ^= 1;
        }
        applyChange(
            () -> {
              try {
                objects.writeObject(key, bytes);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void deleteObject(String key) throws IOException {
    applyChange(
        () -> {
          deletedKeys.add(key);
          objects.deleteObject(key);
          checkCommittedObjects();
        });
  }

  @Override
  public List<Version> listNoncurrentVersions(String directory) throws IOException {
    return objects.listNoncurrentVersions(directory);
  }

  @Override
  public void deleteVersion(Version version) throws IOException {
    objects.deleteVersion(version);
  }

  private void applyChange(Runnable change) throws IOException {
    try {
      injectError();
    } catch (IOException e) {
      if (errorProbability < 1 && cluster.getRandom().nextBoolean()) {
        cluster.getTimeline().schedule(cluster.getRandom().nextLong(MAX_DELAY_NANOS), change);
      }
      throw e;
    }
    change.run();
  }

  private void injectError() throws IOException {
    if (drawFault(errorProbability)) {
      throw new IOException("injected error of the object store");
    }
  }

  private boolean drawFault(double probability) {
    return probability > 0 && cluster.getRandom().nextDouble() < probability;
  }
}

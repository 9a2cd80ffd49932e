package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The objects that hold a partition's offsets from 1 on, without a gap.
 *
 * @param objects in offset order. Replicas seal at different offsets, so neighbors may overlap, but
 *     each has an offset that no other has.
 */
public record ObjectManifest(List<StoredObject> objects) {
  public static final ObjectManifest EMPTY = new ObjectManifest(List.of());

  public static ObjectManifest readFrom(ByteReader reader) {
    return new ObjectManifest(reader.readList(() -> StoredObject.readFrom(reader)));
  }

  public static ObjectManifest readObject(ObjectStore store, ObjectKey key) throws IOException {
    return readFrom(Envelope.readContents(store, key.format()));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(objects, object -> object.writeTo(writer));
  }

  /** {@code metadataVersion} is the version that the segments need, such as that of a split. */
  public void writeObject(ObjectStore store, ObjectKey key, long metadataVersion)
      throws IOException {
    store.writeObject(
        key.format(),
        Envelope.encodeContents(
            writer -> {
              writeTo(writer);
              writer.writeVarLong(metadataVersion);
            }));
  }

  /** Returns the version that {@link #writeObject} was given, or 0 if the object has none. */
  public static long readMetadataVersion(ObjectStore store, ObjectKey key) throws IOException {
    ByteReader reader = Envelope.readContents(store, key.format());
    readFrom(reader);
    return reader.hasRemaining() ? reader.readVarLong() : 0;
  }

  public long getLastOffset() {
    return objects.isEmpty() ? 0 : objects.getLast().lastOffset();
  }

  public long getMaxLogAppendTime() {
    return objects.isEmpty() ? 0 : objects.getLast().maxLogAppendTime();
  }

  public boolean containsObject(StoredObject object) {
    int index = findIndex(object.lastOffset());
    return index < objects.size() && objects.get(index).equals(object);
  }

  /**
   * Returns the objects that a listing of the partition's segments lacks, or has with another size.
   */
  public List<StoredObject> findLostObjects(int partition, Map<ObjectKey, Long> listedSizes) {
    Map<String, Long> sizes = new HashMap<>();
    listedSizes.forEach((key, sizeBytes) -> sizes.put(key.format(), sizeBytes));
    return objects.stream()
        .filter(object -> sizes.getOrDefault(object.formatKey(partition), 0L) != object.sizeBytes())
        .toList();
  }

  /** Returns the objects that a new one with these offsets would make redundant. */
  public List<StoredObject> findReplaced(long firstOffset, long lastOffset) {
    List<StoredObject> replaced = new ArrayList<>();
    int index = findIndex(firstOffset);
    long keptOffset = index == 0 ? 0 : objects.get(index - 1).lastOffset();
    for (; index < objects.size() && objects.get(index).firstOffset() <= lastOffset; index++) {
      StoredObject object = objects.get(index);
      long lastOwnOffset =
          index + 1 < objects.size()
              ? objects.get(index + 1).firstOffset() - 1
              : object.lastOffset();
      if (firstOffset <= keptOffset + 1 && lastOwnOffset <= lastOffset) {
        replaced.add(object);
      } else {
        keptOffset = object.lastOffset();
      }
    }
    return replaced;
  }

  /** Adds an object that has the offset after {@link #getLastOffset}, or replaces another. */
  public ObjectManifest withObject(StoredObject added) {
    List<StoredObject> result = new ArrayList<>(objects);
    List<StoredObject> replaced = findReplaced(added.firstOffset(), added.lastOffset());
    int index = replaced.isEmpty() ? objects.size() : findIndex(replaced.getFirst().lastOffset());
    result.subList(index, index + replaced.size()).clear();
    result.add(index, added);
    return new ObjectManifest(Collections.unmodifiableList(result));
  }

  /** Returns the index of the first object that ends at or after {@code offset}. */
  private int findIndex(long offset) {
    int low = 0;
    int high = objects.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (objects.get(middle).lastOffset() < offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

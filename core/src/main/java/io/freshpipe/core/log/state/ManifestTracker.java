package io.freshpipe.core.log.state;

import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replica's {@link ObjectManifest}, as of each log entry that changes it. */
public final class ManifestTracker {
  private final RaftGroup group;
  private final NavigableMap<Long, ObjectManifest> manifestsByIndex = new TreeMap<>();

  public ManifestTracker(RaftGroup group) {
    this.group = group;
    loadManifests();
  }

  /** Returns the manifest as of an entry at or after the log's snapshot. */
  public ObjectManifest getManifest(long index) {
    return manifestsByIndex.floorEntry(index).getValue();
  }

  /** Returns the last manifest if it is from {@code index} or before, and otherwise null. */
  public @Nullable ObjectManifest findLastManifest(long index) {
    return manifestsByIndex.lastKey() <= index ? manifestsByIndex.lastEntry().getValue() : null;
  }

  public void proposeObject(StoredObject object) {
    ByteWriter payload = new ByteWriter();
    object.writeTo(payload);
    group.propose(LogEntry.Kind.OBJECT, payload.toByteArray());
  }

  /** Reads the manifests from the log's snapshot and entries. */
  public void loadManifests() {
    manifestsByIndex.clear();
    manifestsByIndex.put(0L, SnapshotStateCodec.decodeManifest(group.getSnapshot()));
    group.getEntriesThrough(group.getLastIndex()).forEach(this::addEntry);
  }

  public void addEntry(LogEntry entry) {
    if (entry.kind() == LogEntry.Kind.OBJECT) {
      StoredObject object = StoredObject.readFrom(new ByteReader(entry.payload()));
      manifestsByIndex.put(entry.index(), getManifest(entry.index()).withObject(object));
      manifestsByIndex.headMap(manifestsByIndex.floorKey(group.getSnapshot().index())).clear();
    }
  }

  public void discardEntry(LogEntry entry) {
    manifestsByIndex.remove(entry.index());
  }
}

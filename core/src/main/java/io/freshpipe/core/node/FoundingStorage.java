package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.WalDevice;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.consensus.raft.SharedWal;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.log.state.SnapshotStateCodec;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.Placement;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The storage with which a node founds a cluster. */
public final class FoundingStorage {
  private FoundingStorage() {}

  /** Supplies the state of each group's first snapshot. */
  public interface StateSource {
    /** Also writes any files that the state needs. */
    byte[] createState(FileStore files, ClusterMetadata metadata, int groupId) throws IOException;
  }

  /** Returns the states of a new cluster whose logs start after {@code logStart}. */
  public static StateSource startLogsAfter(Watermark logStart) {
    return (_, metadata, groupId) ->
        groupId == ClusterMetadata.METADATA_GROUP
            ? MetadataCodec.encodeMetadata(metadata)
            : SnapshotStateCodec.encodeMark(new IndexedWatermark(0, logStart));
  }

  /**
   * Writes a founding node's share of a new cluster to empty storage.
   *
   * @param onDurable runs as a callback of {@code device}, once the storage is complete
   */
  public static void formatStorage(
      int nodeId,
      ClusterMetadata metadata,
      StateSource states,
      WalDevice device,
      FileStore files,
      NodeClock clock,
      Runnable onDurable)
      throws IOException {
    SharedWal wal = new SharedWal(device, clock);
    if (!wal.recoverGroups().isEmpty()) {
      throw new IOException("the storage of node " + nodeId + " already holds replicas");
    }
    Map<Integer, LogSnapshot> snapshots = new TreeMap<>();
    for (int groupId = ClusterMetadata.METADATA_GROUP;
        groupId < metadata.getPartitionCount();
        groupId++) {
      Placement placement = metadata.getPlacement(groupId);
      if (placement.target().contains(nodeId)) {
        byte[] state = states.createState(files, metadata, groupId);
        snapshots.put(
            groupId, LogSnapshot.createFounding(placement.target(), placement.epoch(), state));
      }
    }
    // A failure until here leaves no metadata and no log, so the node could found nothing.
    ControlPlane.writeInitialCache(files, metadata);
    snapshots.forEach(wal::createGroup);
    wal.runWhenDurable(onDurable);
    wal.flush();
  }
}

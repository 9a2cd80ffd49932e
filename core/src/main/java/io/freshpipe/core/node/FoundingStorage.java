package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.core.control.MetadataCodec;
import io.freshpipe.core.control.Placement;
import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.partition.SnapshotStateCodec;
import io.freshpipe.core.raft.LogSnapshot;
import io.freshpipe.core.raft.SharedWal;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.NodeClock;
import io.freshpipe.core.runtime.WalDevice;
import java.io.IOException;

/** The storage with which a node founds a cluster. */
public final class FoundingStorage {
  private FoundingStorage() {}

  /**
   * Writes a founding node's share of a new cluster to empty storage.
   *
   * @param logStart the offset and source time after which each partition's log starts
   * @param onDurable runs as a callback of {@code device}, once the storage is complete
   */
  public static void formatStorage(
      int nodeId,
      ClusterMetadata metadata,
      Watermark logStart,
      WalDevice device,
      FileStore files,
      NodeClock clock,
      Runnable onDurable)
      throws IOException {
    SharedWal wal = new SharedWal(device, clock);
    if (!wal.recoverGroups().isEmpty()) {
      throw new IOException("the storage of node " + nodeId + " already holds replicas");
    }
    ControlPlane.writeInitialCache(files, metadata);
    for (int groupId = ClusterMetadata.METADATA_GROUP;
        groupId < metadata.getPartitionCount();
        groupId++) {
      Placement placement = metadata.getPlacement(groupId);
      if (placement.target().contains(nodeId)) {
        byte[] state =
            groupId == ClusterMetadata.METADATA_GROUP
                ? MetadataCodec.encodeMetadata(metadata)
                : SnapshotStateCodec.encodeMark(new IndexedWatermark(0, logStart));
        wal.createGroup(
            groupId, LogSnapshot.createFounding(placement.target(), placement.epoch(), state));
      }
    }
    wal.runWhenDurable(onDurable);
    wal.flush();
  }
}

package io.freshpipe.core.log.partition;

import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.log.archive.TailUploader;
import io.freshpipe.core.log.write.WriteHost;
import org.jspecify.annotations.Nullable;

/** What a shard provides to the logs of its partitions. */
public interface PartitionHost extends WriteHost {
  SplitLinks getSplitLinks();

  /** Returns null if the node has no object store. */
  @Nullable TailUploader findTailUploader();

  /** Returns whether the metadata names an object store, which this node may lack. */
  boolean hasAdoptedStore();

  /** Returns why this node should lead no group, or null. */
  @Nullable TransferReason findTransferReason();
}

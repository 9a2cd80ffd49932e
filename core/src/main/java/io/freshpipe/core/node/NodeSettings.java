package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import java.util.List;

/**
 * A node's configuration, as the core needs it.
 *
 * @param seedIds the nodes to ask for metadata when the disk has none
 * @param rowMemoryLimitBytes the size of the cache of feature rows
 * @param heapBytes the size of the Java heap, of which log entries and recent ids get a share
 * @param workerCount the number of general background workers
 * @param replacementDelayMillis how long a node must be down before its replicas are replaced
 */
public record NodeSettings(
    NodeInfo self,
    String clusterId,
    List<Integer> seedIds,
    long rowMemoryLimitBytes,
    long heapBytes,
    int workerCount,
    AdmissionPolicy admissionPolicy,
    long replacementDelayMillis,
    LogTuning tuning) {
  private static final long HEAP_BYTES_PER_FOLD = 256 << 20;

  /**
   * Returns how many partitions of one replay are folded at once. If the heap allows, that is one
   * more than the workers, so that none idles during a hand-over.
   */
  int computeMaxFoldCount() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_FOLD, 2, workerCount + 1);
  }
}

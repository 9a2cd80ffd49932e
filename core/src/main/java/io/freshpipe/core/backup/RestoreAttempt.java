package io.freshpipe.core.backup;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.MetadataCodec;
import io.freshpipe.core.objects.ClusterKey;
import io.freshpipe.core.objects.RestoreRecord;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * One restore of a {@link RestorePoint} onto a set of nodes. Their commands run separately, and
 * agree on the first history id through the store. Another restore of the same point gets another
 * id, so that a node which misses it is refused.
 *
 * @param metadata that with which the nodes found the cluster
 */
public record RestoreAttempt(RestorePoint point, ClusterMetadata metadata) {
  /** The bits of a first history id's nonce that differ between the restores of one state. */
  private static final long ATTEMPT_MASK = 0xFFFF_FFFFL;

  /**
   * Returns the newest attempt on the nodes of {@code founding}, or a new one if that has started
   * and {@code nodeId} was part of it. It changes nothing in the store.
   */
  public static RestoreAttempt selectAttempt(
      RestorePoint point, ClusterMetadata founding, int nodeId) throws IOException {
    List<ClusterKey> keys = ClusterKey.listKeys(point.store(), ClusterKey.Kind.RESTORES);
    Set<HistoryId> usedIds = keys.stream().map(ClusterKey::owner).collect(Collectors.toSet());
    HistoryId stateId = point.computeStateId();
    byte[] encodedFounding = MetadataCodec.encodeMetadata(founding);
    int number = 0;
    while (usedIds.contains(computeId(stateId, encodedFounding, number + 1))) {
      number++;
    }
    HistoryId id = computeId(stateId, encodedFounding, number);
    if (keys.contains(RestoreRecord.createStartedKey(id))
        && keys.contains(new ClusterKey(ClusterKey.Kind.RESTORES, id, nodeId))) {
      id = computeId(stateId, encodedFounding, number + 1);
    }
    return new RestoreAttempt(point, point.createMetadata(founding, id.nonce()));
  }

  /** Returns whether {@code firstId} is that of a restore of the state with {@code stateId}. */
  static boolean restoresState(HistoryId firstId, HistoryId stateId) {
    return firstId.metadataVersion() == stateId.metadataVersion()
        && (firstId.nonce() & ~ATTEMPT_MASK) == (stateId.nonce() & ~ATTEMPT_MASK);
  }

  private static HistoryId computeId(HistoryId stateId, byte[] encodedFounding, int number) {
    CRC32C checksum = new CRC32C();
    checksum.update(encodedFounding);
    return new HistoryId(
        stateId.metadataVersion(),
        (stateId.nonce() & ~ATTEMPT_MASK) | ((checksum.getValue() + number) & ATTEMPT_MASK));
  }

  /** Records that node {@code nodeId} has been formatted with {@link #metadata}. */
  public void recordNode(int nodeId) throws IOException {
    ClusterHistory source = point.metadata().history();
    List<HistoryId> ancestorIds = new ArrayList<>(source.ids());
    RestoreRecord sourceRestore = RestoreRecord.findRecord(point.store(), source);
    if (sourceRestore != null) {
      ancestorIds.addAll(sourceRestore.ancestorIds());
    }
    new RestoreRecord(source.ids(), ancestorIds, readSourceEndMillis())
        .writeObject(point.store(), metadata.history().getCurrentId(), nodeId);
  }

  /** Earlier restores keep the time once the source's continuous upload is deleted. */
  private long readSourceEndMillis() throws IOException {
    List<HistoryId> sourceIds = point.metadata().history().ids();
    long endMillis =
        Math.max(point.completeTime(), UploadHistory.readLastTime(point.store(), sourceIds));
    for (RestoreRecord earlier : RestoreRecord.readRecords(point.store(), _ -> true)) {
      if (RestoreRecord.sharesId(sourceIds, earlier.sourceIds())) {
        endMillis = Math.max(endMillis, earlier.sourceEndMillis());
      }
    }
    return endMillis;
  }
}

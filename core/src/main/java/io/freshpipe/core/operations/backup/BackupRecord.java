package io.freshpipe.core.operations.backup;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.TopicState;
import java.util.List;

/**
 * The last object of a backup, which makes it complete.
 *
 * @param lastOffsets by partition, the offset that its manifest and tails reach
 * @param hasInvalidRecords whether the backup has {@link StoredInvalidRecords}
 */
record BackupRecord(
    ClusterMetadata metadata,
    List<TopicState> topics,
    List<Long> lastOffsets,
    boolean hasInvalidRecords) {
  static final RecordObjects<BackupRecord> OBJECTS =
      new RecordObjects<>("backup", BackupRecord.class);
}

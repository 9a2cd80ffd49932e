package io.freshpipe.core.metadata.report;

import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node has copied for the rekey with {@code startVersion}, as of the phase with {@code
 * phaseVersion}.
 *
 * @param passMillis for each partition, how long the last pass over its newest events took. The
 *     phase {@code FINISHING} has one pass, so a partition has a value only once it lacks no copy
 * @param failure why its last copy failed, or null
 * @param throttleReason why the node has lately refused copies or delayed a scan, or null
 */
public record RekeyReport(
    int streamId,
    int entityId,
    long startVersion,
    long phaseVersion,
    Map<Integer, RekeyProgress.Partition> partitions,
    Map<Integer, Long> passMillis,
    @Nullable String failure,
    @Nullable String throttleReason) {
  public boolean describesKey(StreamSchema stream, StreamSchema.KeyBinding key) {
    RekeyProgress progress = key.progress();
    return streamId == stream.id()
        && entityId == key.entityId()
        && progress != null
        && startVersion == progress.startVersion();
  }
}

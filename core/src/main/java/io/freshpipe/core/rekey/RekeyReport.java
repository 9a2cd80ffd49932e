package io.freshpipe.core.rekey;

import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node has copied for the rekey with {@code startVersion}, as of the phase with {@code
 * phaseVersion}.
 *
 * @param lagMillis for each partition whose copies have passed its history, the age of the oldest
 *     event that they may lack. In the phase {@code FINISHING}, only for those that lack none
 * @param failure why its last copy failed, or null
 */
public record RekeyReport(
    int streamId,
    int entityId,
    long startVersion,
    long phaseVersion,
    Map<Integer, RekeyProgress.Partition> partitions,
    Map<Integer, Long> lagMillis,
    @Nullable String failure) {
  public boolean describesKey(StreamSchema stream, StreamSchema.KeyBinding key) {
    RekeyProgress progress = key.progress();
    return streamId == stream.id()
        && entityId == key.entityId()
        && progress != null
        && startVersion == progress.startVersion();
  }
}

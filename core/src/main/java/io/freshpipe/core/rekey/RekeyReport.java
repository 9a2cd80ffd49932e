package io.freshpipe.core.rekey;

import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node has copied for the rekey with {@code startVersion}.
 *
 * @param failure why its last copy failed, or null
 */
public record RekeyReport(
    int streamId,
    int entityId,
    long startVersion,
    Map<Integer, RekeyProgress.Partition> partitions,
    @Nullable String failure) {
  public boolean describesKey(StreamSchema stream, StreamSchema.KeyBinding key) {
    RekeyProgress progress = key.progress();
    return streamId == stream.id()
        && entityId == key.entityId()
        && progress != null
        && startVersion == progress.startVersion();
  }
}

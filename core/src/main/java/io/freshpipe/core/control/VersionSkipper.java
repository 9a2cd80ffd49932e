package io.freshpipe.core.control;

import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.VersionGap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a metadata leader add a {@link VersionGap}, unless one was added since its process started.
 *
 * @param isFounding whether the process started on newly formatted storage, which is no backup
 */
record VersionSkipper(long startNanos, boolean isFounding) {
  /** Returns whether the gaps of {@code metadata} cover all versions that a restore discarded. */
  boolean areGapsComplete(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    return metadata.featureLevel() >= FeatureLevels.SECOND
        && timeMillis != 0
        && createDelta(metadata, timeMillis, nowNanos) == null;
  }

  /** Returns the delta that skips to {@code timeMillis}, which is 0 if unknown; or null. */
  @Nullable MetadataDelta createDelta(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    long nextSequence = MetadataVersions.getSequence(metadata.version()) + 1;
    long startMillis = timeMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    if (isFounding
        || metadata.featureLevel() < FeatureLevels.SECOND
        || nextSequence >= VersionGap.toSequence(startMillis)) {
      return null;
    }
    return new MetadataDelta(
        metadata.version() + 1,
        List.of(),
        Map.of(),
        null,
        Map.of(),
        null,
        0,
        VersionGap.toSequence(timeMillis) - nextSequence,
        0);
  }
}

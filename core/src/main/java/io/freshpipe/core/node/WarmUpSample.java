package io.freshpipe.core.node;

import io.freshpipe.core.storage.rowstore.KeySampler.ViewKey;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import java.util.List;

/**
 * What the warm-up of a started node needs to know.
 *
 * @param baseBytes the size of all bases
 * @param hasColdRows whether active rows have yet to be loaded
 * @param keys some keys whose rows are in memory
 */
public record WarmUpSample(
    long baseBytes, boolean hasColdRows, boolean hasLiveWrites, List<ViewKey> keys) {
  private static final long MAX_LIVE_AGE_MILLIS = 2000;

  static WarmUpSample sampleShard(Shard shard, boolean includesKeys) {
    ShardContext context = shard.getContext();
    long minLiveTime = context.getClusterClock().getTimeMillis() - MAX_LIVE_AGE_MILLIS;
    RowStoreManager rows = context.getRowStores();
    return new WarmUpSample(
        rows.collectStatistics().baseBytes(),
        shard.getReplicaSet().getReplicas().stream().anyMatch(Replica::hasColdRows),
        shard.getReplicaSet().getReplicas().stream()
            .anyMatch(replica -> replica.getLog().getMark().getLogAppendTime() > minLiveTime),
        includesKeys ? rows.sampleKeys() : List.of());
  }

  static WarmUpSample mergeSamples(List<WarmUpSample> samples) {
    return new WarmUpSample(
        samples.stream().mapToLong(WarmUpSample::baseBytes).sum(),
        samples.stream().anyMatch(WarmUpSample::hasColdRows),
        samples.stream().anyMatch(WarmUpSample::hasLiveWrites),
        samples.stream().flatMap(sample -> sample.keys().stream()).toList());
  }
}

package io.freshpipe.core.compute.pipeline;

import java.util.Set;

/**
 * The parameters of {@link PipelineCompiler#apply}.
 *
 * @param maxReplayRate the cap on the replay of each version that the file names, in events a
 *     second; 0 leaves a new replay uncapped and a running one unchanged
 * @param rebuild whether new versions replay all of their features, instead of reusing stored ones
 * @param timeMillis the cluster time, which new fields of existing streams record
 * @param oversizedGroupIds the groups that are known to have an oversized row
 * @param force whether a change may delete events
 */
public record ApplyOptions(
    long maxReplayRate,
    boolean rebuild,
    long timeMillis,
    Set<Integer> oversizedGroupIds,
    boolean force) {
  public ApplyOptions(long maxReplayRate, boolean rebuild, long timeMillis) {
    this(maxReplayRate, rebuild, timeMillis, Set.of(), false);
  }
}

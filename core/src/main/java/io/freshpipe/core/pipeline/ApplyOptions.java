package io.freshpipe.core.pipeline;

/**
 * The parameters of {@link PipelineCompiler#apply}.
 *
 * @param maxReplayRate the cap on the replay of each version that the file names, in events a
 *     second; 0 leaves a new replay uncapped and a running one unchanged
 * @param rebuild whether new versions replay all of their features, instead of reusing stored ones
 * @param timeMillis the cluster time, which new fields of existing streams record
 */
public record ApplyOptions(long maxReplayRate, boolean rebuild, long timeMillis) {}

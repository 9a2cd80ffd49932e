package io.freshpipe.core.rowstore;

/**
 * When chains are merged into their base.
 *
 * @param intervalNanos the longest time for which an update stays unmerged, which bounds the work
 *     of a restart and the life of expired data
 * @param minChainBytes chains of this size are merged into a small base, which bounds the work of a
 *     busy key's first read
 * @param maxChainBytes chains of this size are merged into a base of any size
 * @param maxMergeCount the number of merges that may run at once
 */
public record MergeTuning(
    long intervalNanos, long minChainBytes, long maxChainBytes, int maxMergeCount) {}

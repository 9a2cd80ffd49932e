package io.freshpipe.bench.cluster;

/**
 * One view version in the cluster's status.
 *
 * @param totalEventCount the events that its replay must read, or 0 if that is not known
 */
public record ViewStatus(
    String name,
    int version,
    boolean active,
    String state,
    long replayedEventCount,
    long totalEventCount,
    String error) {}

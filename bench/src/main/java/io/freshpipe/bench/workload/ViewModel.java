package io.freshpipe.bench.workload;

/**
 * A view with its names resolved.
 *
 * @param clusterEventRate the live events a second of the view's streams, from all generators
 */
public record ViewModel(
    int id, String name, KeySpace keySpace, WorkloadFile.ViewSpec spec, double clusterEventRate) {}

/**
 * The cluster's nodes, placement and catalog, with their deltas, invariants and stored formats;
 * admin commands.
 *
 * <p>May use what its layer may use, and {@code restore} and {@code topic}.
 */
package io.freshpipe.core.metadata.cluster;

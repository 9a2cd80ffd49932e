/**
 * Frames between nodes, and cluster time.
 *
 * <p>May use what its layer may use, and {@code raft}.
 */
package io.freshpipe.core.consensus.transport;

/**
 * Replicates logs between nodes, and knows nothing of their contents.
 *
 * <p>May use the layer {@code base}.
 */
package io.freshpipe.core.consensus;

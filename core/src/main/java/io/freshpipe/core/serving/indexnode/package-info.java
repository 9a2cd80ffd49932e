/**
 * Feeds copies of the rows to index nodes.
 *
 * <p>May use what its layer may use, and {@code index}, {@code processor} and {@code view}.
 */
package io.freshpipe.core.serving.indexnode;

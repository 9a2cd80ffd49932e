/**
 * What all parts of a log share: the state that its entries imply, its limits, and its host.
 *
 * <p>May use what its layer may use, and {@code deduplication}.
 */
package io.freshpipe.core.log.state;

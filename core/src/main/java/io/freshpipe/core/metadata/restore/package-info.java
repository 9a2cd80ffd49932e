/**
 * A node's history id, and the starts of its logs.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.metadata.restore;

/**
 * Converts catalogs and bases from before release 0.3.0.
 *
 * <p>May use what its layer may use, and {@code history} and {@code rowstore}.
 */
package io.freshpipe.core.storage.migration;

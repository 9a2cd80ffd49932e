/**
 * A partition's sealed segments: their format, lookups, scans, rewrites and transfers.
 *
 * <p>May use what its layer may use, and {@code objects}.
 */
package io.freshpipe.core.storage.history;

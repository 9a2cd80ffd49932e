/**
 * A feature group's rows: bases, chains and their cache.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.storage.rowstore;

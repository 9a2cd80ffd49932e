/**
 * The resend rule, which only {@link Deduplicator} applies to a write, and the table of recent ids.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.log.deduplication;

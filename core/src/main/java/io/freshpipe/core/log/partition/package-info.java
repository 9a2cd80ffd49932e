/**
 * One replica's log, which connects its Raft group, write path, archive and splits, and publishes
 * its watermark.
 *
 * <p>May use what its layer may use, and {@code deduplication}, {@code state}, {@code write} and
 * {@code archive}.
 */
package io.freshpipe.core.log.partition;

package io.freshpipe.server.kafka;

import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A batch searches only the invalid records that were stored before its last erasure. This searches
 * those that were then still in a topic or in a producer's buffer.
 */
public final class InvalidRecordSearch {
  private InvalidRecordSearch() {}

  /**
   * Returns {@code records} without erased keys, unless {@code minTimestamp}, their lowest Kafka
   * timestamp, is after every erasure. A restore gives its erasures ids after all earlier records.
   */
  public static CompletableFuture<List<RejectedRecord>> eraseKeys(
      Erasures erasures, StreamSchema stream, List<RejectedRecord> records, long minTimestamp) {
    if (erasures.entries().isEmpty() || minTimestamp > erasures.lastId()) {
      return CompletableFuture.completedFuture(records);
    }
    InvalidRecordEraser eraser = new InvalidRecordEraser(erasures, stream, Long.MAX_VALUE);
    // The search of a large value takes seconds, in which the caller's thread must not block.
    return CompletableFuture.supplyAsync(
        () -> records.stream().map(eraser::eraseWholeRecord).toList(),
        task -> Thread.ofPlatform().name("invalid-record-search").daemon().start(task));
  }
}

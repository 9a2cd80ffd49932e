package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether compacted offsets may have held a tombstone. Kafka keeps one for at least the
 * topic's {@code delete.retention.ms} after it acknowledged it.
 */
final class TombstoneCheck {
  private static final long MAX_SETTING_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Kafka removes a row and its tombstone in two passes of its cleaner, by default 15 s apart. */
  private static final long LOAD_MARGIN_MILLIS = TimeUnit.SECONDS.toMillis(15);

  private final Supplier<CompletableFuture<Long>> retentionFetcher;
  private @Nullable CompletableFuture<Long> retentionMillis;
  private long fetchMillis;

  TombstoneCheck(Supplier<CompletableFuture<Long>> retentionFetcher) {
    this.retentionFetcher = retentionFetcher;
  }

  /**
   * Returns the time from which a tombstone's removal can leave a row of the initial load. One that
   * was removed earlier took its row with it.
   */
  static long computeFirstReadTime(TopicState state, long nowMillis) {
    boolean hasRows =
        state.positions().entrySet().stream()
            .anyMatch(
                entry -> entry.getValue().offset() > state.getLoadRange(entry.getKey()).start());
    return (hasRows ? state.loadStartTime() : nowMillis) + LOAD_MARGIN_MILLIS;
  }

  /**
   * Returns whether Kafka may have removed a tombstone that it acknowledged after {@code
   * minSendTime}, or null until it has reported the setting.
   */
  @Nullable Boolean mayLackTombstone(long minSendTime, long nowMillis) {
    if (retentionMillis == null
        || retentionMillis.isCompletedExceptionally()
        || nowMillis - fetchMillis > MAX_SETTING_AGE_MILLIS) {
      retentionMillis = retentionFetcher.get();
      fetchMillis = nowMillis;
    }
    return retentionMillis.state() == Future.State.SUCCESS
        ? nowMillis - minSendTime >= retentionMillis.resultNow()
        : null;
  }
}

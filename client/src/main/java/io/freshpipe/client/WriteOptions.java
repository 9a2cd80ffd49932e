package io.freshpipe.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of a write.
 *
 * @param timeout how long to resend before the result is {@code UNKNOWN}
 * @param session a session whose later reads must include the acknowledged events
 * @param rejectsWholeBatch whether one invalid event rejects all events, before any is sent
 */
public record WriteOptions(Duration timeout, @Nullable Session session, boolean rejectsWholeBatch) {
  /** The timeout leaves 10 s of the 2 minutes in which a resend may carry a new event time. */
  public static final WriteOptions DEFAULT = new WriteOptions(Duration.ofSeconds(110), null, false);

  public WriteOptions {
    Limits.checkTimeout(timeout);
  }

  public WriteOptions withTimeout(Duration newTimeout) {
    return new WriteOptions(newTimeout, session, rejectsWholeBatch);
  }

  public WriteOptions withSession(Session newSession) {
    return new WriteOptions(timeout, newSession, rejectsWholeBatch);
  }

  public WriteOptions withWholeBatchRejection() {
    return new WriteOptions(timeout, session, true);
  }
}

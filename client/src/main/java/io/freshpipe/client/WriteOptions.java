package io.freshpipe.client;

import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The options of a write.
 *
 * @param timeout how long to resend before the result is {@code UNKNOWN}
 * @param session a session whose later reads must include the acknowledged events
 * @param rejectsWholeBatch whether one invalid event rejects all events, before any is sent
 * @param producer identifies one of several producers that share the client. A key's order is kept
 *     only among calls with equal producers, so that none waits for another's backlog.
 * @param sendTimes by event index, when a producer sent an event that was stored elsewhere since,
 *     or 0 for now. A resend with another event time must be sent within 2 minutes of the first
 *     copy.
 */
public record WriteOptions(
    Duration timeout,
    @Nullable Session session,
    boolean rejectsWholeBatch,
    @Nullable KeyListener keyListener,
    @Nullable Object producer,
    @Nullable IntToLongFunction sendTimes) {
  /** The timeout leaves 10 s of the 2 minutes in which a resend may carry a new event time. */
  public static final WriteOptions DEFAULT = new WriteOptions(Duration.ofSeconds(110), null, false);

  public WriteOptions {
    Limits.checkTimeout(timeout);
  }

  public WriteOptions(Duration timeout, @Nullable Session session, boolean rejectsWholeBatch) {
    this(timeout, session, rejectsWholeBatch, null);
  }

  public WriteOptions(
      Duration timeout,
      @Nullable Session session,
      boolean rejectsWholeBatch,
      @Nullable KeyListener keyListener) {
    this(timeout, session, rejectsWholeBatch, keyListener, null);
  }

  public WriteOptions(
      Duration timeout,
      @Nullable Session session,
      boolean rejectsWholeBatch,
      @Nullable KeyListener keyListener,
      @Nullable Object producer) {
    this(timeout, session, rejectsWholeBatch, keyListener, producer, null);
  }

  public WriteOptions withSendTimes(IntToLongFunction newSendTimes) {
    return new WriteOptions(
        timeout, session, rejectsWholeBatch, keyListener, producer, newSendTimes);
  }

  public WriteOptions withTimeout(Duration newTimeout) {
    return new WriteOptions(
        newTimeout, session, rejectsWholeBatch, keyListener, producer, sendTimes);
  }

  public WriteOptions withSession(Session newSession) {
    return new WriteOptions(
        timeout, newSession, rejectsWholeBatch, keyListener, producer, sendTimes);
  }

  public WriteOptions withWholeBatchRejection() {
    return new WriteOptions(timeout, session, true, keyListener, producer, sendTimes);
  }

  public WriteOptions withProducer(Object newProducer) {
    return new WriteOptions(
        timeout, session, rejectsWholeBatch, keyListener, newProducer, sendTimes);
  }

  /** Adds a listener, which runs after any earlier one. */
  public WriteOptions withKeyListener(KeyListener listener) {
    KeyListener earlier = keyListener;
    return new WriteOptions(
        timeout,
        session,
        rejectsWholeBatch,
        earlier == null
            ? listener
            : new KeyListener() {
              @Override
              public void onKeyAcknowledged(int eventIndex, String entity) {
                earlier.onKeyAcknowledged(eventIndex, entity);
                listener.onKeyAcknowledged(eventIndex, entity);
              }

              @Override
              public void onEventEncodedAgain(int eventIndex, EncodedEvent event) {
                earlier.onEventEncodedAgain(eventIndex, event);
                listener.onEventEncodedAgain(eventIndex, event);
              }
            },
        producer,
        sendTimes);
  }
}

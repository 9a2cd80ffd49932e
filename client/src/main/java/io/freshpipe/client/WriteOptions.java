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
 * @param isUrgent whether the records skip the linger and a busy node's pacing. That costs the
 *     nodes more flushes, so it suits only a producer that has more to send once they are answered.
 */
public record WriteOptions(
    Duration timeout,
    @Nullable Session session,
    boolean rejectsWholeBatch,
    @Nullable KeyListener keyListener,
    @Nullable Object producer,
    @Nullable IntToLongFunction sendTimes,
    boolean isUrgent) {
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

  public WriteOptions(
      Duration timeout,
      @Nullable Session session,
      boolean rejectsWholeBatch,
      @Nullable KeyListener keyListener,
      @Nullable Object producer,
      @Nullable IntToLongFunction sendTimes) {
    this(timeout, session, rejectsWholeBatch, keyListener, producer, sendTimes, false);
  }

  public WriteOptions withUrgency() {
    return new WriteOptions(
        timeout, session, rejectsWholeBatch, keyListener, producer, sendTimes, true);
  }

  public WriteOptions withSendTimes(IntToLongFunction newSendTimes) {
    return new WriteOptions(
        timeout, session, rejectsWholeBatch, keyListener, producer, newSendTimes, isUrgent);
  }

  public WriteOptions withTimeout(Duration newTimeout) {
    return new WriteOptions(
        newTimeout, session, rejectsWholeBatch, keyListener, producer, sendTimes, isUrgent);
  }

  public WriteOptions withSession(Session newSession) {
    return new WriteOptions(
        timeout, newSession, rejectsWholeBatch, keyListener, producer, sendTimes, isUrgent);
  }

  public WriteOptions withWholeBatchRejection() {
    return new WriteOptions(timeout, session, true, keyListener, producer, sendTimes, isUrgent);
  }

  public WriteOptions withProducer(Object newProducer) {
    return new WriteOptions(
        timeout, session, rejectsWholeBatch, keyListener, newProducer, sendTimes, isUrgent);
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
        sendTimes,
        isUrgent);
  }
}

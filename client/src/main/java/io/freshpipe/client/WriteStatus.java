package io.freshpipe.client;

/** The outcome of writing one event. */
public enum WriteStatus {
  /** The event is durable for all of its keys. */
  ACCEPTED,
  /** The event is durable for all of its keys, and at least one of them already had it. */
  DUPLICATE,
  /** The event was not applied, and resending it does not help. */
  REJECTED,
  /** The event may be applied for some of its keys. Resend it. */
  UNKNOWN
}

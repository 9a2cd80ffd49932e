package io.freshpipe.client;

/** Which writes a read must include, in addition to those that its bound covers. */
public enum Consistency {
  /** Everything that the session has observed. Any replica that has reached it can answer. */
  SESSION,
  /** Every write acknowledged before the read was sent. Costs a quorum round trip. */
  LATEST
}

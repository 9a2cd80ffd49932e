package io.freshpipe.server.security;

/** How a node secures its connections and authenticates its clients. */
public record NodeSecurity(TransportSecurity transport, Authenticator authenticator) {
  /** For a node that listens on loopback only. */
  public static final NodeSecurity NONE =
      new NodeSecurity(TransportSecurity.PLAINTEXT, Authenticator.ALLOW_ALL);
}

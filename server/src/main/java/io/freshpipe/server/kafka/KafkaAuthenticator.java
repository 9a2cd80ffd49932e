package io.freshpipe.server.kafka;

import org.jspecify.annotations.Nullable;

/** Decides who may produce. It is called on event loops, so it must not block. */
@FunctionalInterface
public interface KafkaAuthenticator {
  KafkaAuthenticator ALLOW_ALL = _ -> null;

  /**
   * Returns why the holder of {@code token} may not write events, or null if it may.
   *
   * @param token the SASL/PLAIN password, or null for a connection that does not use SASL
   */
  @Nullable String findRefusal(@Nullable String token);
}

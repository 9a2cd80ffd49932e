package io.freshpipe.server.kafka;

import io.freshpipe.server.security.Authenticator;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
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

  /** Returns the holder of a token that has no refusal, or null if it has just become invalid. */
  default @Nullable Principal findPrincipal(@Nullable String token) {
    return Principal.LOCAL;
  }

  static KafkaAuthenticator wrap(Authenticator authenticator) {
    return new KafkaAuthenticator() {
      @Override
      public @Nullable String findRefusal(@Nullable String token) {
        return authenticator.findRefusal(token, Role.WRITE);
      }

      @Override
      public @Nullable Principal findPrincipal(@Nullable String token) {
        return authenticator.findPrincipal(token);
      }
    };
  }
}

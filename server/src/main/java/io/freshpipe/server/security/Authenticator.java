package io.freshpipe.server.security;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the holder of a token. It is thread-safe and does not block. */
@FunctionalInterface
public interface Authenticator {
  /** For a loopback node without tokens. */
  Authenticator ALLOW_ALL = _ -> Principal.LOCAL;

  /** Returns null for a missing, unknown or expired token. */
  @Nullable Principal findPrincipal(@Nullable String token);

  /**
   * Returns a number that changes whenever an answer of {@link #findPrincipal} may have changed,
   * except by an expiry.
   */
  default int getVersion() {
    return 0;
  }

  default List<Principal> listPrincipals() {
    return List.of();
  }

  /** Returns whether the tokens in force are older than their file, which cannot be loaded. */
  default boolean hasReloadFailed() {
    return false;
  }

  /** Returns why the holder of {@code token} may not act in {@code role}, or null if it may. */
  default @Nullable String findRefusal(@Nullable String token, Role role) {
    Principal principal = findPrincipal(token);
    return principal == null ? describeInvalidToken(token) : principal.findRefusal(role);
  }

  /** Explains why {@link #findPrincipal} returns null for {@code token}. */
  default String describeInvalidToken(@Nullable String token) {
    return token == null ? "this node requires a token" : "the token is not valid for this cluster";
  }
}

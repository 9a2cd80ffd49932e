package io.freshpipe.server.security;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The holder of a token. Its name is not secret. */
public record Principal(String name, Set<Role> roles) {
  /** Any client of a loopback node that has no tokens. */
  static final Principal LOCAL = new Principal("local", Set.of(Role.ADMIN));

  /** Another node, which forwards requests that it has authorized itself. */
  public static final Principal NODE =
      new Principal("node", Set.of(Role.READ, Role.WRITE, Role.EXPORT));

  /** Returns why this principal may not act in {@code role}, or null if it may. */
  public @Nullable String findRefusal(Role role) {
    return roles.contains(role) || roles.contains(Role.ADMIN)
        ? null
        : "the token '" + name + "' lacks the role '" + role.getName() + "'";
  }
}

package io.freshpipe.server.security;

import java.util.Locale;

/**
 * What a token permits. {@code ADMIN} includes the others; {@code WRITE} does not include {@code
 * READ}.
 */
public enum Role {
  READ,
  WRITE,
  EXPORT,
  DEPLOY,
  ADMIN;

  /** Returns the name that files and messages use. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.freshpipe.server.config;

/** A node's configuration is invalid. The message names the key and the value. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}

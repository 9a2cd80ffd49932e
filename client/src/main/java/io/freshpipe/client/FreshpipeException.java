package io.freshpipe.client;

/** The client could not reach the cluster, or is closed. */
public final class FreshpipeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public FreshpipeException(String message) {
    super(message);
  }
}

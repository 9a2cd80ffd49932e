package io.freshpipe.server.format;

import java.util.concurrent.CompletableFuture;

/** A record cannot be decoded until its schema arrives. The record is not invalid. */
public final class SchemaPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient CompletableFuture<?> retrySignal;

  public SchemaPendingException(String reason, CompletableFuture<?> retrySignal) {
    super(reason, null, false, false);
    this.retrySignal = retrySignal;
  }

  /** Returns a future that completes normally once another attempt could succeed. */
  public CompletableFuture<?> getRetrySignal() {
    return retrySignal;
  }
}

package io.freshpipe.server.format;

import io.freshpipe.client.EncodedEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A record cannot be decoded until its schema arrives. The record is not invalid. */
public final class SchemaPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient CompletableFuture<?> retrySignal;
  private final @Nullable Integer unusableSchemaId;

  public SchemaPendingException(String reason, CompletableFuture<?> retrySignal) {
    this(reason, retrySignal, null);
  }

  public SchemaPendingException(
      String reason, CompletableFuture<?> retrySignal, @Nullable Integer unusableSchemaId) {
    super(reason, null, false, false);
    this.retrySignal = retrySignal;
    this.unusableSchemaId = unusableSchemaId;
  }

  /** Returns a future that completes normally once another attempt could succeed. */
  public CompletableFuture<?> getRetrySignal() {
    return retrySignal;
  }

  /**
   * Returns the schema's id if the registry has answered that it lacks the schema, or with one that
   * cannot be compiled; or if the record is binary and the format is JSON. Such a wait may never
   * end by itself.
   */
  public @Nullable Integer getUnusableSchemaId() {
    return unusableSchemaId;
  }

  /** Returns an invalid event if {@code acceptedSchemaIds} has the schema, or else throws this. */
  public EncodedEvent createInvalidEventOrThrow(List<Integer> acceptedSchemaIds) {
    if (unusableSchemaId != null && acceptedSchemaIds.contains(unusableSchemaId)) {
      return EncodedEvent.createInvalid(String.valueOf(getMessage()));
    }
    throw this;
  }
}

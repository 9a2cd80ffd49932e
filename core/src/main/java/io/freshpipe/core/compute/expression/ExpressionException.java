package io.freshpipe.core.compute.expression;

/** An expression has a syntax or type error, or exceeds a limit. The message names the cause. */
public final class ExpressionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ExpressionException(String message) {
    super(message);
  }
}

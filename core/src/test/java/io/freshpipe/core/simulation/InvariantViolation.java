package io.freshpipe.core.simulation;

/** A broken promise or protocol invariant. */
final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  InvariantViolation(String invariant, String detail) {
    super(invariant + ": " + detail);
  }
}

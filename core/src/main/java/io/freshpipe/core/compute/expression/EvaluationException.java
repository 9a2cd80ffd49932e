package io.freshpipe.core.compute.expression;

/** An operation has no result for its arguments. Generated code catches it. */
public final class EvaluationException extends ArithmeticException {
  private static final long serialVersionUID = 1;

  public EvaluationException(String message) {
    super(message);
  }

  /** Lets generated code fail inside an expression. */
  public static Object throwError(Object message) {
    throw new EvaluationException((String) message);
  }

  /** Skips the stack trace, since every event of a stream can fail. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}

package io.freshpipe.core.expression;

/** Compiles SQL scalar expressions. */
@SuppressWarnings("DoNotCallSuggester")
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  /** Compiles {@code sql}, or throws {@link ExpressionException}. */
  public static CompiledExpression compile(String sql, Scope scope) {
    throw new ExpressionException("code generation is not implemented: " + sql + " in " + scope);
  }
}

package io.freshpipe.core.compute.expression;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Proves that an expression has no value when some of its variables are null. A result of false
 * means only that there is no proof.
 */
public final class NullAnalysis {
  private final Scope scope;
  private final IntPredicate isNullInput;
  private final BitSet nullSlots = new BitSet();

  /** {@code isNullInput} selects the null variables of {@code scope} by index. */
  public NullAnalysis(Scope scope, IntPredicate isNullInput) {
    this.scope = scope;
    this.isNullInput = isNullInput;
  }

  public boolean isAlwaysNull(String sql) {
    return isAlwaysNull(bindSql(sql));
  }

  private boolean isAlwaysNull(Term term) {
    return switch (term) {
      case Term.Input input -> isNullInput.test(input.index());
      case Term.Literal literal -> literal.value() == null;
      case Term.Call call -> call.arguments().stream().anyMatch(this::isAlwaysNull);
      case Term.NullTest _ -> false;
      case Term.Logical logical -> logical.operands().stream().allMatch(this::isAlwaysNull);
      case Term.Coalesce coalesce -> coalesce.operands().stream().allMatch(this::isAlwaysNull);
      case Term.Case cases ->
          isAlwaysNull(cases.results().getLast())
              && IntStream.range(0, cases.conditions().size())
                  .allMatch(
                      i ->
                          isNeverTrue(cases.conditions().get(i))
                              || isAlwaysNull(cases.results().get(i)));
      case Term.Try attempt -> isAlwaysNull(attempt.operand());
      case Term.Let let -> isAlwaysNull(enterLet(let));
      case Term.Reference reference -> nullSlots.get(reference.slot());
    };
  }

  public boolean isNeverTrue(String sql) {
    return isNeverTrue(bindSql(sql));
  }

  private boolean isNeverTrue(Term term) {
    return switch (term) {
      case Term.Literal literal -> !(literal.value() instanceof Boolean value && value);
      case Term.Logical logical when logical.isOr() ->
          logical.operands().stream().allMatch(this::isNeverTrue);
      case Term.Logical logical -> logical.operands().stream().anyMatch(this::isNeverTrue);
      case Term.Coalesce coalesce -> coalesce.operands().stream().allMatch(this::isNeverTrue);
      case Term.Call call
          when call.arguments().size() == 1
              && call.arguments().getFirst() instanceof Term.NullTest test
              && call.equals(Terms.negateIf(true, test)) ->
          isAlwaysNull(test.operand());
      case Term.Let let -> isNeverTrue(enterLet(let));
      default -> isAlwaysNull(term);
    };
  }

  /** Records whether the shared value is null, and returns the body. */
  private Term enterLet(Term.Let let) {
    nullSlots.set(let.slot(), isAlwaysNull(let.value()));
    return let.body();
  }

  private Term bindSql(String sql) {
    SqlSyntax syntax = new SqlSyntax(sql);
    return new Binder(syntax, scope).bindExpression(syntax.parse());
  }
}

package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node of a type-checked expression. */
sealed interface Term {
  FieldType type();

  /** A variable of the scope. */
  record Input(FieldType type, int index) implements Term {}

  /** A {@code Long}, {@code Double}, {@code Boolean} or {@code String}; null takes any type. */
  record Literal(FieldType type, @Nullable Object value) implements Term {}

  /**
   * An operation whose result is null if any argument is.
   *
   * @param template trusted Java source, in which {@code $0} is the first argument. A string
   *     argument expands to array, start and length; a string result is a whole {@code byte[]}.
   * @param constant the object that {@code $c} refers to
   */
  record Call(FieldType type, String template, List<Term> arguments, @Nullable Object constant)
      implements Term {}

  /** Whether {@code operand} is null. */
  record NullTest(FieldType type, Term operand) implements Term {}

  /** Three-valued AND or OR, which stops at the first operand that decides the result. */
  record Logical(FieldType type, boolean isOr, List<Term> operands) implements Term {}

  /** The result of the first true condition. {@code results} ends with the ELSE result. */
  record Case(FieldType type, List<Term> conditions, List<Term> results) implements Term {}

  /** The first operand that is not null. Later operands are not evaluated. */
  record Coalesce(FieldType type, List<Term> operands) implements Term {}

  /** Null if {@code operand} fails. */
  record Try(FieldType type, Term operand) implements Term {}

  /** Evaluates {@code value} once, for each {@link Reference} to {@code slot} in {@code body}. */
  record Let(FieldType type, int slot, Term value, Term body) implements Term {}

  /** The value of an enclosing {@link Let}. */
  record Reference(FieldType type, int slot) implements Term {}
}

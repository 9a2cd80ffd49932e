package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.KeyExpression;
import io.freshpipe.protocol.catalog.KeyExpression.Operation;
import io.freshpipe.protocol.catalog.KeyExpression.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Translates the SQL of a lookup's key into the steps that clients evaluate. */
public final class KeyTranslator {
  private static final int MAX_STEPS = 64;

  /** By the template of a {@link Term.Call} whose arguments are all text. */
  private static final Map<String, Operation> OPERATIONS =
      Map.of(
          "Utf8Strings.convertCase($0, false)", Operation.LOWER,
          "Utf8Strings.convertCase($0, true)", Operation.UPPER,
          "Utf8Strings.trimSpaces($0, true, true)", Operation.TRIM,
          "Utf8Strings.trimSpaces($0, true, false)", Operation.TRIM_LEADING,
          "Utf8Strings.trimSpaces($0, false, true)", Operation.TRIM_TRAILING,
          "SqlStrings.concatenate($0, $1)", Operation.CONCATENATE);

  private static final String TEXT_CAST = "SqlStrings.encodeUtf8(String.valueOf($0))";
  private static final String SUBSTRING_PREFIX = "SqlStrings.getSubstring(";

  private final List<Step> steps = new ArrayList<>();
  private final Map<Integer, Term> valuesBySlot = new HashMap<>();

  private KeyTranslator() {}

  /** Throws {@link ExpressionException} if {@code sql} is invalid, or needs more than the steps. */
  public static KeyExpression translateKey(String sql, Scope scope) {
    SqlSyntax syntax = new SqlSyntax(sql);
    KeyTranslator translator = new KeyTranslator();
    translator.addTerm(new Binder(syntax, scope).bindExpression(syntax.parse()));
    return new KeyExpression(sql, List.copyOf(translator.steps));
  }

  private void addTerm(Term term) {
    if (term.type() != FieldType.STRING && term.type() != FieldType.LONG) {
      throw createUnsupportedError();
    }
    switch (term) {
      case Term.Input(FieldType type, int index) ->
          addStep(
              new Step(
                  type == FieldType.STRING ? Operation.STRING_FIELD : Operation.LONG_FIELD,
                  index,
                  0,
                  ""));
      case Term.Literal(_, Object value) when value != null ->
          addStep(new Step(Operation.LITERAL, 0, 0, value.toString()));
      case Term.Coalesce(_, List<Term> operands) -> {
        addTerm(operands.getFirst());
        for (Term operand : operands.subList(1, operands.size())) {
          addTerm(operand);
          addStep(new Step(Operation.COALESCE));
        }
      }
      case Term.Let let -> {
        valuesBySlot.put(let.slot(), let.value());
        addTerm(let.body());
      }
      case Term.Reference(_, int slot) -> addTerm(Objects.requireNonNull(valuesBySlot.get(slot)));
      case Term.Call call -> addCall(call);
      default -> throw createUnsupportedError();
    }
  }

  private void addCall(Term.Call call) {
    List<Term> arguments = call.arguments();
    Operation operation = OPERATIONS.get(call.template());
    if (operation != null) {
      arguments.forEach(this::addTerm);
      addStep(new Step(operation));
    } else if (call.template().equals(TEXT_CAST)) {
      addTerm(arguments.getFirst());
    } else if (call.template().startsWith(SUBSTRING_PREFIX)) {
      addTerm(arguments.getFirst());
      long count = arguments.size() == 3 ? readBound(arguments.get(2)) : SqlStrings.MAX_POSITION;
      addStep(new Step(Operation.SUBSTRING, readBound(arguments.get(1)), count, ""));
    } else {
      throw createUnsupportedError();
    }
  }

  private static long readBound(Term term) {
    if (term instanceof Term.Literal(_, Long bound)
        && bound >= -SqlStrings.MAX_POSITION
        && bound <= SqlStrings.MAX_POSITION) {
      return bound;
    }
    throw createUnsupportedError();
  }

  private void addStep(Step step) {
    steps.add(step);
    if (steps.size() > MAX_STEPS) {
      throw new ExpressionException(
          "a lookup's key exceeds the limit of " + MAX_STEPS + " operators and operands");
    }
  }

  private static ExpressionException createUnsupportedError() {
    return new ExpressionException(
        "a lookup's key can use only string and long fields, literals, ||, concat, coalesce, lower, upper, trim, ltrim and rtrim of spaces, substring with literal bounds, and CAST to VARCHAR");
  }
}

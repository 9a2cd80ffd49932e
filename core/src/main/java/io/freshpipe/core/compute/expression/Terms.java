package io.freshpipe.core.compute.expression;

import static io.freshpipe.protocol.catalog.FieldType.BOOLEAN;
import static io.freshpipe.protocol.catalog.FieldType.DOUBLE;
import static io.freshpipe.protocol.catalog.FieldType.LONG;
import static io.freshpipe.protocol.catalog.FieldType.STRING;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds the terms of operators, and applies their type rules. */
final class Terms {
  static final Term NULL = new Term.Literal(LONG, null);
  static final Term FALSE = new Term.Literal(BOOLEAN, false);

  private int slotCount;

  /** Returns a term that evaluates {@code value} once, however often {@code body} uses it. */
  Term shareValue(Term value, UnaryOperator<Term> body) {
    if (value instanceof Term.Literal || value instanceof Term.Reference) {
      return body.apply(value);
    }
    int slot = slotCount++;
    Term result = body.apply(new Term.Reference(value.type(), slot));
    return new Term.Let(result.type(), slot, value, result);
  }

  static Term createCall(FieldType type, String template, Term... arguments) {
    return new Term.Call(type, template, List.of(arguments), null);
  }

  static boolean isNullLiteral(Term term) {
    return term instanceof Term.Literal literal && literal.value() == null;
  }

  static String describeType(FieldType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  /** Applies the implicit conversions: long to double, and NULL to any type. */
  static Term coerceTerm(String operation, Term term, FieldType type) {
    if (isNullLiteral(term)) {
      return new Term.Literal(type, null);
    }
    if (term.type() == type) {
      return term;
    }
    if (term.type() == LONG && type == DOUBLE) {
      return createCall(DOUBLE, "(double) $0", term);
    }
    throw new ExpressionException(
        operation
            + " requires a "
            + (type == DOUBLE ? "number" : describeType(type))
            + ", but the operand is a "
            + describeType(term.type())
            + "; convert it with CAST");
  }

  /** Coerces {@code terms} to their common type. */
  static List<Term> unifyTypes(String operation, List<Term> terms) {
    List<FieldType> types =
        terms.stream().filter(term -> !isNullLiteral(term)).map(Term::type).distinct().toList();
    if (types.size() > 1 && !List.of(LONG, DOUBLE).containsAll(types)) {
      throw new ExpressionException(
          operation
              + " cannot combine the types "
              + String.join(" and ", types.stream().map(Terms::describeType).toList())
              + "; convert one with CAST");
    }
    FieldType type =
        types.size() > 1 ? DOUBLE : types.isEmpty() ? terms.getFirst().type() : types.getFirst();
    return terms.stream().map(term -> coerceTerm(operation, term, type)).toList();
  }

  /** Returns an operation on longs if all operands are longs, and otherwise on doubles. */
  static Term createNumeric(
      String operation, String longTemplate, String doubleTemplate, Term... operands) {
    FieldType type = Arrays.stream(operands).allMatch(term -> term.type() == LONG) ? LONG : DOUBLE;
    return new Term.Call(
        type,
        type == LONG ? longTemplate : doubleTemplate,
        Arrays.stream(operands).map(term -> coerceTerm(operation, term, type)).toList(),
        null);
  }

  /** Returns a comparison with one of Java's relational operators. */
  static Term createComparison(String operator, Term left, Term right) {
    List<Term> operands = unifyTypes("a comparison", List.of(left, right));
    String template =
        switch (operands.getFirst().type()) {
          case LONG -> "$0 " + operator + " $1";
          case DOUBLE -> "SqlNumbers.compareDoubles($0, $1) " + operator + " 0";
          case BOOLEAN -> "Boolean.compare($0, $1) " + operator + " 0";
          case STRING -> "SqlStrings.compareStrings($0, $1) " + operator + " 0";
        };
    return new Term.Call(BOOLEAN, template, operands, null);
  }

  static Term negateIf(boolean isNegated, Term term) {
    return isNegated ? createCall(BOOLEAN, "!$0", coerceTerm("NOT", term, BOOLEAN)) : term;
  }

  static Term createNullTest(Term operand) {
    return new Term.NullTest(BOOLEAN, operand);
  }

  static Term createAnd(List<Term> operands) {
    return new Term.Logical(
        BOOLEAN, false, operands.stream().map(term -> coerceTerm("AND", term, BOOLEAN)).toList());
  }

  static Term createOr(List<Term> operands) {
    return new Term.Logical(
        BOOLEAN, true, operands.stream().map(term -> coerceTerm("OR", term, BOOLEAN)).toList());
  }

  static Term createCase(List<Term> conditions, List<Term> results) {
    List<Term> unified = unifyTypes("CASE", results);
    return new Term.Case(
        unified.getFirst().type(),
        conditions.stream().map(term -> coerceTerm("WHEN", term, BOOLEAN)).toList(),
        unified);
  }

  static Term createCoalesce(List<Term> operands) {
    List<Term> unified = unifyTypes("coalesce", operands);
    return new Term.Coalesce(unified.getFirst().type(), unified);
  }

  Term createNotDistinct(Term left, Term right) {
    return shareValue(
        left,
        x ->
            shareValue(
                right,
                y ->
                    createCoalesce(
                        List.of(
                            createComparison("==", x, y),
                            createAnd(List.of(createNullTest(x), createNullTest(y)))))));
  }

  /** Returns IN. String or long literals become one sorted array, so that the list can be long. */
  Term createIn(Term left, List<Term> candidates) {
    List<Term> unified =
        unifyTypes("IN", Stream.concat(Stream.of(left), candidates.stream()).toList());
    return shareValue(
        unified.getFirst(),
        probe -> {
          List<Object> constants = new ArrayList<>();
          List<Term> tests = new ArrayList<>();
          for (Term candidate : unified.subList(1, unified.size())) {
            if (candidate instanceof Term.Literal(FieldType type, Object value)
                && value != null
                && (type == LONG || type == STRING)) {
              constants.add(value);
            } else {
              tests.add(createComparison("==", probe, candidate));
            }
          }
          if (!constants.isEmpty()) {
            tests.addFirst(createSearch(probe, constants));
          }
          return tests.size() == 1 ? tests.getFirst() : createOr(tests);
        });
  }

  private static Term createSearch(Term probe, List<Object> constants) {
    if (probe.type() == LONG) {
      long[] sorted = constants.stream().mapToLong(Long.class::cast).sorted().toArray();
      return new Term.Call(
          BOOLEAN, "java.util.Arrays.binarySearch((long[]) $c, $0) >= 0", List.of(probe), sorted);
    }
    byte[][] sorted =
        constants.stream()
            .map(value -> SqlStrings.encodeUtf8((String) value))
            .sorted(Arrays::compareUnsigned)
            .toArray(byte[][]::new);
    return new Term.Call(
        BOOLEAN, "SqlStrings.containsString((byte[][]) $c, $0)", List.of(probe), sorted);
  }

  static Term createCast(Term term, FieldType type) {
    if (term.type() == type || isNullLiteral(term)) {
      // A CAST gives NULL a definite type, so the result must not be a literal.
      return isNullLiteral(term)
          ? new Term.Coalesce(type, List.of(new Term.Literal(type, null)))
          : term;
    }
    String template =
        switch (term.type()) {
          case STRING ->
              type == LONG
                  ? "SqlCasts.parseLong($0)"
                  : type == DOUBLE ? "SqlCasts.parseDouble($0)" : "SqlCasts.parseBoolean($0)";
          case BOOLEAN ->
              type == STRING ? "SqlStrings.encodeUtf8(String.valueOf($0))" : "$0 ? 1L : 0L";
          case LONG ->
              type == STRING
                  ? "SqlStrings.encodeUtf8(String.valueOf($0))"
                  : type == DOUBLE ? "(double) $0" : "$0 != 0L";
          case DOUBLE ->
              type == STRING
                  ? "SqlCasts.formatDouble($0)"
                  : type == LONG
                      ? "SqlCasts.roundToLong($0)"
                      : "SqlNumbers.compareDoubles($0, 0.0) != 0";
        };
    return createCall(type, template, term);
  }

  static Term createConcatenation(Term left, Term right) {
    return createCall(
        STRING,
        "SqlStrings.concatenate($0, $1)",
        createCast(left, STRING),
        createCast(right, STRING));
  }
}

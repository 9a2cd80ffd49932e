package io.freshpipe.core.compute.expression;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;
import static io.freshpipe.core.compute.expression.Terms.coerceTerm;
import static io.freshpipe.core.compute.expression.Terms.createCall;
import static io.freshpipe.core.compute.expression.Terms.createComparison;
import static io.freshpipe.core.compute.expression.Terms.createNumeric;
import static io.freshpipe.core.compute.expression.Terms.negateIf;
import static io.freshpipe.protocol.catalog.FieldType.BOOLEAN;
import static io.freshpipe.protocol.catalog.FieldType.DOUBLE;
import static io.freshpipe.protocol.catalog.FieldType.LONG;
import static io.freshpipe.protocol.catalog.FieldType.STRING;

import io.freshpipe.core.compute.expression.CompiledExpression.InputUse;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Lookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Resolves the names of one syntax tree and checks its types, which gives a {@link Term}. */
final class Binder {
  static final Term TIME_VARIABLE = createCall(LONG, "input.getTimeMillis()");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\bx?\\d+\\b");

  /** A substring within this many code points costs no more than a prefix test with LIKE. */
  private static final int MAX_UNCOUNTED_CODE_POINTS = 64;

  private static final int MAX_CODE_POINT_BYTES = 4;

  private final SqlSyntax syntax;
  private final Scope scope;
  private final Terms terms = new Terms();
  // The first argument of each nullif whose comparison reads no more than a literal.
  private final IdentityHashMap<Term, Term> valuesByNullIf = new IdentityHashMap<>();
  private final ScalarFunctions functions;
  private final BitSet inputIndexes = new BitSet();
  private final List<InputUse> inputUses = new ArrayList<>();
  private int computedPatternCount;

  Binder(SqlSyntax syntax, Scope scope) {
    this.syntax = syntax;
    this.scope = scope;
    functions = new ScalarFunctions(terms, scope.timeZones());
  }

  List<String> getTimeZoneNames() {
    return functions.getTimeZoneNames();
  }

  int[] getInputIndexes() {
    return inputIndexes.stream().toArray();
  }

  List<InputUse> getInputUses() {
    return List.copyOf(inputUses);
  }

  int getComputedPatternCount() {
    return computedPatternCount;
  }

  Term bindExpression(Expression expression) {
    return switch (expression) {
      case Column column -> bindName(syntax.getText(column.getColumnName()));
      case LongValue number -> bindNumber(syntax.getText(number.getStringValue()));
      case StringValue string -> new Term.Literal(STRING, syntax.getText(string.getValue()));
      case BooleanValue bool -> new Term.Literal(BOOLEAN, bool.getValue());
      case NullValue _ -> Terms.NULL;
      case ParenthesedExpressionList<?> list when list.size() == 1 ->
          bindExpression(list.getFirst());
      case SignedExpression signed -> bindSigned(signed);
      case NotExpression not -> negateIf(true, bindExpression(not.getExpression()));
      case AndExpression and ->
          Terms.createAnd(
              List.of(
                  bindExpression(and.getLeftExpression()),
                  bindExpression(and.getRightExpression())));
      case OrExpression or ->
          Terms.createOr(
              List.of(
                  bindExpression(or.getLeftExpression()), bindExpression(or.getRightExpression())));
      case IsNullExpression test ->
          negateIf(
              test.isNot(),
              Terms.createNullTest(
                  removeBoundedUse(bindOperand(test.getLeftExpression()), List.of())));
      case IsBooleanExpression test -> bindBooleanTest(test);
      case IsDistinctExpression test ->
          negateIf(
              !test.isNot(),
              terms.createNotDistinct(
                  bindOperand(test.getLeftExpression()), bindOperand(test.getRightExpression())));
      case InExpression in
          when in.getRightExpression() instanceof ParenthesedExpressionList<?> list
              && !list.isEmpty() ->
          negateIf(in.isNot(), bindIn(bindOperand(in.getLeftExpression()), bindAll(list)));
      case Between between -> negateIf(between.isNot(), bindBetween(between));
      case LikeExpression like -> negateIf(like.isNot(), bindLike(like));
      case BinaryExpression binary -> bindBinary(binary);
      case CaseExpression cases ->
          cases.getSwitchExpression() == null
              ? bindCase(cases, bindWhenExpressions(cases))
              : bindSimpleCase(cases);
      case CastExpression cast when !cast.isImplicitCast() -> bindCast(cast);
      case TrimFunction trim
          when trim.getExpression() != null || trim.getFromExpression() != null ->
          bindTrim(trim);
      case Function function -> bindFunction(function);
      default -> throw createUnsupportedError(expression);
    };
  }

  /** Binds an operator's operand, where JSqlParser gives NOT a higher precedence than SQL does. */
  private Term bindOperand(Expression operand) {
    if (operand instanceof NotExpression) {
      throw new ExpressionException("NOT is ambiguous as an operand; add parentheses");
    }
    return bindExpression(operand);
  }

  private List<Term> bindAll(ExpressionList<?> expressions) {
    return expressions.stream().map(this::bindExpression).toList();
  }

  private Term bindName(String name) {
    if (name.equalsIgnoreCase(scope.timeVariable())) {
      return TIME_VARIABLE;
    }
    int index = resolveVariable(name);
    Scope.Variable variable = scope.variables().get(index);
    if (variable.isList()) {
      throw new ExpressionException(
          quoteText(name) + " is a list, which only list_contains can read");
    }
    Term input = new Term.Input(variable.type(), index);
    if (variable.failureIndex() == Lookup.NO_FAILURE_INDEX) {
      return input;
    }
    inputIndexes.set(variable.failureIndex());
    Term failure =
        new Term.Call(
            variable.type(),
            "("
                + CodeGenerator.getJavaType(variable.type())
                + ") EvaluationException.throwError($c)",
            List.of(),
            "the lookup of " + variable.name() + " failed");
    return new Term.Case(
        variable.type(),
        List.of(new Term.Input(BOOLEAN, variable.failureIndex())),
        List.of(failure, input));
  }

  /** Returns the index of a variable, and records its use. */
  private int resolveVariable(String name) {
    List<String> names = new ArrayList<>();
    for (Scope.Variable variable : scope.variables()) {
      if (variable.name().equalsIgnoreCase(name)) {
        inputIndexes.set(names.size());
        inputUses.add(InputUse.createScan(names.size()));
        return names.size();
      }
      names.add(variable.name());
    }
    names.add(scope.timeVariable());
    throw new ExpressionException(
        "unknown name " + quoteText(name) + Suggestions.suggestName(name, names));
  }

  /**
   * Returns {@code text}, of which an operation reads no more bytes than {@code others} have. If
   * those are literals, the use of a variable is not counted.
   */
  private Term removeBoundedUse(Term text, List<Term> others) {
    if (others.stream().allMatch(Term.Literal.class::isInstance)) {
      limitUses(text, 0);
    }
    return text;
  }

  /**
   * Replaces the scan of each variable that {@code text} can return with a use of {@code maxBytes}.
   * Call it at most once for a term, since uses of one variable are indistinguishable.
   */
  private void limitUses(Term text, long maxBytes) {
    switch (text) {
      case Term.Input(FieldType type, int index) when type == STRING -> {
        inputUses.remove(InputUse.createScan(index));
        if (maxBytes > 0) {
          inputUses.add(new InputUse(index, maxBytes));
        }
      }
      case Term.Coalesce coalesce ->
          coalesce.operands().forEach(operand -> limitUses(operand, maxBytes));
      case Term.Case cases -> cases.results().forEach(result -> limitUses(result, maxBytes));
      case Term.Let let -> limitUses(valuesByNullIf.getOrDefault(let, let.body()), maxBytes);
      default -> {}
    }
  }

  /** Limits the use by a substring with literal bounds. */
  private void limitSubstringUses(List<Term> arguments) {
    if (arguments.size() == 3
        && arguments.get(1) instanceof Term.Literal(_, Long position)
        && arguments.get(2) instanceof Term.Literal(_, Long count)
        && Math.min(position, count) >= -SqlStrings.MAX_POSITION
        && Math.max(position, count) <= SqlStrings.MAX_POSITION) {
      long codePointCount =
          position < 0 ? -position - Math.min(count, 0) : position - 1 + Math.max(count, 0);
      limitUses(
          arguments.getFirst(),
          codePointCount <= MAX_UNCOUNTED_CODE_POINTS ? 0 : codePointCount * MAX_CODE_POINT_BYTES);
    }
  }

  private Term bindIn(Term left, List<Term> candidates) {
    return terms.createIn(removeBoundedUse(left, candidates), candidates);
  }

  private Term bindComparison(String operator, Term left, Term right) {
    return createComparison(
        operator, removeBoundedUse(left, List.of(right)), removeBoundedUse(right, List.of(left)));
  }

  private static Term bindNumber(String text) {
    if (!text.matches("-?\\d+")) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw new ExpressionException(quoteText(text) + " is outside the double range");
      }
      return new Term.Literal(DOUBLE, value);
    }
    try {
      return new Term.Literal(LONG, Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw new ExpressionException(
          quoteText(text) + " is outside the long range; append .0 for a double");
    }
  }

  private Term bindSigned(SignedExpression signed) {
    if (signed.getSign() == '+') {
      return createNumeric("+", "$0", "$0", bindOperand(signed.getExpression()));
    }
    return signed.getExpression() instanceof LongValue number
        ? bindNumber("-" + syntax.getText(number.getStringValue()))
        : createNumeric("-", "Math.negateExact($0)", "-$0", bindOperand(signed.getExpression()));
  }

  private Term bindBinary(BinaryExpression binary) {
    Term left = bindOperand(binary.getLeftExpression());
    Term right = bindOperand(binary.getRightExpression());
    return switch (binary.getStringExpression()) {
      case "+" -> createNumeric("+", "Math.addExact($0, $1)", "$0 + $1", left, right);
      case "-" -> createNumeric("-", "Math.subtractExact($0, $1)", "$0 - $1", left, right);
      case "*" -> createNumeric("*", "Math.multiplyExact($0, $1)", "$0 * $1", left, right);
      case "%" -> createNumeric("%", "SqlNumbers.computeRemainder($0, $1)", "$0 % $1", left, right);
      case "/" ->
          createCall(
              DOUBLE, "$0 / $1", coerceTerm("/", left, DOUBLE), coerceTerm("/", right, DOUBLE));
      case "||" -> Terms.createConcatenation(left, right);
      case "=" -> bindComparison("==", left, right);
      case "<>", "!=" -> bindComparison("!=", left, right);
      case "<" -> bindComparison("<", left, right);
      case "<=" -> bindComparison("<=", left, right);
      case ">" -> bindComparison(">", left, right);
      case ">=" -> bindComparison(">=", left, right);
      default -> throw createUnsupportedError(binary);
    };
  }

  private Term bindBooleanTest(IsBooleanExpression test) {
    Term operand =
        coerceTerm(
            test.isTrue() ? "IS TRUE" : "IS FALSE", bindOperand(test.getLeftExpression()), BOOLEAN);
    return negateIf(
        test.isNot(),
        Terms.createCoalesce(List.of(negateIf(!test.isTrue(), operand), Terms.FALSE)));
  }

  private Term bindBetween(Between between) {
    List<Term> operands =
        Terms.unifyTypes(
            "BETWEEN",
            List.of(
                bindOperand(between.getLeftExpression()),
                bindOperand(between.getBetweenExpressionStart()),
                bindOperand(between.getBetweenExpressionEnd())));
    return terms.shareValue(
        removeBoundedUse(operands.getFirst(), operands.subList(1, 3)),
        value ->
            Terms.createAnd(
                List.of(
                    createComparison(">=", value, operands.get(1)),
                    createComparison("<=", value, operands.get(2)))));
  }

  private Term bindLike(LikeExpression like) {
    List<Term> operands = new ArrayList<>();
    for (Expression operand : List.of(like.getLeftExpression(), like.getRightExpression())) {
      Term text = coerceTerm("LIKE", bindOperand(operand), STRING);
      boolean ignoresCase = like.getLikeKeyWord() == LikeExpression.KeyWord.ILIKE;
      operands.add(ignoresCase ? functions.createFunctionCall("lower", List.of(text)) : text);
    }
    if (!(like.getRightExpression() instanceof StringValue)) {
      computedPatternCount++;
    }
    long escape = SqlStrings.NO_ESCAPE;
    if (like.getEscape() != null) {
      String text =
          like.getEscape() instanceof StringValue string ? syntax.getText(string.getValue()) : "";
      if (!text.matches("[\\p{Punct}&&[^%_]]")) {
        throw new ExpressionException(
            "ESCAPE requires one ASCII punctuation character that is not a wildcard, such as '!'");
      }
      escape = text.charAt(0);
    }
    if (operands.getLast() instanceof Term.Literal(_, String pattern)
        && SqlStrings.readsOnlyPrefix(pattern)) {
      removeBoundedUse(operands.getFirst(), List.of());
    }
    operands.add(new Term.Literal(LONG, escape));
    return new Term.Call(BOOLEAN, "SqlStrings.matchesPattern($0, $1, $2)", operands, null);
  }

  private Term bindSimpleCase(CaseExpression cases) {
    Term subject = bindExpression(cases.getSwitchExpression());
    List<Term> candidates = bindWhenExpressions(cases);
    return terms.shareValue(
        removeBoundedUse(subject, candidates),
        value ->
            bindCase(
                cases,
                candidates.stream()
                    .map(candidate -> createComparison("==", value, candidate))
                    .toList()));
  }

  private List<Term> bindWhenExpressions(CaseExpression cases) {
    return cases.getWhenClauses().stream()
        .map(WhenClause::getWhenExpression)
        .map(this::bindExpression)
        .toList();
  }

  private Term bindCase(CaseExpression cases, List<Term> conditions) {
    List<Term> results = new ArrayList<>();
    for (WhenClause clause : cases.getWhenClauses()) {
      results.add(bindExpression(clause.getThenExpression()));
    }
    results.add(
        cases.getElseExpression() == null ? Terms.NULL : bindExpression(cases.getElseExpression()));
    return Terms.createCase(conditions, results);
  }

  private Term bindCast(CastExpression cast) {
    String typeName =
        restoreText(cast.getColDataType().toString())
            .toUpperCase(Locale.ROOT)
            .replaceAll("\\s+", " ");
    return terms.shareValue(
        bindExpression(cast.getLeftExpression()),
        operand -> {
          Term converted =
              switch (typeName) {
                case "BIGINT", "LONG" -> Terms.createCast(operand, LONG);
                case "INTEGER", "INT" ->
                    createCall(LONG, "(long) Math.toIntExact($0)", Terms.createCast(operand, LONG));
                case "DOUBLE", "DOUBLE PRECISION" -> Terms.createCast(operand, DOUBLE);
                case "VARCHAR", "TEXT", "STRING" -> Terms.createCast(operand, STRING);
                case "BOOLEAN", "BOOL" -> Terms.createCast(operand, BOOLEAN);
                default ->
                    throw new ExpressionException(
                        "unsupported CAST type "
                            + quoteText(typeName)
                            + Suggestions.suggestName(
                                typeName,
                                List.of("BIGINT", "INTEGER", "DOUBLE", "VARCHAR", "BOOLEAN")));
              };
          return "TRY_CAST".equals(cast.keyword)
              ? new Term.Try(converted.type(), converted)
              : converted;
        });
  }

  private Term bindTrim(TrimFunction trim) {
    List<Term> arguments =
        Stream.of(trim.getExpression(), trim.getFromExpression())
            .filter(Objects::nonNull)
            .map(this::bindExpression)
            .toList();
    String name =
        switch (trim.getTrimSpecification()) {
          case LEADING -> "ltrim";
          case TRAILING -> "rtrim";
          case BOTH -> "trim";
          case null -> "trim";
        };
    return functions.createFunctionCall(
        name, trim.isUsingFromKeyword() ? arguments.reversed() : arguments);
  }

  private Term bindFunction(Function function) {
    ExpressionList<?> parameters = function.getParameters();
    String expectedText = function.getName() + "(" + Objects.toString(parameters, "") + ")";
    if (function.getName().equals("SUBSTRING")
        && function.getNamedParameters() != null
        && String.join(" ", function.getNamedParameters().getNames())
            .strip()
            .matches("FROM( FOR)?")) {
      parameters = function.getNamedParameters();
    } else if (!function.toString().equals(expectedText)) {
      // The call has a clause, such as DISTINCT, that must not be ignored.
      throw createUnsupportedError(function);
    }
    String name = syntax.getText(function.getName());
    if (name.equalsIgnoreCase("list_contains")) {
      return bindListContains(parameters);
    }
    List<Term> arguments = parameters == null ? List.of() : bindAll(parameters);
    Term call = functions.createFunctionCall(name, arguments);
    if (name.equalsIgnoreCase("starts_with") || name.equalsIgnoreCase("ends_with")) {
      removeBoundedUse(arguments.getFirst(), List.of(arguments.getLast()));
    } else if (name.equalsIgnoreCase("substring") || name.equalsIgnoreCase("substr")) {
      limitSubstringUses(arguments);
    } else if (name.equalsIgnoreCase("nullif") && arguments.getLast() instanceof Term.Literal) {
      valuesByNullIf.put(call, arguments.getFirst());
    }
    return call;
  }

  private Term bindListContains(@Nullable ExpressionList<?> parameters) {
    if (parameters != null
        && parameters.size() == 2
        && parameters.getFirst() instanceof Column column) {
      int index = resolveVariable(syntax.getText(column.getColumnName()));
      Scope.Variable list = scope.variables().get(index);
      if (list.isList()) {
        return SqlLists.createContains(index, list.type(), bindExpression(parameters.getLast()));
      }
    }
    throw new ExpressionException(
        "list_contains takes the name of a last_n or top_k feature, and a value");
  }

  private ExpressionException createUnsupportedError(Expression expression) {
    return new ExpressionException(
        "unsupported syntax: " + quoteText(restoreText(expression.toString())));
  }

  private String restoreText(String normalized) {
    return PLACEHOLDER
        .matcher(normalized)
        .replaceAll(
            match -> java.util.regex.Matcher.quoteReplacement(syntax.getText(match.group())));
  }
}

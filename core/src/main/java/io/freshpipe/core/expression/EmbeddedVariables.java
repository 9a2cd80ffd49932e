package io.freshpipe.core.expression;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.expression.operators.arithmetic.Concat;
import net.sf.jsqlparser.schema.Column;

/** Finds where the text of a variable can be in the result of an expression. */
public final class EmbeddedVariables {
  /** By ascending number of possible positions. */
  public enum Embedding {
    NONE,
    /** The result is the variable's value. */
    UNCHANGED,
    /** The whole result, perhaps trimmed or in another case. */
    CONVERTED,
    /** A part of the result that no ASCII letter or digit adjoins. */
    WORD,
    SUBSTRING
  }

  private final SqlSyntax syntax;
  private final String variableName;

  private EmbeddedVariables(SqlSyntax syntax, String variableName) {
    this.syntax = syntax;
    this.variableName = variableName;
  }

  /** {@code sql} must be a valid expression. */
  public static Embedding findEmbedding(String sql, String variableName) {
    SqlSyntax syntax = new SqlSyntax(sql);
    return new EmbeddedVariables(syntax, variableName).analyzeExpression(syntax.parse());
  }

  private Embedding analyzeExpression(Expression expression) {
    return switch (expression) {
      case Column column
          when syntax.getText(column.getColumnName()).equalsIgnoreCase(variableName) ->
          Embedding.UNCHANGED;
      case Concat concat -> analyzeConcatenation(flattenConcatenation(concat).toList());
      case TrimFunction trim ->
          analyzeConversion(
              trim.isUsingFromKeyword() ? trim.getFromExpression() : trim.getExpression());
      case Function function ->
          switch (syntax.getText(function.getName()).toLowerCase(Locale.ROOT)) {
            case "concat" -> analyzeConcatenation(listArguments(function));
            case "lower", "upper", "trim", "ltrim", "rtrim", "substring", "substr" ->
                analyzeConversion(listArguments(function).getFirst());
            default -> analyzeSelection(function);
          };
      default -> analyzeSelection(expression);
    };
  }

  private Embedding analyzeSelection(Expression expression) {
    return ReturnedVariables.listResults(syntax, expression).stream()
        .map(this::analyzeExpression)
        .reduce(Embedding.NONE, EmbeddedVariables::selectWider);
  }

  private Embedding analyzeConversion(Expression operand) {
    Embedding embedding = analyzeExpression(operand);
    return embedding == Embedding.UNCHANGED ? Embedding.CONVERTED : embedding;
  }

  private Embedding analyzeConcatenation(List<? extends Expression> operands) {
    Embedding widest = Embedding.NONE;
    for (int index = 0; index < operands.size(); index++) {
      Embedding embedding = analyzeExpression(operands.get(index));
      if (embedding != Embedding.NONE) {
        boolean isDelimited =
            (index == 0 || matchesLiteral(operands.get(index - 1), "(?s).*\\P{Alnum}"))
                && (index == operands.size() - 1
                    || matchesLiteral(operands.get(index + 1), "(?s)\\P{Alnum}.*"));
        widest =
            selectWider(
                widest, isDelimited ? selectWider(embedding, Embedding.WORD) : Embedding.SUBSTRING);
      }
    }
    return widest;
  }

  private boolean matchesLiteral(Expression expression, String regex) {
    return expression instanceof StringValue string
        && syntax.getText(string.getValue()).matches(regex);
  }

  private static Stream<Expression> flattenConcatenation(Expression expression) {
    return expression instanceof Concat concat
        ? Stream.of(concat.getLeftExpression(), concat.getRightExpression())
            .flatMap(EmbeddedVariables::flattenConcatenation)
        : Stream.of(expression);
  }

  private static List<? extends Expression> listArguments(Function function) {
    return function.getParameters() == null
        ? function.getNamedParameters()
        : function.getParameters();
  }

  public static Embedding selectWider(Embedding first, Embedding second) {
    return first.compareTo(second) >= 0 ? first : second;
  }
}

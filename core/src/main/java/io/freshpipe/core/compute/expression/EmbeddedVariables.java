package io.freshpipe.core.compute.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.expression.operators.arithmetic.Concat;
import net.sf.jsqlparser.schema.Column;

/** Finds where the text of a variable can be in the result of an expression. */
public final class EmbeddedVariables {
  /**
   * One side of a variable's text.
   *
   * @param literal the constant text that adjoins the variable
   * @param isAnchored whether the result has no text beyond {@code literal}
   */
  public record Boundary(String literal, boolean isAnchored) {
    static final Boundary EDGE = new Boundary("", true);
    static final Boundary UNKNOWN = new Boundary("", false);

    public boolean isUnknown() {
      return equals(UNKNOWN);
    }
  }

  /** What an expression may do to a variable's text. */
  public enum Conversion {
    NONE,
    TRIM,
    CASE_OR_TRIM;

    Conversion withTrim() {
      return this == NONE ? TRIM : this;
    }
  }

  /** One occurrence of a variable in a result. */
  public record Embedding(Boundary start, Boundary end, Conversion conversion) {
    public static final Embedding UNCHANGED =
        new Embedding(Boundary.EDGE, Boundary.EDGE, Conversion.NONE);
  }

  private final SqlSyntax syntax;
  private final String variableName;

  private EmbeddedVariables(SqlSyntax syntax, String variableName) {
    this.syntax = syntax;
    this.variableName = variableName;
  }

  /** {@code sql} must be a valid expression. */
  public static List<Embedding> listEmbeddings(String sql, String variableName) {
    SqlSyntax syntax = new SqlSyntax(sql);
    return new EmbeddedVariables(syntax, variableName)
        .analyzeExpression(syntax.parse())
        .distinct()
        .toList();
  }

  private Stream<Embedding> analyzeExpression(Expression expression) {
    return switch (expression) {
      case Column column
          when syntax.getText(column.getColumnName()).equalsIgnoreCase(variableName) ->
          Stream.of(Embedding.UNCHANGED);
      case Concat concat -> analyzeConcatenation(flattenConcatenation(concat).toList());
      case TrimFunction trim -> {
        List<Expression> operands =
            Stream.of(trim.getExpression(), trim.getFromExpression())
                .filter(Objects::nonNull)
                .toList();
        yield analyzeTrim(trim.isUsingFromKeyword() ? operands.reversed() : operands);
      }
      case Function function ->
          switch (syntax.getText(function.getName()).toLowerCase(Locale.ROOT)) {
            case "concat" -> analyzeConcatenation(listArguments(function));
            case "lower", "upper" ->
                analyzeExpression(listArguments(function).getFirst())
                    .map(
                        inner ->
                            new Embedding(inner.start(), inner.end(), Conversion.CASE_OR_TRIM));
            case "trim", "ltrim", "rtrim" -> analyzeTrim(listArguments(function));
            case "substring", "substr" -> analyzeTruncation(listArguments(function).getFirst());
            default -> analyzeSelection(function);
          };
      default -> analyzeSelection(expression);
    };
  }

  private Stream<Embedding> analyzeSelection(Expression expression) {
    return ReturnedVariables.listResults(syntax, expression).stream()
        .flatMap(this::analyzeExpression);
  }

  /** {@code arguments} are the text and, optionally, the characters to remove instead of spaces. */
  private Stream<Embedding> analyzeTrim(List<? extends Expression> arguments) {
    if (arguments.size() > 1) {
      return analyzeTruncation(arguments.getFirst());
    }
    List<Embedding> embeddings = new ArrayList<>();
    for (Embedding inner : analyzeExpression(arguments.getFirst()).distinct().toList()) {
      for (Boundary start : listTrimmedBoundaries(inner.start(), "\\A\\p{Zs}+")) {
        for (Boundary end : listTrimmedBoundaries(inner.end(), "\\p{Zs}+\\z")) {
          embeddings.add(new Embedding(start, end, inner.conversion().withTrim()));
        }
      }
    }
    return embeddings.stream();
  }

  /** If a trim removes the outer spaces of a literal, the result has no text beyond it. */
  private static List<Boundary> listTrimmedBoundaries(Boundary boundary, String outerSpaceRegex) {
    String literal = boundary.literal().replaceFirst(outerSpaceRegex, "");
    return literal.equals(boundary.literal())
        ? List.of(boundary)
        : List.of(boundary, new Boundary(literal, true));
  }

  /** The result may lack any part of the text beside the variable. */
  private Stream<Embedding> analyzeTruncation(Expression operand) {
    return analyzeExpression(operand)
        .map(
            inner ->
                new Embedding(
                    inner.start().equals(Boundary.EDGE) ? Boundary.EDGE : Boundary.UNKNOWN,
                    inner.end().equals(Boundary.EDGE) ? Boundary.EDGE : Boundary.UNKNOWN,
                    inner.conversion().withTrim()));
  }

  private Stream<Embedding> analyzeConcatenation(List<? extends Expression> operands) {
    List<Embedding> embeddings = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      for (Embedding inner : analyzeExpression(operands.get(index)).distinct().toList()) {
        embeddings.add(
            new Embedding(
                extendBoundary(inner.start(), operands.subList(0, index).reversed(), true),
                extendBoundary(inner.end(), operands.subList(index + 1, operands.size()), false),
                inner.conversion()));
      }
    }
    return embeddings.stream();
  }

  /** {@code neighbors} are the operands on that side, by ascending distance from the variable. */
  private Boundary extendBoundary(
      Boundary inner, List<? extends Expression> neighbors, boolean isStart) {
    if (!inner.isAnchored()) {
      return inner;
    }
    StringBuilder literal = new StringBuilder(inner.literal());
    for (Expression neighbor : neighbors) {
      if (!(neighbor instanceof StringValue string)) {
        return new Boundary(literal.toString(), false);
      }
      literal.insert(isStart ? 0 : literal.length(), syntax.getText(string.getValue()));
    }
    return new Boundary(literal.toString(), true);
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
}

package io.freshpipe.core.compute.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;

/** Finds the variables that an expression selects or casts, without a computation. */
public final class ReturnedVariables {
  private final SqlSyntax syntax;
  private final String variableName;

  private ReturnedVariables(SqlSyntax syntax, String variableName) {
    this.syntax = syntax;
    this.variableName = variableName;
  }

  /** Returns whether the valid expression {@code sql} can return {@code variableName}'s value. */
  public static boolean mayReturnVariable(String sql, String variableName) {
    SqlSyntax syntax = new SqlSyntax(sql);
    return new ReturnedVariables(syntax, variableName).testExpression(syntax.parse());
  }

  private boolean testExpression(Expression expression) {
    return expression instanceof Column column
        ? syntax.getText(column.getColumnName()).equalsIgnoreCase(variableName)
        : listResults(syntax, expression).stream().anyMatch(this::testExpression);
  }

  /** Returns the operands of which one is the value of {@code expression}. */
  static List<? extends Expression> listResults(SqlSyntax syntax, Expression expression) {
    return switch (expression) {
      case ParenthesedExpressionList<?> list -> list;
      case CastExpression cast -> List.of(cast.getLeftExpression());
      case WhenClause clause -> List.of(clause.getThenExpression());
      case CaseExpression cases -> {
        List<Expression> results = new ArrayList<>(cases.getWhenClauses());
        if (cases.getElseExpression() != null) {
          results.add(cases.getElseExpression());
        }
        yield results;
      }
      case Function function when function.getParameters() != null ->
          switch (syntax.getText(function.getName()).toLowerCase(Locale.ROOT)) {
            case "coalesce", "ifnull", "least", "greatest" -> function.getParameters();
            case "nullif" -> function.getParameters().subList(0, 1);
            case "if" -> function.getParameters().subList(1, function.getParameters().size());
            default -> List.of();
          };
      default -> List.of();
    };
  }
}

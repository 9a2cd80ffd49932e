package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles a view's derived features in order, one in each step. */
public final class DerivedCompiler {
  private final ViewDefinition view;
  private final List<CompiledExpression> expressions = new ArrayList<>();
  private Scope scope;

  /** {@code resultTypes} has each feature's {@link ViewScopes#getResultType}. */
  public DerivedCompiler(
      ViewDefinition view, List<FieldType> resultTypes, @Nullable TimeZoneRules timeZones) {
    this.view = view;
    scope =
        ViewScopes.createDerivedScope(view.features(), resultTypes, view.request())
            .withTimeZones(timeZones);
  }

  /** Compiles one derived feature, or returns false if none is left. */
  public boolean compileNext() {
    if (expressions.size() == view.derived().size()) {
      return false;
    }
    ViewDefinition.Derived derived = view.derived().get(expressions.size());
    expressions.add(ExpressionCompiler.compile(derived.expression(), scope));
    scope = scope.addVariable(derived.name(), expressions.getLast().getType());
    return true;
  }

  public List<CompiledExpression> getExpressions() {
    return List.copyOf(expressions);
  }
}

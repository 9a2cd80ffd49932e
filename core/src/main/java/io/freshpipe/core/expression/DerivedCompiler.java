package io.freshpipe.core.expression;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.List;

/** Compiles a view's derived features in order, one in each step. */
public final class DerivedCompiler {
  private final ViewDefinition view;
  private final List<CompiledExpression> expressions = new ArrayList<>();
  private Scope scope;

  /** {@code resultTypes} has each feature's {@link ViewScopes#getResultType}. */
  public DerivedCompiler(ViewDefinition view, List<FieldType> resultTypes) {
    this.view = view;
    scope = ViewScopes.createDerivedScope(view.features(), resultTypes, view.request());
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

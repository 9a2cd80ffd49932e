package io.freshpipe.core.serving.index;

import io.freshpipe.core.compute.expression.DerivedCompiler;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.core.compute.feature.AnswerComposer;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates an {@link AnswerComposer} in slices of one expression each. */
public final class ComposerCompiler {
  private final ViewEntry view;
  private final Catalog catalog;
  private final List<FieldType> resultTypes = new ArrayList<>();
  private @Nullable DerivedCompiler derived;

  ComposerCompiler(ViewEntry view, Catalog catalog) {
    this.view = view;
    this.catalog = catalog;
  }

  /** Runs all slices. */
  public static AnswerComposer compile(ViewEntry view, Catalog catalog) {
    ComposerCompiler compiler = new ComposerCompiler(view, catalog);
    AnswerComposer composer = null;
    while (composer == null) {
      composer = compiler.runSlice();
    }
    return composer;
  }

  /** Returns null until the last slice. */
  @Nullable AnswerComposer runSlice() {
    ViewDefinition definition = view.definition();
    if (definition.derived().isEmpty()) {
      return new AnswerComposer(view, catalog, List.of());
    }
    if (resultTypes.size() < definition.features().size()) {
      resultTypes.add(
          ViewScopes.analyzeResultType(definition.features().get(resultTypes.size()), catalog));
      return null;
    }
    if (derived == null) {
      derived =
          new DerivedCompiler(
              definition, resultTypes, catalog.getEvaluationRules().findNewestTimeZones());
    }
    return derived.compileNext()
        ? null
        : new AnswerComposer(view, catalog, derived.getExpressions());
  }
}

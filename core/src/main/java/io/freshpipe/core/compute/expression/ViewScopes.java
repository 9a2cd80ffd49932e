package io.freshpipe.core.compute.expression;

import io.freshpipe.core.compute.expression.Scope.Variable;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scopes of a view's expressions, and the types of its features. */
public final class ViewScopes {
  public static final String EVENT_TIME = "event_time";
  public static final String EVALUATED_AT = "evaluated_at";
  public static final String REQUEST_PREFIX = "request.";
  public static final int NO_RETAINED_FIELD = CompiledExpression.NO_INPUT;
  public static final int RETAINED_EVENT_TIME = CompiledExpression.TIME_INPUT;

  private ViewScopes() {}

  /**
   * Returns the index of the field whose newest value {@code feature} keeps past retention, {@link
   * #RETAINED_EVENT_TIME} or {@link #NO_RETAINED_FIELD}. This parses SQL, so cache the result.
   */
  public static int findRetainedField(Feature feature, StreamSchema stream) {
    String value = feature.value();
    return value == null || feature.windowMillis() != ViewDefinition.UNBOUNDED_WINDOW
        ? NO_RETAINED_FIELD
        : ExpressionCompiler.analyze(value, createStreamScope(stream)).plainInputIndex();
  }

  /** Returns the scope of {@code value} and {@code where}. Indexes are field indexes. */
  public static Scope createStreamScope(StreamSchema stream) {
    List<Variable> variables = new ArrayList<>();
    for (StreamSchema.Field field : stream.fields()) {
      int failureIndex = stream.findFailureIndex(variables.size());
      variables.add(new Variable(field.name(), field.type(), /* isList= */ false, failureIndex));
    }
    return new Scope(variables, EVENT_TIME);
  }

  /**
   * Returns the scope of a view's first derived feature. It has the features and then the request
   * fields. Each derived feature joins the scope of the later ones through {@link
   * Scope#addVariable}.
   *
   * @param resultTypes each feature's {@link #getResultType}
   */
  public static Scope createDerivedScope(
      List<Feature> features, List<FieldType> resultTypes, List<StreamSchema.Field> request) {
    List<Variable> variables = new ArrayList<>();
    for (int i = 0; i < features.size(); i++) {
      Feature feature = features.get(i);
      variables.add(
          new Variable(feature.name(), resultTypes.get(i), feature.function().returnsList()));
    }
    request.forEach(
        field -> variables.add(new Variable(REQUEST_PREFIX + field.name(), field.type())));
    return new Scope(variables, EVALUATED_AT);
  }

  /**
   * Compiles a view's derived features, in order, with the time zone rules of this JDK.
   *
   * @param resultTypes each feature's {@link #getResultType}
   */
  public static List<CompiledExpression> compileDerived(
      ViewDefinition view, List<FieldType> resultTypes) {
    DerivedCompiler compiler = new DerivedCompiler(view, resultTypes, null);
    while (compiler.compileNext()) {}
    return compiler.getExpressions();
  }

  /** Returns each feature's {@link #getResultType}. This parses SQL. */
  public static List<FieldType> analyzeResultTypes(ViewDefinition view, Catalog catalog) {
    return view.features().stream().map(feature -> analyzeResultType(feature, catalog)).toList();
  }

  public static FieldType analyzeResultType(Feature feature, Catalog catalog) {
    String value = feature.value();
    Scope scope = createStreamScope(Objects.requireNonNull(catalog.findStream(feature.streamId())));
    return getResultType(
        feature.function(), value == null ? null : ExpressionCompiler.analyze(value, scope).type());
  }

  /**
   * Returns the type of a function's result; for a list, that of its elements.
   *
   * @param valueType the type of {@code value}, or null if the feature has none
   * @throws ExpressionException if the function does not accept {@code valueType}
   */
  public static FieldType getResultType(FeatureFunction function, @Nullable FieldType valueType) {
    if (function == FeatureFunction.COUNT) {
      return FieldType.LONG;
    }
    String name = function.name().toLowerCase(Locale.ROOT);
    if (valueType == null) {
      throw new ExpressionException("function " + name + " requires 'value'");
    }
    return switch (function) {
      case COUNT, COUNT_DISTINCT -> FieldType.LONG;
      case MIN, MAX, FIRST, LAST, LAST_N, TOP_K -> valueType;
      case SUM, QUANTILE -> requireNumeric(name, valueType);
      case AVG, STDDEV, DECAYED_SUM -> {
        requireNumeric(name, valueType);
        yield FieldType.DOUBLE;
      }
    };
  }

  private static FieldType requireNumeric(String functionName, FieldType valueType) {
    if (valueType != FieldType.LONG && valueType != FieldType.DOUBLE) {
      throw new ExpressionException(
          "function "
              + functionName
              + " requires a long or double value, but the value is "
              + valueType.name().toLowerCase(Locale.ROOT)
              + "; convert it with CAST(... AS BIGINT)");
    }
    return valueType;
  }
}

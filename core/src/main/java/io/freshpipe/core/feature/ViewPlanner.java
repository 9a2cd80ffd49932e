package io.freshpipe.core.feature;

import io.freshpipe.core.expression.CompiledExpression;
import io.freshpipe.core.expression.ExpressionCompiler;
import io.freshpipe.core.expression.Scope;
import io.freshpipe.core.expression.ViewScopes;
import io.freshpipe.core.feature.FeaturePlan.TotalPlan;
import io.freshpipe.core.feature.ViewProgram.SectionPlan;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a view's features to shared expressions, inputs and row sections. The result depends only
 * on the definition and the field types, and is part of the row format.
 */
final class ViewPlanner {
  final List<SectionPlan> sections = new ArrayList<>();
  final List<TotalPlan> totals = new ArrayList<>();
  final List<FeaturePlan> features = new ArrayList<>();
  final List<FieldType> resultTypes = new ArrayList<>();

  private final ViewDefinition view;
  private final Catalog catalog;
  private final Map<Integer, StreamPlanner> streams = new LinkedHashMap<>();
  private final Map<SectionKey, Integer> sectionIndexes = new HashMap<>();
  private final Map<Integer, BucketLayout> layoutsBySection = new HashMap<>();

  /** Identifies a shared section: a distinct counter, or with a null input a bucket series. */
  private record SectionKey(int streamId, long resolutionMillis, @Nullable Input input) {}

  private static final class StreamPlanner {
    final int streamId;
    final int index;
    final Scope scope;
    final Map<String, Integer> expressionIndexes = new HashMap<>();
    final List<CompiledExpression> expressions = new ArrayList<>();
    final List<Input> inputs = new ArrayList<>();
    final BitSet valueInputs = new BitSet();

    StreamPlanner(StreamSchema schema, int index) {
      streamId = schema.id();
      this.index = index;
      scope = ViewScopes.createStreamScope(schema);
    }

    int addExpression(@Nullable String sql) {
      if (sql == null) {
        return Input.NONE;
      }
      return expressionIndexes.computeIfAbsent(
          sql,
          _ -> {
            expressions.add(ExpressionCompiler.compile(sql, scope));
            return expressions.size() - 1;
          });
    }

    Input addInput(Feature feature) {
      int whereIndex = addExpression(feature.where());
      int valueIndex = addExpression(feature.value());
      for (Input input : inputs) {
        if (input.whereIndex() == whereIndex && input.valueIndex() == valueIndex) {
          return input;
        }
      }
      FieldType type =
          valueIndex == Input.NONE ? FieldType.LONG : expressions.get(valueIndex).getType();
      inputs.add(new Input(inputs.size(), whereIndex, valueIndex, type));
      return inputs.getLast();
    }
  }

  ViewPlanner(ViewDefinition view, Catalog catalog) {
    this.view = view;
    this.catalog = catalog;
    for (Feature feature : view.features()) {
      features.add(planFeature(feature));
    }
  }

  StreamPlan[] createStreamPlans() {
    return streams.values().stream()
        .map(
            stream ->
                new StreamPlan(
                    stream.streamId,
                    stream.index,
                    stream.expressions,
                    stream.inputs,
                    stream.valueInputs))
        .toArray(StreamPlan[]::new);
  }

  private FeaturePlan planFeature(Feature feature) {
    StreamPlanner stream = streams.computeIfAbsent(feature.streamId(), this::createStreamPlanner);
    Input input = stream.addInput(feature);
    FeatureFunction function = feature.function();
    resultTypes.add(
        ViewScopes.getResultType(function, feature.value() == null ? null : input.type()));
    if (function != FeatureFunction.COUNT) {
      stream.valueInputs.set(input.index());
    }
    Window window = new Window(feature.windowMillis(), feature.resolutionMillis());
    return switch (function) {
      case COUNT, SUM, AVG, MIN, MAX, STDDEV, FIRST -> planBucketed(feature, stream, input, window);
      case LAST, LAST_N -> {
        boolean isList = function == FeatureFunction.LAST_N;
        int limit = isList ? feature.limit() : 1;
        int index = addSection(stream, () -> new RecentValues(input, window, limit));
        yield new FeaturePlan.Recent(index, isList);
      }
      case COUNT_DISTINCT -> {
        Window longest =
            findLongestWindow(
                feature,
                other -> other.function() == function && stream.addInput(other).equals(input));
        int index =
            sectionIndexes.computeIfAbsent(
                new SectionKey(feature.streamId(), feature.resolutionMillis(), input),
                _ -> addSection(stream, () -> new DistinctCounter(input, longest)));
        yield new FeaturePlan.Distinct(index, window);
      }
    };
  }

  private FeaturePlan planBucketed(
      Feature feature, StreamPlanner stream, Input input, Window window) {
    SectionKey key = new SectionKey(feature.streamId(), feature.resolutionMillis(), null);
    int sectionIndex = sectionIndexes.computeIfAbsent(key, _ -> addSeries(feature, stream));
    BucketLayout layout = Objects.requireNonNull(layoutsBySection.get(sectionIndex));
    TotalPlan total = new TotalPlan(sectionIndex, window, layout);
    if (!totals.contains(total)) {
      totals.add(total);
    }
    BucketLayout.Group group = layout.addGroup(input);
    Accumulator accumulator =
        feature.function() == FeatureFunction.COUNT
            ? null
            : layout.addAccumulator(group, feature.function(), feature.resolutionMillis());
    return new FeaturePlan.Bucketed(
        feature.function(), totals.indexOf(total), group.countColumn, accumulator);
  }

  private int addSeries(Feature feature, StreamPlanner stream) {
    BucketLayout layout = new BucketLayout();
    Window longest = findLongestWindow(feature, other -> isBucketed(other.function()));
    int index = addSection(stream, () -> new BucketSeries(layout, longest));
    layoutsBySection.put(index, layout);
    return index;
  }

  private int addSection(StreamPlanner stream, Supplier<RowSection> factory) {
    sections.add(new SectionPlan(stream.index, factory));
    return sections.size() - 1;
  }

  /** Searches the features with the stream and resolution of {@code feature}. */
  private Window findLongestWindow(Feature feature, Predicate<Feature> sharesSection) {
    long windowMillis = feature.windowMillis();
    for (Feature other : view.features()) {
      if (other.streamId() == feature.streamId()
          && other.resolutionMillis() == feature.resolutionMillis()
          && sharesSection.test(other)) {
        windowMillis = Math.max(windowMillis, other.windowMillis());
      }
    }
    return new Window(windowMillis, feature.resolutionMillis());
  }

  private StreamPlanner createStreamPlanner(int streamId) {
    StreamSchema schema = catalog.findStream(streamId);
    if (schema == null) {
      throw new IllegalArgumentException(
          "view " + view.name() + " uses stream id " + streamId + ", which is not in the catalog");
    }
    return new StreamPlanner(schema, streams.size());
  }

  private static boolean isBucketed(FeatureFunction function) {
    return switch (function) {
      case COUNT, SUM, AVG, MIN, MAX, STDDEV, FIRST -> true;
      case LAST, LAST_N, COUNT_DISTINCT -> false;
    };
  }
}

package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.core.compute.feature.FeaturePlan.ExtensionPlan;
import io.freshpipe.core.compute.feature.FeaturePlan.TotalPlan;
import io.freshpipe.core.compute.feature.ViewProgram.SectionPlan;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a view's features to shared expressions, inputs and row sections. The result depends only
 * on the definition and the field types, and is part of the row format. Features are planned from
 * the longest window to the shortest, so the first user of anything shared determines its window.
 */
final class ViewPlanner {
  final List<SectionPlan> sections = new ArrayList<>();
  final List<TotalPlan> totals = new ArrayList<>();
  final FeaturePlan[] features;
  final FieldType[] resultTypes;
  final int firstExtensionSectionIndex;
  final List<ExtensionPlan> extensions = new ArrayList<>();

  private final ProgramCompiler compiler;
  private final Map<Integer, StreamPlanner> streams = new LinkedHashMap<>();
  private final Map<SectionKey, Integer> sectionIndexes = new HashMap<>();
  private final Map<CountKey, Integer> countSectionIndexes = new HashMap<>();
  private final Map<Integer, BucketLayout> layoutsBySection = new HashMap<>();
  private final Map<Integer, Map<Window, Supplier<RowSection>>> answerFactories = new HashMap<>();

  /** Identifies a shared section: a distinct counter, or with a null input a bucket series. */
  private record SectionKey(int streamId, long resolutionMillis, @Nullable Input input) {}

  private record CountKey(int streamId, FeatureFunction function, Input input, Window window) {}

  private record InputKey(
      int whereIndex,
      int valueIndex,
      long minEventTime,
      long minOrderTime,
      ExpiredRecords expiredRecords,
      boolean keepsNulls) {}

  private final class StreamPlanner {
    final int streamId;
    final int index;
    final LegacyOrder legacyOrder;
    final boolean isTable;
    final Map<String, Integer> operandIndexes = new HashMap<>();
    final List<StreamPlan.Operand> operands = new ArrayList<>();
    final BitSet sectionIndexes = new BitSet();
    final List<Input> inputs = new ArrayList<>();
    final Map<InputKey, Input> inputsByKey = new HashMap<>();
    final BitSet valueInputs = new BitSet();
    final BitSet extensionSectionIndexes = new BitSet();
    int failureSectionIndex = ExtensionPlan.NO_SECTION;

    StreamPlanner(StreamSchema schema, int index) {
      streamId = schema.id();
      isTable = schema.isTable();
      legacyOrder = Objects.requireNonNull(schema.legacyOrder());
      this.index = index;
    }

    int addOperand(@Nullable String sql, long maxAge) {
      if (sql == null) {
        return Input.NONE;
      }
      return operandIndexes.computeIfAbsent(
          sql,
          _ -> {
            CompiledExpression expression = compiler.compileExpression(streamId, sql);
            operands.add(
                isTable
                    ? new StreamPlan.Operand(
                        expression, FieldType.STRING, CompiledExpression.NO_INPUT, maxAge)
                    : new StreamPlan.Operand(expression, maxAge));
            return operands.size() - 1;
          });
    }

    Input addInput(Feature feature) {
      long maxAge = Window.of(feature).computeMaxAge();
      int whereIndex = addOperand(feature.where(), maxAge);
      int valueIndex = addOperand(feature.value(), maxAge);
      FieldType type = valueIndex == Input.NONE ? FieldType.LONG : operands.get(valueIndex).type();
      long minEventTime =
          feature.minEventTime() == ViewDefinition.NO_MIN_EVENT_TIME
              ? Long.MIN_VALUE
              : feature.minEventTime();
      // Retention selects the value that it keeps for a windowless last by order time.
      long minOrderTime = Window.of(feature).isUnbounded() ? minEventTime : Long.MIN_VALUE;
      return inputsByKey.computeIfAbsent(
          new InputKey(
              whereIndex,
              valueIndex,
              minEventTime,
              minOrderTime,
              feature.getExpiredRecords(),
              feature.keepsNulls()),
          _ -> {
            inputs.add(
                new Input(
                    inputs.size(),
                    whereIndex,
                    valueIndex,
                    type,
                    maxAge,
                    minEventTime,
                    minOrderTime,
                    feature.getExpiredRecords(),
                    feature.keepsNulls()));
            return inputs.getLast();
          });
    }

    boolean canFail(int operandIndex) {
      return operandIndex != Input.NONE
          && operands.get(operandIndex).fieldIndex() == CompiledExpression.NO_INPUT;
    }
  }

  ViewPlanner(ViewDefinition view, ProgramCompiler compiler) {
    this.compiler = compiler;
    List<Feature> definitions = view.features();
    features = new FeaturePlan[definitions.size()];
    resultTypes = new FieldType[definitions.size()];
    IntStream.range(0, features.length)
        .boxed()
        .sorted(Comparator.comparingLong(i -> -Window.of(definitions.get(i)).computeMaxAge()))
        .forEachOrdered(i -> features[i] = planFeature(i, definitions.get(i)));
    firstExtensionSectionIndex = sections.size();
    // These sections come last, so a row without extensions has no bytes for them.
    definitions.forEach(feature -> extensions.add(planExtensions(feature, view.entityId())));
  }

  StreamPlan[] createStreamPlans() {
    return streams.values().stream()
        .map(
            stream ->
                new StreamPlan(
                    stream.index,
                    compiler.compileGroupBy(stream.streamId),
                    stream.operands,
                    stream.inputs,
                    stream.valueInputs,
                    stream.sectionIndexes,
                    stream.extensionSectionIndexes,
                    compiler.getStream(stream.streamId)))
        .toArray(StreamPlan[]::new);
  }

  /** A section has an {@link AnswerSection} if all of its features have one window. */
  List<SectionPlan> planAnswerSections() {
    List<SectionPlan> plans = new ArrayList<>(sections);
    answerFactories.forEach(
        (index, factoriesByWindow) -> {
          if (factoriesByWindow.size() == 1) {
            plans.set(
                index,
                new SectionPlan(
                    plans.get(index).maxAge(), factoriesByWindow.values().iterator().next()));
          }
        });
    return List.copyOf(plans);
  }

  private void addAnswerFactory(int sectionIndex, Window window, Supplier<RowSection> factory) {
    answerFactories.computeIfAbsent(sectionIndex, _ -> new HashMap<>()).put(window, factory);
  }

  private FeaturePlan planFeature(int featureIndex, Feature feature) {
    StreamPlanner stream = streams.computeIfAbsent(feature.streamId(), this::createStreamPlanner);
    Input input = stream.addInput(feature);
    FeatureFunction function = feature.function();
    resultTypes[featureIndex] =
        ViewScopes.getResultType(function, feature.value() == null ? null : input.type());
    if (function != FeatureFunction.COUNT) {
      stream.valueInputs.set(input.index());
    }
    Window window = Window.of(feature);
    if (stream.isTable) {
      return new FeaturePlan.TableRow(addSection(stream, window, () -> new TableRows(input)));
    }
    return switch (function) {
      case COUNT, SUM, AVG, MIN, MAX, STDDEV, FIRST -> planBucketed(feature, stream, input, window);
      case LAST, LAST_N -> {
        boolean isList = function == FeatureFunction.LAST_N;
        int limit = isList ? feature.limit() : 1;
        int index = addSection(stream, window, () -> new RecentValues(input, window, limit));
        yield new FeaturePlan.Recent(index, isList, limit);
      }
      case COUNT_DISTINCT -> {
        int index =
            sectionIndexes.computeIfAbsent(
                new SectionKey(feature.streamId(), feature.resolutionMillis(), input),
                _ -> addSection(stream, window, () -> new DistinctCounter(input, window)));
        addAnswerFactory(index, window, () -> new DistinctAnswer(input, window));
        yield new FeaturePlan.Distinct(index, window);
      }
      case QUANTILE ->
          new FeaturePlan.Quantile(
              shareSection(feature, stream, () -> new QuantileHistogram(input, window)),
              BigDecimal.valueOf(feature.quantile()));
      case TOP_K ->
          new FeaturePlan.Frequent(
              shareSection(feature, stream, () -> new FrequentValues(input, window)),
              feature.limit());
      case DECAYED_SUM -> planDecayedSum(feature, stream, input, window);
    };
  }

  /** Returns the section of all features with this one's function, input and window. */
  private int shareSection(Feature feature, StreamPlanner stream, Supplier<RowSection> factory) {
    Window window = Window.of(feature);
    return countSectionIndexes.computeIfAbsent(
        new CountKey(feature.streamId(), feature.function(), stream.addInput(feature), window),
        _ -> addSection(stream, window, factory));
  }

  private ExtensionPlan planExtensions(Feature feature, int entityId) {
    StreamPlanner stream = Objects.requireNonNull(streams.get(feature.streamId()));
    Input input = stream.addInput(feature);
    Window window = Window.of(feature);
    if (stream.isTable) {
      return new ExtensionPlan(
          input, window, ExtensionPlan.NO_SECTION, ExtensionPlan.NO_SECTION, stream.legacyOrder);
    }
    boolean canFail = stream.canFail(input.whereIndex()) || stream.canFail(input.valueIndex());
    if (canFail && stream.failureSectionIndex == ExtensionPlan.NO_SECTION) {
      // The first input has the longest window.
      Input[] inputs = stream.inputs.toArray(Input[]::new);
      stream.failureSectionIndex =
          addExtensionSection(stream, inputs[0].maxAge(), () -> new FailureTimes(inputs));
    }
    long maxAge = window.computeMaxAge();
    StreamSchema.KeyBinding key = compiler.getStream(feature.streamId()).findKey(entityId);
    boolean isAddedKey = key != null && key.addedTime() != 0;
    int cappedSectionIndex =
        switch (feature.function()) {
          case FIRST ->
              addExtensionSection(
                  stream, maxAge, () -> new CappedValues(input, window, 1, true, false));
          case LAST ->
              addExtensionSection(
                  stream, maxAge, () -> new CappedValues(input, window, 1, false, isAddedKey));
          case LAST_N ->
              addExtensionSection(
                  stream,
                  maxAge,
                  () -> new CappedValues(input, window, feature.limit(), false, isAddedKey));
          default -> ExtensionPlan.NO_SECTION;
        };
    return new ExtensionPlan(
        input,
        window,
        cappedSectionIndex,
        canFail ? stream.failureSectionIndex : ExtensionPlan.NO_SECTION,
        stream.legacyOrder);
  }

  private int addExtensionSection(StreamPlanner stream, long maxAge, Supplier<RowSection> factory) {
    stream.extensionSectionIndexes.set(sections.size());
    sections.add(new SectionPlan(maxAge, factory));
    return sections.size() - 1;
  }

  private FeaturePlan planBucketed(
      Feature feature, StreamPlanner stream, Input input, Window window) {
    SectionKey key = new SectionKey(feature.streamId(), feature.resolutionMillis(), null);
    int sectionIndex = sectionIndexes.computeIfAbsent(key, _ -> addSeries(stream, window));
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

  private FeaturePlan planDecayedSum(
      Feature feature, StreamPlanner stream, Input input, Window window) {
    int sectionIndex = addSeries(stream, window);
    BucketLayout layout = Objects.requireNonNull(layoutsBySection.get(sectionIndex));
    totals.add(new TotalPlan(sectionIndex, window, layout));
    BucketLayout.Group group = layout.addGroup(input);
    return new FeaturePlan.Bucketed(
        feature.function(),
        totals.size() - 1,
        group.countColumn,
        layout.addDecayedSum(group, feature.halfLifeMillis()));
  }

  private int addSeries(StreamPlanner stream, Window window) {
    BucketLayout layout = new BucketLayout(compiler.hasExactSums());
    int index = addSection(stream, window, () -> new BucketSeries(layout, window));
    layoutsBySection.put(index, layout);
    return index;
  }

  private int addSection(StreamPlanner stream, Window window, Supplier<RowSection> factory) {
    stream.sectionIndexes.set(sections.size());
    sections.add(new SectionPlan(window.computeMaxAge(), factory));
    return sections.size() - 1;
  }

  private StreamPlanner createStreamPlanner(int streamId) {
    return new StreamPlanner(compiler.getStream(streamId), streams.size());
  }
}

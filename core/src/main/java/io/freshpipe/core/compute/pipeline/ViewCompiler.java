package io.freshpipe.core.compute.pipeline;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;
import static io.freshpipe.core.compute.expression.Suggestions.suggestName;
import static io.freshpipe.core.compute.pipeline.PipelineCompiler.formatDuration;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.ExpressionCompiler.Analysis;
import io.freshpipe.core.compute.expression.ExpressionException;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.TimeZoneDatabase;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.RetentionGrowth;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks one view of a pipeline file against the streams, and resolves its defaults. */
final class ViewCompiler {
  private static final int MAX_FEATURES = 1024;
  private static final int MAX_LIST_LENGTH = 1000;
  private static final int DEFAULT_BUCKET_COUNT = 30;
  private static final int MAX_RETENTION_COMBINATIONS = 256;

  private final Catalog catalog;
  private final Map<Integer, Long> retentionsByStreamId;
  // For each extended stream whose retention is a feature's window, the values that it has had.
  private final Map<Integer, List<Long>> possibleRetentions = new TreeMap<>();
  private final Diagnostics diagnostics;
  private final YamlValue.Section section;
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final List<Feature> features = new ArrayList<>();
  private final List<FieldType> resultTypes = new ArrayList<>();

  private enum NullPolicy {
    SKIP,
    KEEP
  }

  /**
   * {@code retentionsByStreamId} replaces the retentions from which features take their windows.
   */
  ViewCompiler(
      Catalog catalog,
      YamlValue view,
      Diagnostics diagnostics,
      Map<Integer, Long> retentionsByStreamId) {
    this.retentionsByStreamId = retentionsByStreamId;
    this.catalog = catalog;
    this.diagnostics = diagnostics;
    section = view.readSection("version", "entity", "group_by", "request", "features", "derived");
  }

  /** Returns the definition with the next view id. It is incomplete if an error was recorded. */
  ViewDefinition compile() {
    KeyBinding entity = resolveEntity(section.getValue("entity"));
    List<YamlValue> entries = section.getValue("features").readEntries(MAX_FEATURES);
    if (entries.isEmpty()) {
      throw section.getValue("features").createError("a view requires at least one feature");
    }
    entries.forEach(feature -> diagnostics.runStep(() -> addFeature(feature, entity.entity())));
    List<StreamSchema.Field> request = compileRequest();
    // After an invalid feature, a derived feature that names it would report a second error.
    List<Derived> derived = features.size() == entries.size() ? compileDerived(request) : List.of();
    return new ViewDefinition(
        catalog.nextViewId(),
        section.value().getName(),
        section.getValue("version").readPositiveInt(Integer.MAX_VALUE),
        entity.entityId(),
        entity.entity(),
        List.copyOf(features),
        derived,
        compileGroupBy(),
        request);
  }

  /**
   * Returns what the text meant under each combination of retentions. It follows {@link #compile}.
   */
  Stream<ViewDefinition> compileForFormerRetentions() {
    List<Map<Integer, Long>> combinations = List.of(Map.of());
    for (Map.Entry<Integer, List<Long>> stream : possibleRetentions.entrySet()) {
      List<Map<Integer, Long>> extended = new ArrayList<>();
      for (Map<Integer, Long> combination : combinations) {
        for (long millis : stream.getValue()) {
          extended.add(new TreeMap<>(combination));
          extended.getLast().put(stream.getKey(), millis);
        }
      }
      combinations = extended.subList(0, Math.min(extended.size(), MAX_RETENTION_COMBINATIONS));
    }
    return combinations.stream()
        .flatMap(
            retentions -> {
              Diagnostics errors = new Diagnostics();
              List<ViewDefinition> views = new ArrayList<>();
              errors.runStep(
                  () ->
                      views.add(
                          new ViewCompiler(catalog, section.value(), errors, retentions)
                              .compile()));
              return errors.getErrorCount() == 0 ? views.stream() : Stream.empty();
            });
  }

  private KeyBinding resolveEntity(YamlValue value) {
    String entity = value.readText();
    List<KeyBinding> keys =
        catalog.streams().stream().flatMap(stream -> stream.keys().stream()).toList();
    return keys.stream()
        .filter(key -> key.entity().equals(entity))
        .findFirst()
        .orElseThrow(
            () ->
                value.createError(
                    "no stream has the entity "
                        + quoteText(entity)
                        + " in its keys"
                        + suggestName(
                            entity, keys.stream().map(KeyBinding::entity).distinct().toList())));
  }

  private StreamSchema resolveStream(YamlValue value, String entity) {
    String name = value.readText();
    StreamSchema stream = catalog.findStream(name);
    if (stream == null) {
      throw value.createError(
          "unknown stream " + quoteText(name) + suggestName(name, catalog.listStreamNames()));
    }
    if (stream.isTable()) {
      throw value.createError(
          name + " is a table; read it directly, or look its fields up in a stream");
    }
    if (stream.keys().stream().noneMatch(key -> key.entity().equals(entity))) {
      throw value.createError(
          "stream " + name + " has no key for the view's entity " + quoteText(entity));
    }
    return stream;
  }

  private void addFeature(YamlValue entry, String entity) {
    String name = reserveName(entry);
    int previousErrorCount = diagnostics.getErrorCount();
    YamlValue.Section feature =
        entry.readSection(
            "stream",
            "function",
            "value",
            "where",
            "window",
            "resolution",
            "n",
            "nulls",
            "quantile",
            "half_life");
    if (diagnostics.getErrorCount() > previousErrorCount) {
      return;
    }
    StreamSchema stream = resolveStream(feature.getValue("stream"), entity);
    FeatureFunction function =
        feature.getValue("function").readEnum("function", FeatureFunction.values());
    if (stream.windowTimeField() != null
        && function != FeatureFunction.COUNT
        && function != FeatureFunction.SUM) {
      throw feature
          .getValue("function")
          .createError(
              "stream "
                  + stream.name()
                  + " has a window_time_field, which allows only count and sum");
    }
    Scope scope = ViewScopes.createStreamScope(stream);
    YamlValue value = feature.findValue("value");
    YamlValue where = feature.findValue("where");
    Analysis analysis = value == null ? null : analyzeExpression(value, scope);
    if (where != null && analyzeExpression(where, scope).type() != FieldType.BOOLEAN) {
      throw where.createError("expected a boolean expression, such as a comparison");
    }
    FieldType resultType =
        locateErrors(
            entry,
            () -> ViewScopes.getResultType(function, analysis == null ? null : analysis.type()));
    boolean isPlainField =
        where == null
            && analysis != null
            && analysis.plainInputIndex() != CompiledExpression.NO_INPUT;
    long windowMillis = resolveWindow(name, feature, function, stream, isPlainField);
    features.add(
        new Feature(
            name,
            stream.id(),
            function,
            value == null ? null : value.readText(),
            where == null ? null : where.readText(),
            windowMillis,
            resolveResolution(feature, windowMillis),
            resolveLimit(feature, function),
            resolveKeepsNulls(feature, function),
            ViewDefinition.NO_MIN_EVENT_TIME,
            takesParameter(feature, "quantile", function, FeatureFunction.QUANTILE)
                ? readShare(feature.getValue("quantile"))
                : 0,
            takesParameter(feature, "half_life", function, FeatureFunction.DECAYED_SUM)
                ? feature.getValue("half_life").readDurationMillis()
                : 0));
    resultTypes.add(resultType);
  }

  /** Returns the stream's retention, or the one with which this version was first applied. */
  private long findRetentionWindow(String featureName, StreamSchema stream) {
    RetentionGrowth growth = stream.retentionGrowth();
    if (growth == null) {
      return stream.retentionMillis();
    }
    possibleRetentions.put(
        stream.id(),
        Stream.concat(
                Stream.of(stream.retentionMillis()),
                growth.formerMillis().stream().filter(millis -> millis < stream.retentionMillis()))
            .toList());
    ViewEntry existing =
        catalog.findView(
            section.value().getName(),
            section.getValue("version").readPositiveInt(Integer.MAX_VALUE));
    return Stream.ofNullable(existing)
        .flatMap(view -> view.definition().features().stream())
        .filter(stored -> stored.name().equals(featureName))
        .mapToLong(ViewDefinition.Feature::windowMillis)
        .filter(stream::hasHadRetention)
        .findFirst()
        .orElse(retentionsByStreamId.getOrDefault(stream.id(), stream.retentionMillis()));
  }

  private long resolveWindow(
      String featureName,
      YamlValue.Section feature,
      FeatureFunction function,
      StreamSchema stream,
      boolean isPlainField) {
    YamlValue window = feature.findValue("window");
    if (window == null) {
      if (function != FeatureFunction.LAST) {
        throw feature
            .value()
            .createError("'window' is required; only the function last may omit it");
      }
      return isPlainField
          ? ViewDefinition.UNBOUNDED_WINDOW
          : findRetentionWindow(featureName, stream);
    }
    long windowMillis = window.readDurationMillis();
    if (windowMillis > stream.retentionMillis()) {
      throw window.createError(
          "window "
              + formatDuration(windowMillis)
              + " is longer than the retention "
              + formatDuration(stream.retentionMillis())
              + " of stream "
              + stream.name());
    }
    return windowMillis;
  }

  static long computeDefaultResolution(long windowMillis) {
    return Math.max(1, windowMillis / DEFAULT_BUCKET_COUNT);
  }

  private static long resolveResolution(YamlValue.Section feature, long windowMillis) {
    YamlValue resolution = feature.findValue("resolution");
    if (resolution == null) {
      return computeDefaultResolution(windowMillis);
    }
    long resolutionMillis = resolution.readDurationMillis();
    if (windowMillis == ViewDefinition.UNBOUNDED_WINDOW) {
      throw resolution.createError("'resolution' has no effect without 'window'; remove it");
    }
    if (resolutionMillis > windowMillis) {
      throw resolution.createError(
          "resolution "
              + formatDuration(resolutionMillis)
              + " is longer than the window "
              + formatDuration(windowMillis));
    }
    return resolutionMillis;
  }

  private static int resolveLimit(YamlValue.Section feature, FeatureFunction function) {
    if (function == FeatureFunction.LAST_N) {
      return feature.getValue("n").readPositiveInt(MAX_LIST_LENGTH);
    }
    if (function == FeatureFunction.TOP_K) {
      return feature.getValue("n").readPositiveInt(ViewDefinition.MAX_TOP_VALUES);
    }
    if (feature.findValue("n") != null) {
      throw feature.getValue("n").createError("only the functions last_n and top_k take 'n'");
    }
    return 0;
  }

  private static boolean resolveKeepsNulls(YamlValue.Section feature, FeatureFunction function) {
    return takesParameter(feature, "nulls", function, FeatureFunction.LAST)
        && feature.findValue("nulls") != null
        && feature.getValue("nulls").readEnum("nulls", NullPolicy.values()) == NullPolicy.KEEP;
  }

  /** Returns whether {@code function} is {@code owner}, and throws if another has its parameter. */
  private static boolean takesParameter(
      YamlValue.Section feature, String name, FeatureFunction function, FeatureFunction owner) {
    if (function != owner && feature.findValue(name) != null) {
      throw feature
          .getValue(name)
          .createError(
              "only the function %s takes '%s'"
                  .formatted(owner.name().toLowerCase(Locale.ROOT), name));
    }
    return function == owner;
  }

  private static double readShare(YamlValue value) {
    String text = value.readText();
    if (!text.matches("(\\d++\\.?\\d*+|\\.\\d++)([eE]-?\\d{1,2})?")
        || Double.parseDouble(text) > 1) {
      throw value.createError(
          "expected a number from 0 to 1, such as 0.95, but got " + quoteText(text));
    }
    return Double.parseDouble(text);
  }

  private List<ViewDefinition.GroupPart> compileGroupBy() {
    YamlValue list = section.findValue("group_by");
    return list == null || features.isEmpty()
        ? List.of()
        : list.readList(ViewDefinition.MAX_GROUP_PARTS).stream()
            .map(this::compileGroupPart)
            .toList();
  }

  private ViewDefinition.GroupPart compileGroupPart(YamlValue part) {
    Map<String, FieldType> typesByStream = new TreeMap<>();
    for (Feature feature : features) {
      StreamSchema stream = Objects.requireNonNull(catalog.findStream(feature.streamId()));
      try {
        typesByStream.computeIfAbsent(
            stream.name(),
            _ -> analyzeExpression(part, ViewScopes.createStreamScope(stream)).type());
      } catch (PipelineException e) {
        throw new PipelineException(e.getMessage() + " (in stream " + stream.name() + ")");
      }
    }
    if (Set.copyOf(typesByStream.values()).size() > 1) {
      throw part.createError(
          quoteText(part.readText())
              + " has different types in the streams "
              + typesByStream.keySet()
              + "; convert it with CAST");
    }
    return new ViewDefinition.GroupPart(part.readText(), typesByStream.values().iterator().next());
  }

  private List<StreamSchema.Field> compileRequest() {
    List<StreamSchema.Field> fields = new ArrayList<>();
    for (YamlValue entry : section.readEntries("request", MAX_FEATURES)) {
      if (!names.add(ViewScopes.REQUEST_PREFIX + entry.getFieldName())) {
        throw entry.createError(
            "the view already has a request field or a feature with this name, ignoring case");
      }
      fields.add(
          new StreamSchema.Field(entry.getFieldName(), entry.readEnum("type", FieldType.values())));
    }
    return List.copyOf(fields);
  }

  /** Stops at the first error, since each derived feature depends on the types before it. */
  private List<Derived> compileDerived(List<StreamSchema.Field> request) {
    Scope scope = ViewScopes.createDerivedScope(features, resultTypes, request);
    List<Derived> derived = new ArrayList<>();
    for (YamlValue entry : section.readEntries("derived", MAX_FEATURES)) {
      String name = reserveName(entry);
      scope = scope.addVariable(name, analyzeExpression(entry, scope).type());
      derived.add(new Derived(name, entry.readText()));
    }
    return List.copyOf(derived);
  }

  private String reserveName(YamlValue entry) {
    String name = entry.getName();
    if (name.equalsIgnoreCase(ViewScopes.EVALUATED_AT)) {
      throw entry.createError("evaluated_at is predefined; rename the feature");
    }
    if (!names.add(name)) {
      throw entry.createError("the view already has a feature with this name, ignoring case");
    }
    return name;
  }

  private Analysis analyzeExpression(YamlValue value, Scope scope) {
    String sql = value.readText();
    Analysis analysis = locateErrors(value, () -> ExpressionCompiler.analyze(sql, scope));
    for (String name : analysis.timeZoneNames()) {
      if (TimeZoneDatabase.load(null).findRules(name) == null
          && TimeZoneDatabase.load(catalog.getEvaluationRules().findNewestTimeZones())
                  .findRules(name)
              == null) {
        throw value.createError(
            quoteText(name) + " is not an IANA time zone, such as 'Europe/Berlin' or 'UTC'");
      }
    }
    for (String comment : ExpressionCompiler.listComments(sql)) {
      if (value.isFolded(comment.strip())) {
        throw value.createError(
            "YAML joins these lines, so the comment "
                + quoteText(comment)
                + " includes the next one; start the expression with | to keep its line breaks");
      }
    }
    return analysis;
  }

  private static <T> T locateErrors(YamlValue location, Supplier<T> step) {
    try {
      return step.get();
    } catch (ExpressionException e) {
      throw location.createError(e.getMessage());
    }
  }
}

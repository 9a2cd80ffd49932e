package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.Suggestions;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.Lookup.Source;
import io.freshpipe.protocol.catalog.StreamReference;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a catalog has what its lookups read. Every command that changes one must pass. */
public final class LookupCheck {
  private static final Set<FeatureFunction> SELECTING_FUNCTIONS =
      EnumSet.of(
          FeatureFunction.MIN,
          FeatureFunction.MAX,
          FeatureFunction.FIRST,
          FeatureFunction.LAST,
          FeatureFunction.LAST_N,
          FeatureFunction.TOP_K);

  private final Catalog catalog;
  private final StreamSchema stream;
  private final Lookup lookup;

  /**
   * What a source gives.
   *
   * @param listLength 0 unless it is a list
   * @param keyEntity an entity whose key the value may contain, or null
   */
  private record Result(FieldType type, int listLength, @Nullable String keyEntity) {}

  private LookupCheck(Catalog catalog, StreamSchema stream, Lookup lookup) {
    this.catalog = catalog;
    this.stream = stream;
    this.lookup = lookup;
  }

  /**
   * Throws {@link PipelineException}, which names the stream, if a lookup or a reference cannot
   * work.
   */
  public static void checkLookups(Catalog catalog) {
    for (StreamSchema stream : catalog.streams()) {
      StreamReference reference = stream.reference();
      if (reference != null) {
        ReferenceCompiler.checkReference(stream, reference, catalog);
      }
      for (Lookup lookup : stream.listActiveLookups()) {
        new LookupCheck(catalog, stream, lookup).checkLookup();
      }
    }
  }

  /**
   * Throws if the writes of a stream of {@code original} would wait for a view's replay, or for a
   * topic's initial load.
   */
  static void requireReadySources(Catalog original, Catalog catalog) {
    for (StreamSchema stream : catalog.streams()) {
      StreamSchema former = original.findStream(stream.id());
      for (Lookup lookup : stream.listActiveLookups()) {
        if (former != null) {
          LookupCheck check = new LookupCheck(catalog, stream, lookup);
          boolean isNew = !former.isLookedUp(lookup.fieldIndex());
          for (Source source : lookup.listSources()) {
            check.requireLoaded(source, original, isNew);
            if (isNew) {
              check.requireReady(source, original);
            }
          }
        }
      }
    }
  }

  private void requireLoaded(Source source, Catalog original, boolean isNewLookup) {
    for (Feature feature : findView(source).definition().features()) {
      StreamSchema input = getStream(feature);
      StreamTopic topic = input.getTopic();
      StreamSchema former = original.findStream(input.id());
      boolean isNewTopic = former == null || !former.sources().contains(topic.getSourceName());
      if (topic.hasReader()
          && (isNewTopic
              ? topic.start() == StreamTopic.Start.EARLIEST
              : isNewLookup && topic.hasOpenLoad())) {
        throw createError(
            "the stream's writes would wait for the initial load of topic %s; apply %s with --wait before the lookup, or pass --force"
                .formatted(topic.name(), input.name()));
      }
    }
  }

  private void requireReady(Source source, Catalog original) {
    ViewEntry view = findView(source);
    if (!source.isTable()
        && view.state() != ViewState.READY
        && view.definition().features().stream()
            .anyMatch(feature -> original.findStream(feature.streamId()) != null)) {
      throw createError(
          "view %s is not READY, and the stream's writes would wait for its replay; apply the view with --wait first, or pass --force"
              .formatted(source.name()));
    }
  }

  private void checkLookup() {
    Source hopSource = lookup.firstHop();
    if (hopSource != null) {
      Result hop = analyzeSource(hopSource);
      if (hop.type() != FieldType.STRING && hop.type() != FieldType.LONG) {
        throw createError(hopSource.describe() + " gives keys, so it must have strings or longs");
      } else if (hop.listLength() > Lookup.MAX_HOP_KEYS) {
        throw createError(
            "%s has up to %d keys; the limit is %d"
                .formatted(hopSource.describe(), hop.listLength(), Lookup.MAX_HOP_KEYS));
      } else if (hop.listLength() > 0 && lookup.function() == null) {
        throw createError(
            hopSource.describe() + " is a list, so 'function' must be min, max, sum or avg");
      }
    }
    checkValue(analyzeSource(lookup.source()));
    if (!stream.sources().isEmpty() && dependsOnStream(stream, new HashSet<>())) {
      throw createError(
          "it depends on a view of the stream, whose topic or declared source would wait for its own freshness");
    }
  }

  private void checkValue(Result value) {
    String source = lookup.source().describe();
    FeatureFunction function = lookup.function();
    FieldType type = function == FeatureFunction.AVG ? FieldType.DOUBLE : value.type();
    FieldType fieldType = stream.fields().get(lookup.fieldIndex()).type();
    if (value.listLength() > 0) {
      throw createError(source + " is a list, which no field can hold");
    } else if (function != null
        && value.type() != FieldType.LONG
        && value.type() != FieldType.DOUBLE) {
      throw createError("'function' needs numbers, but " + source + " has none");
    } else if (type != fieldType && !(type == FieldType.LONG && fieldType == FieldType.DOUBLE)) {
      throw createError(
          "%s gives a %s, but the field is a %s"
              .formatted(
                  source,
                  type.name().toLowerCase(Locale.ROOT),
                  fieldType.name().toLowerCase(Locale.ROOT)));
    } else if (value.keyEntity() != null) {
      throw createError(
          "%s can hold a key of entity %s, and an erasure would miss its copy in a field that is no key"
              .formatted(source, value.keyEntity()));
    }
  }

  /** Returns whether a lookup of {@code reader} waits, perhaps through others, for the stream. */
  private boolean dependsOnStream(StreamSchema reader, Set<Integer> visitedIds) {
    List<Lookup> lookups = visitedIds.isEmpty() ? List.of(lookup) : reader.listActiveLookups();
    if (!visitedIds.add(reader.id())) {
      return false;
    }
    StreamReference reference = visitedIds.size() == 1 ? null : reader.reference();
    return Stream.concat(
            Stream.ofNullable(reference).map(each -> catalog.requireStream(each.stream())),
            lookups.stream()
                .flatMap(each -> each.listSources().stream())
                .flatMap(
                    source ->
                        Stream.ofNullable(catalog.findView(source.name(), Catalog.ACTIVE_VERSION)))
                .flatMap(view -> view.definition().features().stream())
                .map(this::getStream))
        .anyMatch(
            other ->
                other.id() == stream.id()
                    || (!other.sources().isEmpty() && dependsOnStream(other, visitedIds)));
  }

  private ViewEntry findView(Source source) {
    ViewEntry view = catalog.findView(source.name(), Catalog.ACTIVE_VERSION);
    if (view == null || TableSchema.isTableView(view.definition()) != source.isTable()) {
      throw createError("there is no " + (source.isTable() ? "table " : "view ") + source.name());
    }
    return view;
  }

  private Result analyzeSource(Source source) {
    ViewDefinition view = findView(source).definition();
    List<String> names = new ArrayList<>(view.listAnswerNames());
    names.remove(TableSchema.EXISTS_FEATURE);
    int index = names.indexOf(source.feature());
    if (index < 0) {
      throw createError(
          "there is no " + source.describe() + Suggestions.suggestName(source.feature(), names));
    } else if (!view.groupBy().isEmpty()) {
      throw createError("view " + view.name() + " has a group_by, and a lookup has only a key");
    }
    return index < view.features().size()
        ? analyzeFeature(view.features().get(index))
        : analyzeDerived(view, index - view.features().size());
  }

  private Result analyzeFeature(Feature feature) {
    FieldType type = ViewScopes.analyzeResultType(feature, catalog);
    String sql = feature.value();
    StreamSchema input = getStream(feature);
    String keyEntity = null;
    if (sql != null && SELECTING_FUNCTIONS.contains(feature.function())) {
      List<Integer> inputIndexes =
          ExpressionCompiler.analyze(sql, ViewScopes.createStreamScope(input)).inputIndexes();
      for (StreamSchema.KeyBinding key : input.keys()) {
        if (inputIndexes.contains(key.fieldIndex())
            && mayHoldKey(type, input.fields().get(key.fieldIndex()).type())
            && !key.entity().startsWith(TableSchema.ENTITY_PREFIX)) {
          keyEntity = key.entity();
        } else if (inputIndexes.contains(key.fieldIndex())
            && key.entity().startsWith(TableSchema.ENTITY_PREFIX)) {
          keyEntity = findEntityOfLookupKey();
        }
      }
    }
    return new Result(type, feature.function().returnsList() ? feature.limit() : 0, keyEntity);
  }

  /** A table's key field gives the lookup's own key back, which can be an entity's. */
  private @Nullable String findEntityOfLookupKey() {
    List<Integer> inputIndexes =
        ExpressionCompiler.analyze(lookup.key().sql(), ViewScopes.createStreamScope(stream))
            .inputIndexes();
    return stream.keys().stream()
        .filter(key -> inputIndexes.contains(key.fieldIndex()))
        .map(StreamSchema.KeyBinding::entity)
        .findFirst()
        .orElse(null);
  }

  private Result analyzeDerived(ViewDefinition view, int derivedIndex) {
    List<FieldType> types = ViewScopes.analyzeResultTypes(view, catalog);
    Scope scope = ViewScopes.createDerivedScope(view.features(), types, view.request());
    // By variable of the scope. That of a value which needs a request field is null.
    List<@Nullable Result> results = new ArrayList<>();
    view.features().forEach(feature -> results.add(analyzeFeature(feature)));
    view.request().forEach(_ -> results.add(null));
    for (ViewDefinition.Derived derived : view.derived().subList(0, derivedIndex + 1)) {
      ExpressionCompiler.Analysis analysis =
          ExpressionCompiler.analyze(derived.expression(), scope);
      Result result = new Result(analysis.type(), 0, null);
      for (int inputIndex : analysis.inputIndexes()) {
        Result input = results.get(inputIndex);
        if (input == null) {
          result = null;
          break;
        } else if (input.keyEntity() != null && mayHoldKey(analysis.type(), input.type())) {
          result = new Result(analysis.type(), 0, input.keyEntity());
        }
      }
      results.add(result);
      scope = scope.addVariable(derived.name(), analysis.type());
    }
    Result result = results.getLast();
    if (result == null) {
      throw createError(
          "feature %s of view %s uses a request field, and a lookup passes none"
              .formatted(view.derived().get(derivedIndex).name(), view.name()));
    }
    return result;
  }

  private static boolean mayHoldKey(FieldType resultType, FieldType keyType) {
    return resultType == FieldType.STRING || resultType == keyType;
  }

  private StreamSchema getStream(Feature feature) {
    return Objects.requireNonNull(catalog.findStream(feature.streamId()));
  }

  private PipelineException createError(String cause) {
    return new PipelineException(
        "lookup %s of stream %s: %s"
            .formatted(stream.fields().get(lookup.fieldIndex()).name(), stream.name(), cause));
  }
}

package io.freshpipe.core.compute.feature;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.core.compute.expression.SqlTimes;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates a {@link ViewProgram} in slices of one expression each. */
public final class ProgramCompiler {
  private final ViewDefinition definition;
  private final Catalog catalog;
  private final Queue<Source> pendingSources = new ArrayDeque<>();
  private final Map<Source, CompiledExpression> expressions = new HashMap<>();

  private record Source(int streamId, String sql) {}

  public ProgramCompiler(ViewDefinition definition, Catalog catalog) {
    this.definition = definition;
    this.catalog = catalog;
    definition.features().stream()
        .flatMap(
            feature ->
                Stream.concat(
                        Stream.of(feature.where(), feature.value()),
                        definition.groupBy().stream().map(ViewDefinition.GroupPart::expression))
                    .filter(Objects::nonNull)
                    .map(sql -> new Source(feature.streamId(), sql)))
        .distinct()
        .forEach(pendingSources::add);
  }

  /** Returns null until the last slice. */
  public @Nullable ViewProgram runSlice() {
    Source source = pendingSources.poll();
    if (source == null) {
      return finishProgram();
    }
    compileExpression(source.streamId(), source.sql());
    return null;
  }

  /** Compiles whatever the slices have not. */
  ViewProgram finishProgram() {
    return new ViewProgram(
        definition,
        new ViewPlanner(definition, this),
        RecordEraser.forBatch(catalog, catalog.getErasureProgress().getAppliedId(definition.id())),
        new ExternalGroupParts(definition.groupBy(), findTimeZones()));
  }

  CompiledExpression compileExpression(int streamId, String sql) {
    return expressions.computeIfAbsent(
        new Source(streamId, sql),
        _ ->
            ExpressionCompiler.compile(
                sql,
                ViewScopes.createStreamScope(getStream(streamId)).withTimeZones(findTimeZones())));
  }

  private @Nullable TimeZoneRules findTimeZones() {
    return catalog.getEvaluationRules().findTimeZones(definition.id());
  }

  List<CompiledExpression> compileGroupBy(int streamId) {
    List<TimeZoneRules> timeZones =
        catalog.getEvaluationRules().listRowTimeZones(definition.id(), streamId);
    return definition.groupBy().stream()
        .map(ViewDefinition.GroupPart::expression)
        .map(
            sql ->
                timeZones.size() > 1 && SqlTimes.mayUseTimeZone(sql)
                    ? GroupEvaluator.compilePart(sql, getStream(streamId), timeZones)
                    : compileExpression(streamId, sql))
        .toList();
  }

  boolean hasExactSums() {
    return catalog.getEvaluationRules().hasExactSums(definition.id());
  }

  StreamSchema getStream(int streamId) {
    StreamSchema schema = catalog.findStream(streamId);
    if (schema == null) {
      throw new IllegalArgumentException(
          "view %s uses stream id %d, which is not in the catalog"
              .formatted(definition.name(), streamId));
    }
    return schema;
  }
}

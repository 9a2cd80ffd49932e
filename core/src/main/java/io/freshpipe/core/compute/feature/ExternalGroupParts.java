package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.ExpressionException;
import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition.GroupPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@code group_by} for the streams that its view does not read, compiled at the first decision or
 * training row of each. Thread-safe, and has no lock that the event loop could wait for.
 */
public final class ExternalGroupParts {
  private final List<GroupPart> groupBy;
  private final @Nullable TimeZoneRules timeZones;
  private final Map<Integer, Compilation> compilationsByStreamId = new ConcurrentHashMap<>();

  /** It applies while its stream has {@code fields}. {@code parts} is empty after an error. */
  private record Compilation(
      List<StreamSchema.Field> fields, List<CompiledExpression> parts, @Nullable String error) {}

  ExternalGroupParts(List<GroupPart> groupBy, @Nullable TimeZoneRules timeZones) {
    this.groupBy = groupBy;
    this.timeZones = timeZones;
  }

  /** Throws {@link IllegalArgumentException} if a part is invalid for {@code stream}. */
  public GroupEvaluator createEvaluator(StreamSchema stream) {
    Compilation compilation = compilationsByStreamId.get(stream.id());
    if (compilation == null || !compilation.fields().equals(stream.fields())) {
      compilation = compileParts(stream);
      compilationsByStreamId.put(stream.id(), compilation);
    }
    if (compilation.error() != null) {
      throw new IllegalArgumentException(compilation.error());
    }
    return new GroupEvaluator(compilation.parts());
  }

  private Compilation compileParts(StreamSchema stream) {
    Scope scope = ViewScopes.createStreamScope(stream).withTimeZones(timeZones);
    List<CompiledExpression> parts = new ArrayList<>();
    for (GroupPart part : groupBy) {
      try {
        parts.add(ExpressionCompiler.compile(part.expression(), scope));
      } catch (ExpressionException e) {
        return createFailure(stream, part, String.valueOf(e.getMessage()));
      }
      if (parts.getLast().getType() != part.type()) {
        return createFailure(
            stream, part, "its type must be " + part.type().name().toLowerCase(Locale.ROOT));
      }
    }
    return new Compilation(stream.fields(), List.copyOf(parts), null);
  }

  private static Compilation createFailure(StreamSchema stream, GroupPart part, String cause) {
    return new Compilation(
        stream.fields(),
        List.of(),
        "group_by part %s is invalid in stream %s: %s"
            .formatted(part.expression(), stream.name(), cause));
  }
}

package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.FieldValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a view's {@code group_by} on the events of one stream. Used by one thread at a time.
 */
public final class GroupEvaluator {
  public static final String TEXT_LIMIT_ERROR =
      "the group's text exceeds the limit of " + ViewDefinition.MAX_GROUP_STRING_BYTES + " bytes";

  private final List<CompiledExpression> parts;
  private final Value value = new Value();
  private final ByteWriter rowKey = new ByteWriter(0);
  private long failedEventCount;
  private int failedPartIndex;

  public GroupEvaluator(List<CompiledExpression> parts) {
    this.parts = parts;
  }

  /** Compiles a part for {@code stream}, with the result of {@code listRowTimeZones}. */
  public static CompiledExpression compilePart(
      String sql, StreamSchema stream, List<TimeZoneRules> timeZones) {
    Scope scope = ViewScopes.createStreamScope(stream);
    CompiledExpression part =
        ExpressionCompiler.compile(
            sql, scope.withTimeZones(timeZones.isEmpty() ? null : timeZones.getFirst()));
    for (int index = 1; index < timeZones.size() && SqlTimes.mayUseTimeZone(sql); index++) {
      TimeZoneRules copy = timeZones.get(index);
      part =
          ExpressionCompiler.compile(sql, scope.withTimeZones(copy))
              .withEarlierEvaluation(copy.findMinEventTime(stream.id()), part);
    }
    return part;
  }

  /**
   * Returns the {@linkplain RowKeys key} of the event's row, which is valid until the next call.
   * Returns null if a part is null or an error, or the strings are too long.
   */
  public @Nullable ByteWriter findRowKey(
      byte[] keyArray, int keyStart, int keyLength, FieldValues event) {
    rowKey.truncate(0);
    RowKeys.writePrefix(keyArray, keyStart, keyLength, rowKey);
    int stringBytes = 0;
    for (int index = 0; index < parts.size(); index++) {
      CompiledExpression part = parts.get(index);
      part.evaluate(event, value);
      if (value.isNull()) {
        return null;
      }
      stringBytes += part.getType() == FieldType.STRING ? value.getStringLength() : 0;
      if (value.isError() || stringBytes > ViewDefinition.MAX_GROUP_STRING_BYTES) {
        failedEventCount++;
        failedPartIndex = index;
        return null;
      }
      RowKeys.writePart(part.getType(), value, rowKey);
    }
    return rowKey;
  }

  /** Returns the number of events that had no group for a reason other than a null part. */
  public long getFailedEventCount() {
    return failedEventCount;
  }

  /** Returns the error of the last call, which has raised {@link #getFailedEventCount}. */
  public String describeFailure(List<ViewDefinition.GroupPart> groupBy) {
    return "group_by part %s: %s"
        .formatted(
            groupBy.get(failedPartIndex).expression(),
            value.isError() ? value.getError() : TEXT_LIMIT_ERROR);
  }
}

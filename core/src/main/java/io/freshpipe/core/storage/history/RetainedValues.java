package io.freshpipe.core.storage.history;

import io.freshpipe.core.compute.expression.ExpressionCompiler;
import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.core.compute.expression.Scope;
import io.freshpipe.core.compute.expression.SqlTimes;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the windowless {@code last} features with one {@code group_by} keep of each row.
 *
 * @param groupBy SQL expressions on {@code stream}; empty for one row for each key
 * @param timeZones the rules of {@code groupBy}, oldest first
 * @param fields the row's newest non-null value of these fields never expires; read-only
 * @param keepsNewestRecord whether the row's newest record stays too, for its time or its nulls
 * @param expiredRecords the features ignore these
 */
record RetainedValues(
    List<String> groupBy,
    StreamSchema stream,
    List<TimeZoneRules> timeZones,
    BitSet fields,
    boolean keepsNewestRecord,
    LegacyOrder legacyOrder,
    ExpiredRecords expiredRecords) {
  boolean containsValues(RetainedValues other) {
    return groupBy.equals(other.groupBy)
        && expiredRecords.equals(other.expiredRecords)
        && (keepsNewestRecord || !other.keepsNewestRecord)
        && other.fields.stream().allMatch(fields::get);
  }

  /**
   * Returns whether later time zone rules can move a record that has not expired to another row.
   */
  boolean mayRegroupRecords() {
    return groupBy.stream().anyMatch(SqlTimes::mayUseTimeZone);
  }

  boolean isEmpty() {
    return !keepsNewestRecord && fields.isEmpty();
  }

  /**
   * Returns the fields that a kept record needs: its values, and those that determine its group.
   */
  IntStream streamStoredFields() {
    Scope scope = ViewScopes.createStreamScope(stream);
    return IntStream.concat(
        fields.stream(),
        groupBy.stream()
            .flatMap(sql -> ExpressionCompiler.analyze(sql, scope).inputIndexes().stream())
            .mapToInt(Integer::intValue));
  }

  GroupEvaluator compileGroups() {
    return new GroupEvaluator(
        groupBy.stream().map(sql -> GroupEvaluator.compilePart(sql, stream, timeZones)).toList());
  }

  /** Segments store the sum of these hashes. */
  long computeHash() {
    byte[] bits = fields.toByteArray();
    long hash = bits.length == 0 ? 0 : EventFilter.hashBytes(bits, 0, bits.length);
    hash = (keepsNewestRecord ? ~hash : hash) + expiredRecords.ranges().size();
    for (String sql : groupBy) {
      byte[] text = (hash + " " + sql).getBytes(StandardCharsets.UTF_8);
      hash = EventFilter.hashBytes(text, 0, text.length);
    }
    return hash;
  }
}

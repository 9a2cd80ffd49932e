package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.FieldAccess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills a field of a stream's live events before they are written. See journal/lookups.md.
 *
 * @param failureFieldIndex a boolean field, which is false after a lookup and true if that failed
 * @param key gives the key of {@code firstHop} if there is one, and otherwise of {@code source}
 * @param firstHop its value, or each element of that, is a key of {@code source}
 * @param function combines the values of several keys; null if there is at most one
 * @param isRemoved whether clients no longer fill the field. Stored failures keep their meaning.
 */
public record Lookup(
    int fieldIndex,
    int failureFieldIndex,
    Source source,
    KeyExpression key,
    @Nullable Source firstHop,
    @Nullable FeatureFunction function,
    boolean isRemoved) {
  public static final String FAILURE_SUFFIX = "_failed";
  public static final int MAX_HOP_KEYS = 16;
  public static final int NO_FAILURE_INDEX = -1;

  /** A feature of a view's active version, or a field of a table. */
  public record Source(String name, String feature, boolean isTable) {
    public String describe() {
      return (isTable ? "field %s of table %s" : "feature %s of view %s").formatted(feature, name);
    }

    private void writeTo(ByteWriter output) {
      output.writeString(name);
      output.writeString(feature);
      output.writeBoolean(isTable);
    }

    private static Source readFrom(ByteReader input) {
      return new Source(input.readString(), input.readString(), input.readBoolean());
    }
  }

  /** Returns what the lookup reads, in order. */
  public List<Source> listSources() {
    return firstHop == null ? List.of(source) : List.of(firstHop, source);
  }

  public Lookup markRemoved() {
    return new Lookup(fieldIndex, failureFieldIndex, source, key, firstHop, function, true);
  }

  /** Returns whether a live {@code record} of the stream has skipped this lookup. */
  public boolean isMissingFrom(FieldAccess record) {
    return !isRemoved && record.isNull(failureFieldIndex);
  }

  /** Delimited, so that a later release can append optional fields. */
  void writeTo(ByteWriter output) {
    int start = output.beginDelimited();
    output.writeVarLong(fieldIndex);
    output.writeVarLong(failureFieldIndex);
    key.writeTo(output);
    output.writeList(listSources(), each -> each.writeTo(output));
    output.writeList(
        function == null ? List.<FeatureFunction>of() : List.of(function),
        each -> output.writeString(each.name()));
    output.writeBoolean(isRemoved);
    output.endDelimited(start);
  }

  static Lookup readFrom(ByteReader input) {
    int outerLimit = input.beginDelimited();
    int fieldIndex = input.readVarInt();
    int failureFieldIndex = input.readVarInt();
    KeyExpression key = KeyExpression.readFrom(input);
    List<Source> sources = input.readList(() -> Source.readFrom(input));
    List<String> functions = input.readList(input::readString);
    boolean isRemoved = input.readBoolean();
    input.endDelimited(outerLimit);
    return new Lookup(
        fieldIndex,
        failureFieldIndex,
        sources.get(sources.size() - 1),
        key,
        sources.size() > 1 ? sources.get(0) : null,
        functions.isEmpty() ? null : FeatureFunction.valueOf(functions.get(0)),
        isRemoved);
  }
}

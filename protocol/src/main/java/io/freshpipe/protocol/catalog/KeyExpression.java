package io.freshpipe.protocol.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.FieldAccess;
import io.freshpipe.protocol.Utf8Strings;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SQL expression whose result is a key, as steps that a client can evaluate with no SQL compiler.
 * Every value is UTF-8 text or null, and no step can fail.
 *
 * @param steps in postfix order
 */
public record KeyExpression(String sql, List<Step> steps) {
  /** The order of the constants is part of the protocol, and their names of the metadata. */
  public enum Operation {
    STRING_FIELD,
    LONG_FIELD,
    LITERAL,
    SUBSTRING,
    LOWER,
    UPPER,
    TRIM,
    TRIM_LEADING,
    TRIM_TRAILING,
    CONCATENATE,
    COALESCE
  }

  /**
   * One operation on the newest values.
   *
   * @param index a field's index, or the position of a substring
   * @param count the length of a substring
   * @param text a literal's value
   */
  public record Step(Operation operation, long index, long count, String text) {
    public Step(Operation operation) {
      this(operation, 0, 0, "");
    }
  }

  /** Returns the key of {@code event}, or null. */
  public byte @Nullable [] evaluate(FieldAccess event) {
    byte[] @Nullable [] stack = new byte[steps.size()][];
    int size = 0;
    for (Step step : steps) {
      switch (step.operation()) {
        case STRING_FIELD, LONG_FIELD -> stack[size++] = readField(step, event);
        case LITERAL -> stack[size++] = step.text().getBytes(UTF_8);
        case CONCATENATE, COALESCE -> {
          size--;
          stack[size - 1] = combineValues(step, stack[size - 1], stack[size]);
        }
        default -> stack[size - 1] = convertValue(step, stack[size - 1]);
      }
    }
    return stack[0];
  }

  @SuppressWarnings("EnumOrdinal") // ByteReader.readEnum reads ordinals.
  void writeTo(ByteWriter output) {
    output.writeString(sql);
    output.writeList(
        steps,
        step -> {
          output.writeByte(step.operation().ordinal());
          output.writeSignedVarLong(step.index());
          output.writeSignedVarLong(step.count());
          output.writeString(step.text());
        });
  }

  static KeyExpression readFrom(ByteReader input) {
    return new KeyExpression(
        input.readString(),
        input.readList(
            () ->
                new Step(
                    input.readEnum(Operation.values()),
                    input.readSignedVarLong(),
                    input.readSignedVarLong(),
                    input.readString())));
  }

  private static byte @Nullable [] readField(Step step, FieldAccess event) {
    int index = (int) step.index();
    if (event.isNull(index)) {
      return null;
    }
    if (step.operation() == Operation.LONG_FIELD) {
      return Long.toString(event.getLong(index)).getBytes(UTF_8);
    }
    int start = event.getStringStart(index);
    return Arrays.copyOfRange(
        event.getStringArray(index), start, start + event.getStringLength(index));
  }

  private static byte @Nullable [] combineValues(
      Step step, byte @Nullable [] left, byte @Nullable [] right) {
    if (step.operation() == Operation.COALESCE) {
      return left == null ? right : left;
    }
    return left == null || right == null
        ? null
        : ByteBuffer.allocate(left.length + right.length).put(left).put(right).array();
  }

  private static byte @Nullable [] convertValue(Step step, byte @Nullable [] value) {
    if (value == null) {
      return null;
    }
    Operation operation = step.operation();
    return switch (operation) {
      case SUBSTRING ->
          Utf8Strings.getSubstring(value, 0, value.length, step.index(), step.count());
      case LOWER, UPPER ->
          Utf8Strings.convertCase(value, 0, value.length, operation == Operation.UPPER);
      default ->
          Utf8Strings.trimSpaces(
              value,
              0,
              value.length,
              operation != Operation.TRIM_TRAILING,
              operation != Operation.TRIM_LEADING);
    };
  }
}

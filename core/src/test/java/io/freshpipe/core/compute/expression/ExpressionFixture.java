package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.List;

/** A scope with a variable of each type, and evaluation on rows of boxed values. */
final class ExpressionFixture {
  static final long EVENT_TIME = 1_799_323_200_123L;
  static final Scope SCOPE =
      new Scope(List.of(), ViewScopes.EVENT_TIME)
          .addVariable("a", FieldType.LONG)
          .addVariable("b", FieldType.LONG)
          .addVariable("d", FieldType.DOUBLE)
          .addVariable("s", FieldType.STRING)
          .addVariable("t", FieldType.STRING)
          .addVariable("p", FieldType.BOOLEAN);

  /** The boxed form of a result in the error state. */
  record Failure(String reason) {}

  private ExpressionFixture() {}

  static FieldValues createRow(List<?> values) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[] {1}, EVENT_TIME);
    for (Object value : values) {
      switch (value) {
        case null -> writer.addNull();
        case Long number -> writer.addLong(number);
        case Double number -> writer.addDouble(number);
        case Boolean flag -> writer.addBoolean(flag);
        default -> writer.addString((String) value);
      }
    }
    ByteWriter output = new ByteWriter();
    writer.writeRecord(1, 1, new byte[] {2}, output);
    RecordCursor cursor = new RecordCursor();
    cursor.reset(output.getArray(), 0, output.getSize());
    cursor.next();
    return cursor;
  }

  static Object evaluate(CompiledExpression expression, List<?> row) {
    Value result = new Value();
    expression.evaluate(createRow(row), result);
    if (result.isNull() || result.isError()) {
      return result.isError() ? new Failure(result.getError()) : null;
    }
    return switch (expression.getType()) {
      case LONG -> result.getLong();
      case DOUBLE -> result.getDouble();
      case BOOLEAN -> result.getBoolean();
      case STRING ->
          SqlStrings.decodeUtf8(
              result.getStringArray(), result.getStringStart(), result.getStringLength());
    };
  }
}

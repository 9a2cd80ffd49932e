package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.List;
import java.util.function.Predicate;

/**
 * {@code list_contains}. A list is passed like a string, as the bytes of its tagged elements. The
 * public methods are for generated code.
 */
public final class SqlLists {
  private SqlLists() {}

  static Term createContains(int inputIndex, FieldType elementType, Term candidate) {
    Term value =
        Terms.unifyTypes(
                "list_contains", List.of(new Term.Input(elementType, inputIndex), candidate))
            .getLast();
    String method =
        switch (value.type()) {
          case LONG -> "containsLong($0, $1)";
          case BOOLEAN -> "containsLong($0, $1 ? 1L : 0L)";
          case DOUBLE -> "containsDouble($0, $1, " + (elementType == FieldType.LONG) + ")";
          case STRING -> "containsString($0, $1)";
        };
    return Terms.createCall(
        FieldType.BOOLEAN,
        "SqlLists." + method,
        new Term.Input(FieldType.STRING, inputIndex),
        value);
  }

  public static boolean containsLong(byte[] list, int start, int length, long value) {
    return hasElement(list, start, length, element -> element.getLong() == value);
  }

  public static boolean containsDouble(
      byte[] list, int start, int length, double value, boolean hasLongs) {
    return hasElement(
        list,
        start,
        length,
        element ->
            SqlNumbers.compareDoubles(
                    hasLongs ? (double) element.getLong() : element.getDouble(), value)
                == 0);
  }

  public static boolean containsString(
      byte[] list, int start, int length, byte[] text, int textStart, int textLength) {
    return hasElement(
        list,
        start,
        length,
        element ->
            SqlStrings.compareStrings(
                    element.getStringArray(),
                    element.getStringStart(),
                    element.getStringLength(),
                    text,
                    textStart,
                    textLength)
                == 0);
  }

  private static boolean hasElement(
      byte[] list, int start, int length, Predicate<Value> condition) {
    ByteReader elements = new ByteReader(list, start, length);
    Value element = new Value();
    while (elements.hasRemaining()) {
      element.readTagged(elements);
      if (condition.test(element)) {
        return true;
      }
    }
    return false;
  }
}

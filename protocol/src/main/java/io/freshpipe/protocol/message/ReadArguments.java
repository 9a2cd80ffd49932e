package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.ScalarValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a read passes to its view, besides the entity's key. A value is a String, Long, Double or
 * Boolean.
 *
 * @param group one value for each part of the view's {@code group_by}
 * @param request the view's request fields by name; a missing one is null
 * @param features the names of the selected features, or empty for all. The answer has a null in
 *     place of each other feature.
 * @param otherViews further views whose active versions are read for the same key, without
 *     arguments, into {@link ViewAnswers}. {@link #writeTo} omits them.
 */
public record ReadArguments(
    List<Object> group,
    Map<String, @Nullable Object> request,
    List<String> features,
    List<String> otherViews) {
  public static final ReadArguments NONE =
      new ReadArguments(List.of(), Collections.emptyMap(), List.of());

  /** The limit on the length of each collection. */
  public static final int MAX_ELEMENTS = 2048;

  /** The limit on the text of all request fields together. */
  public static final int MAX_REQUEST_STRING_BYTES = 8192;

  /** A request field's value that breaks the input rules. It exists only within a node. */
  public record InvalidValue(String reason) {}

  public ReadArguments(
      List<Object> group, Map<String, @Nullable Object> request, List<String> features) {
    this(group, request, features, List.of());
  }

  public ReadArguments withOtherViews(List<String> names) {
    return new ReadArguments(group, request, features, names);
  }

  /** Adds the names that {@link ByteWriter#writeList} wrote as {@link #otherViews}. */
  ReadArguments readOtherViews(ByteReader input) {
    return withOtherViews(readNames(input));
  }

  public void writeTo(ByteWriter output) {
    writeGroup(group, output);
    output.writeList(
        request.entrySet(),
        field -> {
          output.writeString(field.getKey());
          ScalarValues.writeValue(field.getValue(), output);
        });
    output.writeList(features, output::writeString);
  }

  /** Reads what {@link #writeTo} wrote, or throws {@link MalformedDataException}. */
  public static ReadArguments readFrom(ByteReader input) {
    List<Object> group = readGroup(input);
    int fieldCount = readCount(input);
    Map<String, @Nullable Object> request = fieldCount == 0 ? NONE.request : new LinkedHashMap<>();
    for (int i = 0; i < fieldCount; i++) {
      request.put(input.readString(), ScalarValues.readValue(input.readByte(), input));
    }
    List<String> features = readNames(input);
    return group.size() + fieldCount + features.size() == 0
        ? NONE
        : new ReadArguments(group, request, features);
  }

  static void writeGroup(List<Object> group, ByteWriter output) {
    output.writeList(group, part -> ScalarValues.writeValue(part, output));
  }

  static List<Object> readGroup(ByteReader input) {
    int partCount = readCount(input);
    List<Object> group = partCount == 0 ? NONE.group : new ArrayList<>();
    for (int i = 0; i < partCount; i++) {
      Object part = ScalarValues.readValue(input.readByte(), input);
      if (part == null) {
        throw new MalformedDataException("part " + group.size() + " of a read's group is null");
      }
      group.add(part);
    }
    return group;
  }

  private static List<String> readNames(ByteReader input) {
    int count = readCount(input);
    List<String> names = count == 0 ? NONE.features : new ArrayList<>();
    for (int i = 0; i < count; i++) {
      names.add(input.readString());
    }
    return names;
  }

  private static int readCount(ByteReader input) {
    int count = input.readVarInt();
    if (count > MAX_ELEMENTS) {
      throw new MalformedDataException(
          "a read's argument has " + count + " elements; the limit is " + MAX_ELEMENTS);
    }
    return count;
  }
}

package io.freshpipe.cli.backfill;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.SchemaNode;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.FieldType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Converts the values of the Parquet library to those of the input rules. */
final class ParquetValues {
  private ParquetValues() {}

  /**
   * Returns a copy of a member that outlives the reader's current row. A struct or a map becomes a
   * {@link Map}.
   *
   * @param isLocalInt96 whether the member's INT96 times have no zone
   */
  static @Nullable Object copyMember(StructAccessor struct, SchemaNode node, boolean isLocalInt96) {
    return copyValue(
        struct.getValue(node.name()), () -> struct.getBinary(node.name()), node, isLocalInt96);
  }

  /** Returns the input value that a result of {@link #copyMember} has for {@code property}. */
  static @Nullable Object convertValue(InputProperty property, @Nullable Object value) {
    return switch (value) {
      case LocalDate date when property.type() == FieldType.LONG -> date.atStartOfDay();
      case UUID uuid -> uuid.toString();
      case byte[] bytes -> decodeText(property, bytes);
      case null, default -> value;
    };
  }

  /** Returns the characters and bytes in a result of {@link #copyMember}. */
  static long countCharacters(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case byte[] bytes -> bytes.length;
      case Map<?, ?> members ->
          members.entrySet().stream()
              .mapToLong(
                  member -> countCharacters(member.getKey()) + countCharacters(member.getValue()))
              .sum();
      case null, default -> 0;
    };
  }

  private static @Nullable Object copyValue(
      @Nullable Object value, Supplier<byte[]> getBytes, SchemaNode node, boolean isLocalInt96) {
    return switch (value) {
      // The library replaces invalid UTF-8, so such a string is decoded again from its bytes.
      case String text when text.indexOf('\uFFFD') >= 0 -> getBytes.get();
      case Instant time
          when isLocalInt96
              && node instanceof SchemaNode.PrimitiveNode primitive
              && primitive.type() == PhysicalType.INT96 ->
          LocalDateTime.ofInstant(time, ZoneOffset.UTC);
      case Long number when number < 0 && isUnsigned(node) ->
          new BigDecimal(Long.toUnsignedString(number));
      case Integer number when isUnsigned(node) -> Integer.toUnsignedLong(number);
      case PqMap map -> copyMap(map, (SchemaNode.GroupNode) node, isLocalInt96);
      case StructAccessor struct -> copyStruct(struct, (SchemaNode.GroupNode) node, isLocalInt96);
      // No field takes a list, so its elements are not kept.
      case PqList _ -> List.of();
      case null, default -> value;
    };
  }

  private static Map<String, @Nullable Object> copyStruct(
      StructAccessor struct, SchemaNode.GroupNode node, boolean isLocalInt96) {
    Map<String, @Nullable Object> members = new HashMap<>();
    node.children()
        .forEach(child -> members.put(child.name(), copyMember(struct, child, isLocalInt96)));
    return members;
  }

  /** The last entry of a key wins, as Parquet's specification requires. */
  private static Map<String, @Nullable Object> copyMap(
      PqMap map, SchemaNode.GroupNode node, boolean isLocalInt96) {
    Map<String, @Nullable Object> members = new HashMap<>();
    for (PqMap.Entry entry : map.getEntries()) {
      Object key = copyValue(entry.getKey(), entry::getBinaryKey, node.getMapKey(), isLocalInt96);
      members.put(
          key instanceof byte[] bytes
              ? new String(bytes, StandardCharsets.UTF_8)
              : String.valueOf(key),
          entry.isValueNull()
              ? null
              : copyValue(
                  entry.getValue(), entry::getBinaryValue, node.getMapValue(), isLocalInt96));
    }
    return members;
  }

  private static boolean isUnsigned(SchemaNode node) {
    return node instanceof SchemaNode.PrimitiveNode primitive
        && primitive.logicalType() instanceof LogicalType.IntType integer
        && !integer.isSigned();
  }

  /** Impala and older writers store strings as binary with no annotation. */
  private static String decodeText(InputProperty property, byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new InvalidInputException(
          property.name() + " has bytes that are not UTF-8; convert the column to UTF-8 text");
    }
  }
}

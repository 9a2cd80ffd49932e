package io.freshpipe.server.format;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.NumberLiteral;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic.Format;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Records the properties of an invalid record that an erasure could not parse later: one that needs
 * a schema registry, or is stored in several chunks.
 */
public final class DecodedProperties {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** A longer text is no key. */
  private static final int MAX_TEXT_LENGTH = 4096;

  /** Each chunk of the value repeats the properties. */
  private static final int MAX_JSON_LENGTH = 32 << 10;

  private static final int MAX_DEPTH = 8;

  private DecodedProperties() {}

  /** Returns {@code reason}, with the properties of {@code value} if an erasure needs them. */
  public static String appendProperties(
      String reason,
      ValueDecoder decoder,
      StreamSchema stream,
      ByteBuffer value,
      LongConsumer heapCounter) {
    StringWriter text = new StringWriter();
    if (value.remaining() > RejectedFormat.CHUNK_BYTES
        || (stream.getTopic().format() != Format.JSON && ValueDecoder.hasPrefix(value))) {
      try {
        decoder.decodeValue(
            stream,
            value,
            heapCounter,
            properties -> {
              writeKnownProperties(properties, new InputMapping(stream), text);
              return EncodedEvent.createInvalid(reason);
            });
      } catch (SchemaPendingException | IllegalArgumentException _) {
        // The erasure searches the value's bytes.
        return RejectedFormat.escapeReason(reason);
      }
    }
    return text.getBuffer().isEmpty() || text.getBuffer().length() > MAX_JSON_LENGTH
        ? RejectedFormat.escapeReason(reason)
        : RejectedFormat.appendProperties(reason, text.toString());
  }

  private static void writeKnownProperties(
      Map<String, @Nullable Object> properties, InputMapping mapping, StringWriter text) {
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject();
      properties.forEach(
          (name, value) -> {
            if (mapping.isKnownName(name)) {
              writeProperty(json, name, value, MAX_DEPTH);
            }
          });
      json.writeEndObject();
    }
  }

  /** Omits a value that can be no key, so that the erasure searches for that field's entity. */
  private static void writeProperty(
      JsonGenerator json, String name, @Nullable Object value, int maxDepth) {
    if (value == null) {
      json.writeNullProperty(name);
    } else if (value instanceof Map<?, ?> members && maxDepth > 0) {
      json.writeObjectPropertyStart(name);
      members.forEach((key, member) -> writeProperty(json, key.toString(), member, maxDepth - 1));
      json.writeEndObject();
    } else if (value instanceof Long number) {
      json.writeNumberProperty(name, number);
    } else if ((value instanceof String
            || value instanceof Number
            || value instanceof NumberLiteral)
        && value.toString().length() <= MAX_TEXT_LENGTH) {
      json.writeStringProperty(name, value.toString());
    }
  }
}

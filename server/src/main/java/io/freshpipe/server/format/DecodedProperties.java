package io.freshpipe.server.format;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic.Format;
import io.freshpipe.protocol.record.InputRules;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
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

  /** A JSON number within the parser's limits. */
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("-?(0|[1-9]\\d{0,99})(\\.\\d{1,99})?([eE][-+]?\\d{1,3})?");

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
    boolean isBinary = stream.getTopic().format() != Format.JSON && ValueDecoder.hasPrefix(value);
    if (isBinary || value.remaining() > RejectedFormat.CHUNK_BYTES) {
      try {
        decoder.decodeValue(
            stream,
            value,
            heapCounter,
            properties -> {
              // A search of binary data would miss a short key in an unknown property.
              if (!isBinary || !tryWriteProperties(properties, _ -> true, true, text)) {
                tryWriteProperties(properties, new InputMapping(stream)::isKnownName, false, text);
              }
              return EncodedEvent.createInvalid(reason);
            });
      } catch (SchemaPendingException | IllegalArgumentException _) {
        // The erasure searches the value's bytes.
        return RejectedFormat.escapeReason(reason);
      }
    }
    return text.getBuffer().isEmpty()
        ? RejectedFormat.escapeReason(reason)
        : RejectedFormat.appendProperties(reason, text.toString());
  }

  /** Returns false, and leaves {@code text} empty, beyond {@link #MAX_JSON_LENGTH}. */
  private static boolean tryWriteProperties(
      Map<String, @Nullable Object> properties,
      Predicate<String> isIncluded,
      boolean isComplete,
      StringWriter text) {
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject();
      if (!isComplete) {
        json.writeNullProperty(RejectedFormat.OMISSION_MARKER);
      }
      properties.forEach(
          (name, value) -> {
            if (isIncluded.test(name) && text.getBuffer().length() <= MAX_JSON_LENGTH) {
              writeProperty(json, name, value, isComplete, MAX_DEPTH);
            }
          });
      json.writeEndObject();
    }
    boolean fits = text.getBuffer().length() <= MAX_JSON_LENGTH;
    if (!fits) {
      text.getBuffer().setLength(0);
    }
    return fits;
  }

  /** Omits a value that can be no key, so that the erasure searches for that field's entity. */
  private static void writeProperty(
      JsonGenerator json, String name, @Nullable Object value, boolean isComplete, int maxDepth) {
    if (value == null) {
      json.writeNullProperty(name);
    } else if (value instanceof Map<?, ?> members && maxDepth > 0) {
      json.writeObjectPropertyStart(name);
      members.forEach(
          (key, member) -> writeProperty(json, key.toString(), member, isComplete, maxDepth - 1));
      json.writeEndObject();
    } else if (value instanceof String
        || value instanceof Number
        || value instanceof InputRules.NumberText) {
      String text = value.toString();
      if (!(value instanceof String) && NUMBER_PATTERN.matcher(text).matches()) {
        json.writeName(name).writeNumber(text);
      } else if (isComplete || text.length() <= MAX_TEXT_LENGTH) {
        // A text that is truncated here does not fit.
        json.writeStringProperty(name, text.substring(0, Math.min(text.length(), MAX_JSON_LENGTH)));
      }
    }
  }
}

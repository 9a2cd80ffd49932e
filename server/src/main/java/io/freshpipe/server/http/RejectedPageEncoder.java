package io.freshpipe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonGenerator;

/** Encodes a page of invalid records, whose JSON can have seven times the size of their values. */
final class RejectedPageEncoder {
  private static final long ENTRY_OBJECT_BYTES = 128;

  private RejectedPageEncoder() {}

  /** {@code heapCounter} receives the heap of {@code page} and of the response. */
  static ApiResponse encodePage(RejectedPage page, LongConsumer heapCounter) {
    heapCounter.accept(
        page.entries().stream()
            .mapToLong(entry -> ENTRY_OBJECT_BYTES + entry.record().computeSizeBytes())
            .sum());
    return ApiResponse.createPresizedJson(
        heapCounter,
        json -> {
          json.writeArrayPropertyStart("records");
          page.entries().forEach(entry -> writeEntry(json, entry));
          json.writeEndArray();
          json.writeBooleanProperty("has_more", page.hasMore());
          json.writeNumberProperty("record_count", page.recordCount());
          json.writeNumberProperty("size_bytes", page.sizeBytes());
          json.writeNumberProperty("limit_bytes", RejectedRecord.MAX_VALUE_BYTES);
        });
  }

  private static void writeEntry(JsonGenerator json, RejectedEntry entry) {
    byte[] value = entry.record().value();
    json.writeStartObject();
    json.writeNumberProperty("id", entry.id());
    json.writeNumberProperty("rejected_at", entry.storedAtMillis());
    json.writeStringProperty("client_id", entry.record().clientId());
    json.writeStringProperty("reason", entry.record().reason());
    json.writeName("value");
    json.writeString(new InputStreamReader(new ByteArrayInputStream(value), UTF_8), -1);
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(value), UTF_8)) {
      json.writeBinaryProperty("value_base64", value);
    }
    json.writeEndObject();
  }
}

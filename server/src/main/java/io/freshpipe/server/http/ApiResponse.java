package io.freshpipe.server.http;

import io.freshpipe.server.json.Json;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * A complete HTTP response.
 *
 * @param reportsWrite whether it has the results of events that may be stored, so that no error may
 *     replace it
 */
@SuppressWarnings("ArrayRecordComponent") // The body is handed over, not copied or compared.
record ApiResponse(
    HttpResponseStatus status,
    String contentType,
    byte[] body,
    Map<String, String> headers,
    boolean reportsWrite) {
  static final String JSON_TYPE = "application/json";
  static final String TEXT_TYPE = "text/plain; charset=utf-8";

  ApiResponse(
      HttpResponseStatus status, String contentType, byte[] body, Map<String, String> headers) {
    this(status, contentType, body, headers, false);
  }

  /** Returns a JSON object whose properties {@code writeProperties} writes. */
  static ApiResponse createJson(
      HttpResponseStatus status, Consumer<JsonGenerator> writeProperties) {
    return createJson(status, Json.MAPPER, _ -> {}, writeProperties);
  }

  /** {@code heapCounter} receives the heap that the body takes as it grows. */
  static ApiResponse createJson(
      HttpResponseStatus status,
      JsonMapper mapper,
      LongConsumer heapCounter,
      Consumer<JsonGenerator> writeProperties) {
    ByteArrayOutputStream body =
        new ByteArrayOutputStream(512) {
          @Override
          public synchronized void write(byte[] bytes, int start, int length) {
            // The buffer doubles, and is copied at the end.
            heapCounter.accept(3L * length);
            super.write(bytes, start, length);
          }
        };
    writeObject(mapper, body, writeProperties);
    return new ApiResponse(status, JSON_TYPE, body.toByteArray(), Map.of());
  }

  static ApiResponse createJson(Consumer<JsonGenerator> writeProperties) {
    return createJson(HttpResponseStatus.OK, writeProperties);
  }

  /**
   * Runs {@code writeProperties} twice, so that it allocates the body once, after {@code
   * heapCounter} has received its size.
   */
  static ApiResponse createPresizedJson(
      LongConsumer heapCounter, Consumer<JsonGenerator> writeProperties) {
    DataOutputStream counter = new DataOutputStream(OutputStream.nullOutputStream());
    writeObject(Json.MAPPER, counter, writeProperties);
    heapCounter.accept(counter.size());
    byte[] body = new byte[counter.size()];
    writeObject(
        Json.MAPPER,
        new ByteBufOutputStream(Unpooled.wrappedBuffer(body).clear()),
        writeProperties);
    return new ApiResponse(HttpResponseStatus.OK, JSON_TYPE, body, Map.of());
  }

  private static void writeObject(
      JsonMapper mapper, OutputStream output, Consumer<JsonGenerator> writeProperties) {
    try (JsonGenerator json = mapper.createGenerator(output)) {
      json.writeStartObject();
      writeProperties.accept(json);
      json.writeEndObject();
      json.writeRaw('\n');
    }
  }

  static ApiResponse createText(HttpResponseStatus status, String text) {
    return new ApiResponse(status, TEXT_TYPE, text.getBytes(StandardCharsets.UTF_8), Map.of());
  }

  /** Reads a resource of this package, blocking. */
  static ApiResponse loadResource(String name, String contentType) {
    try (InputStream input =
        Objects.requireNonNull(ApiResponse.class.getResourceAsStream(name), name)) {
      return new ApiResponse(HttpResponseStatus.OK, contentType, input.readAllBytes(), Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ApiResponse createError(HttpResponseStatus status, String message) {
    return createJson(status, json -> json.writeStringProperty("error", message));
  }

  ApiResponse withHeader(String name, String value) {
    Map<String, String> extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new ApiResponse(status, contentType, body, extended, reportsWrite);
  }

  ApiResponse withReportsWrite(boolean newReportsWrite) {
    return new ApiResponse(status, contentType, body, headers, newReportsWrite);
  }
}
